package writer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/replication"
)

const (
	// volumeWaitTimeout outlasts the election of a directory leader.
	volumeWaitTimeout = 5 * time.Second
	// allocationFailureTimeout bounds the wait for a volume, which each attempt restarts, while all allocations fail.
	allocationFailureTimeout = 9 * time.Second
	// progressTimeout ends an upload, or a volume, that makes no progress.
	progressTimeout = 30 * time.Second
	// maxAttempts bounds the hedges and retries of one needle.
	maxAttempts = 8
)

var (
	errNoVolume      = &errcode.Error{Code: errcode.Unavailable, Message: "no volume can take the upload"}
	errAppendTimeout = &errcode.Error{Code: errcode.Unavailable, Message: "replicas did not confirm the upload in time"}
)

// upload is one call of Append.
type upload struct {
	volumePool *volumePool
	builder    *needle.RecordBuilder
	changed    wakeup.Signal
	attempts   []*attempt
	// progressAt is when the upload began, or when it or those ahead of it last advanced.
	startedAt, progressAt time.Time
	// pendingAt is when the upload last had an attempt that could be committed.
	pendingAt time.Time
	// allocationFailedAt is when the upload first saw an allocation error after the latest commit, or zero.
	allocationFailedAt time.Time
}

// attempt is the needle in one volume.
type attempt struct {
	volume *openVolume
	entry  *replication.Entry
	status replication.EntryStatus
}

// waitForWinner returns the first attempt that is committed.
func (u *upload) waitForWinner(ctx context.Context) (*attempt, error) {
	outage := u.volumePool.options.Link.WatchLink()
	timer := time.NewTimer(progressTimeout)
	defer timer.Stop()
	for {
		now := time.Now()
		volumeAdded, lastCommittedAt := u.volumePool.markUsed(now)
		winner, latest := u.refreshAttempts()
		if winner != nil {
			return winner, nil
		}
		delay := u.startDueAttempt(ctx, latest, now)
		if delay == 0 {
			continue
		}
		if err := u.checkProgress(latest, lastCommittedAt, now); err != nil {
			return nil, err
		}
		timer.Reset(delay)
		select {
		case <-u.changed:
		case <-volumeAdded:
		case <-timer.C:
			// A stalled data path does not close outage. A needle that its relay has received may still commit.
			if latest == nil || latest.entry.GetStatus().DeliveredAt.IsZero() {
				if err := u.volumePool.options.Link.GetOutage(); err != nil {
					return nil, err
				}
			}
		case <-outage:
			if err := u.volumePool.options.Link.GetOutage(); err != nil {
				return nil, err
			}
			outage = u.volumePool.options.Link.WatchLink()
		case <-ctx.Done():
			return nil, errors.Join(errAppendTimeout, context.Cause(ctx))
		}
	}
}

// refreshAttempts returns the first attempt that is committed, and the last one that still can be. Either may be nil.
func (u *upload) refreshAttempts() (winner, latest *attempt) {
	for _, a := range u.attempts {
		if a.status = a.entry.GetStatus(); !a.status.CommittedAt.IsZero() {
			return a, a
		} else if !a.status.IsAborted {
			latest = a
		}
	}
	return nil, latest
}

// startDueAttempt starts the first attempt, a retry or a hedge. It returns zero if it has tried to, and otherwise the
// delay until it should be called again.
func (u *upload) startDueAttempt(ctx context.Context, latest *attempt, now time.Time) time.Duration {
	l, isEligible := u.volumePool, u.isUntried
	if latest != nil {
		late := latest.status
		if late.DeliveredAt.IsZero() {
			// A relay takes no more records of a stalled volume.
			volume := latest.volume.getStatus()
			if late = volume.Oldest; !l.isStalled(volume, now) {
				return stallTimeout
			}
		} else if overdueTime := l.getOverdueTime(latest.status, now); overdueTime < 0 {
			return -overdueTime
		}
		lateStores := latest.volume.listStores(late.Unconfirmed)
		stalledAt := now.Add(-latest.volume.getStatus().getStallTime(now))
		isEligible = func(volume volumeStatus) bool {
			// If the late stores have since opened a volume through the other relay, the first relay is the cause.
			hasOtherPath := volume.relayIndex != latest.volume.relayIndex && !volume.isOpening() && volume.openedAt.After(stalledAt)
			return u.isUntried(volume) && (hasOtherPath || !volume.hasAnyStore(lateStores)) && l.getOverdueTime(volume.Oldest, now) < 0
		}
	}
	volume := l.chooseVolume(now, isEligible)
	if volume == nil || latest != nil && !l.hedging.TakeTokens(getCost(latest.status)) && !l.isStalled(latest.volume.getStatus(), now) {
		l.needsMaintenance.Notify()
		return min(l.hedging.GetDelay(), stallTimeout)
	}
	if entry := volume.log.Append(u.builder, u.changed); entry != nil {
		ReportAttempt(ctx, entry.Key)
		if u.attempts = append(u.attempts, &attempt{volume: volume, entry: entry}); latest != nil {
			l.metrics.hedges.Inc()
		}
	}
	return 0
}

func (u *upload) isUntried(volume volumeStatus) bool {
	return len(u.attempts) < maxAttempts && !slices.ContainsFunc(u.attempts, func(a *attempt) bool { return a.volume == volume.openVolume })
}

// checkProgress fails no upload that waits in a moving queue, however long that takes.
func (u *upload) checkProgress(latest *attempt, lastCommittedAt, now time.Time) error {
	l := u.volumePool
	signs := []time.Time{u.progressAt, lastCommittedAt}
	if latest == nil && len(l.listVolumes()) > 0 || latest != nil && latest.status.DeliveredAt.IsZero() {
		signs = append(signs, l.options.Transport.GetProgressTime(l.class))
	}
	u.progressAt = slices.MaxFunc(signs, time.Time.Compare)
	if latest != nil {
		u.pendingAt = now
	}
	cannotAllocate := u.trackAllocationFailures(lastCommittedAt, now) >= allocationFailureTimeout && len(l.listVolumes()) == 0
	switch idleTime := now.Sub(u.progressAt); {
	case latest == nil && (min(idleTime, now.Sub(u.pendingAt)) >= volumeWaitTimeout || len(u.attempts) == maxAttempts || cannotAllocate):
		return errors.Join(errNoVolume, l.getAllocationError())
	case idleTime >= progressTimeout:
		return errAppendTimeout
	}
	return nil
}

// trackAllocationFailures returns how long the upload has seen allocations fail, with no commit in its volume pool.
func (u *upload) trackAllocationFailures(lastCommittedAt, now time.Time) time.Duration {
	if u.volumePool.getAllocationError() == nil {
		u.allocationFailedAt = time.Time{}
		return 0
	}
	if !u.allocationFailedAt.After(lastCommittedAt) {
		u.allocationFailedAt = now
	}
	return now.Sub(u.allocationFailedAt)
}

// recordOutcome returns the receipt of winner, unless that is nil, and the needles of all other attempts.
func (u *upload) recordOutcome(winner *attempt) (receipt Receipt, orphans []cluster.NeedleKey) {
	l := u.volumePool
	for _, a := range slices.Backward(u.attempts) {
		if a == winner {
			receipt = Receipt{Needle: a.entry.Key, Signer: a.volume.signer, Stores: a.volume.endpoints}
			l.recordCommit(a.status)
			l.recordStores(a.volume.listStores(allReplicas), peerstats.Responsive)
			l.metrics.observeStages(l.class, l.options.Node.Endpoint.Site, u.startedAt, a.status)
			continue
		}
		// Only a loss to a later attempt shows that these stores are slow, rather than all of them or this process.
		if orphans = append(orphans, a.entry.Key); receipt.Signer != nil && !a.status.IsAborted {
			l.recordStores(a.volume.listStores(a.status.Unconfirmed), peerstats.Slow)
		}
	}
	return receipt, orphans
}

func (w *Writer) recordStores(stores []cluster.Node, status peerstats.Status) {
	for index := range stores {
		w.options.Peers.RecordStatus(&stores[index], status)
	}
}
