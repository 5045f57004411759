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
	// minStoreWait is the part of progressTimeout that an upload must have waited for stores before that ends it. The rest
	// allows for its transfers and its waits for a volume.
	minStoreWait = progressTimeout - volumeWaitTimeout
	// maxHedgeBackoff leaves a further hedge the time to commit.
	maxHedgeBackoff = progressTimeout / 2
	// resumptionCheckTimeout bounds the time for which an upload notices neither a commit nor a link cut.
	resumptionCheckTimeout = 500 * time.Millisecond
	// maxAttempts bounds the hedges and retries of one needle.
	maxAttempts = needle.MaxEarlierAttempts + 1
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
	// offer is nil once it has been called.
	offer Offer
	// progressAt is when the upload began, or when it or those ahead of it last advanced.
	startedAt, progressAt time.Time
	// pendingAt is when the upload last had an attempt that could be committed.
	pendingAt time.Time
	// storeWait is how long all attempts together have waited for stores since the volume pool's last commit.
	storeWait time.Duration
	// allocationFailedAt is when the upload first saw an allocation error after the latest commit, or zero.
	allocationFailedAt time.Time
}

// attempt is the needle in one volume.
type attempt struct {
	volume *openVolume
	entry  *replication.Entry
	status replication.EntryStatus
	// isLosing is set once the attempt can no longer win.
	isLosing bool
}

// waitForWinner returns the last attempt once it is committed, or its offer may have been taken.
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
		if u.canOffer(latest) {
			if u.runOffer(latest) {
				return latest, nil
			}
			continue
		}
		delay := u.startDueAttempt(ctx, latest, now)
		if delay == 0 {
			continue
		}
		if err := u.checkProgress(latest, lastCommittedAt, now); err != nil {
			return nil, err
		}
		if remaining := u.getCommitDeadline(lastCommittedAt).Sub(now); remaining > 0 {
			delay = min(delay, remaining)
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

// refreshAttempts returns the last attempt as winner if it is committed, and as latest if it can still win.
func (u *upload) refreshAttempts() (winner, latest *attempt) {
	for _, latest = range u.attempts {
		latest.status = latest.entry.GetStatus()
	}
	switch {
	case latest == nil || latest.isLosing || latest.status.IsAborted:
		return nil, nil
	case isCommitted(latest.status):
		return latest, latest
	}
	return nil, latest
}

// getHedgeDelay returns the time until latest is hedged. It gets longer than any earlier attempt took, or else uniformly
// slow stores would have each attempt superseded just before its commit.
func (u *upload) getHedgeDelay(latest *attempt, now time.Time) time.Duration {
	delay := -u.volumePool.getOverdueTime(latest.status, now)
	for _, a := range u.attempts {
		if storeTime := getStoreTime(a.status, now); isCommitted(a.status) {
			delay = max(delay, storeTime+min(storeTime, stallTimeout)-getStoreTime(latest.status, now))
		}
	}
	return delay
}

// getHedgeBackoff bounds the time that hedges waste, since each restarts the upload. A hedge runs for twice as long as the upload
// had taken before it. An earlier transfer counts at most as much as the hedge's own, since it may have waited for a new relay.
func (u *upload) getHedgeBackoff(latest *attempt, now time.Time) time.Duration {
	status := latest.status
	earlierTime := status.AppendedAt.Sub(u.attempts[0].status.AppendedAt)
	for index, next := range u.attempts[1:] {
		earlierTime -= max(getTransferTime(u.attempts[index].status, next.status.AppendedAt)-getTransferTime(status, now), 0)
	}
	return min(2*earlierTime, maxHedgeBackoff) - now.Sub(status.AppendedAt)
}

// getTransferTime returns how long entry had been on its way to the relay at end.
func getTransferTime(entry replication.EntryStatus, end time.Time) time.Duration {
	if !entry.DeliveredAt.IsZero() && entry.DeliveredAt.Before(end) {
		end = entry.DeliveredAt
	}
	return end.Sub(entry.AppendedAt)
}

// getClipHedgeDelay returns the time until a clip's stores are late relative to its faster site, or to its transfer while neither site
// has it. A hedge repeats that transfer, and gains nothing if all stores are slow.
func (p *volumePool) getClipHedgeDelay(entry replication.EntryStatus, now time.Time) time.Duration {
	if entry.RecordBytes < 2*MaxImageBytes {
		return 0
	}
	site, usualTime := p.options.Node.Endpoint.Site, entry.DeliveredAt.Sub(entry.AppendedAt)
	if durableAt := entry.DurableAt[site]; !durableAt.IsZero() {
		usualTime = durableAt.Sub(entry.AppendedAt)
	} else if durableAt := entry.DurableAt[site.GetPeer()]; !durableAt.IsZero() {
		usualTime = durableAt.Sub(entry.DeliveredAt)
	}
	return min(hedgeDelayFactor*usualTime, maxHedgeBackoff) - getStoreTime(entry, now)
}

// startDueAttempt starts the first attempt, a retry or a hedge. It returns zero if it has tried to, and otherwise the
// delay until it should be called again.
func (u *upload) startDueAttempt(ctx context.Context, latest *attempt, now time.Time) time.Duration {
	l, isEligible := u.volumePool, u.canUseVolume
	if latest != nil {
		if backoff := u.getHedgeBackoff(latest, now); backoff > 0 {
			return min(backoff, stallTimeout)
		}
		late := latest.status
		if late.DeliveredAt.IsZero() {
			// A relay takes no more records of a stalled volume.
			volume := latest.volume.getStatus()
			if late = volume.Oldest; !l.isStalled(volume, now) {
				return stallTimeout
			}
		} else if delay := u.getHedgeDelay(latest, now); delay > 0 {
			return delay
		}
		if delay := l.getClipHedgeDelay(late, now); delay > 0 {
			return min(delay, stallTimeout)
		}
		lateStores := latest.volume.listStores(late.Unconfirmed)
		stalledAt := now.Add(-latest.volume.getStatus().getStallTime(now))
		isEligible = func(volume volumeStatus) bool {
			// If the late stores have since opened a volume through the other relay, the first relay is the cause.
			hasOtherPath := volume.relayIndex != latest.volume.relayIndex && !volume.isOpening() && volume.openedAt.After(stalledAt)
			return u.canUseVolume(volume) && (hasOtherPath || !volume.needsAnyStore(lateStores)) && l.getOverdueTime(volume.Oldest, now) < 0
		}
	}
	volume := l.chooseVolume(now, isEligible)
	if volume == nil || latest != nil && !l.hedging.TakeTokens(getCost(latest.status)) && !l.isStalled(latest.volume.getStatus(), now) {
		l.needsMaintenance.Notify()
		return min(l.hedging.GetDelay(), stallTimeout)
	}
	if !u.canSupersedeAttempts(ctx) {
		return stallTimeout
	}
	if !u.supersedeAttempts() {
		return 0
	}
	if entry := volume.log.Append(u.builder, u.changed); entry != nil {
		ReportAttempt(ctx, entry.Key)
		if u.attempts = append(u.attempts, &attempt{volume: volume, entry: entry}); latest != nil {
			l.metrics.hedges.Inc()
		}
	}
	return 0
}

// canSupersedeAttempts reports whether no attempt so far can have been acknowledged before a rollback of the process's memory.
// It asks the stores of the open volumes, since a hedge needs no directory.
func (u *upload) canSupersedeAttempts(ctx context.Context) bool {
	if len(u.attempts) == 0 {
		return true
	}
	options := &u.volumePool.options
	var stores []cluster.Endpoint
	for _, volume := range u.volumePool.listVolumes() {
		for _, store := range volume.endpoints[options.Node.Endpoint.Site] {
			if store != options.Node.Endpoint && !slices.Contains(stores, store) {
				stores = append(stores, store)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, resumptionCheckTimeout)
	defer cancel()
	return len(stores) > 0 && options.Resumption.CheckWithStores(ctx, stores) == nil && !options.Resumption.IsKept(u.attempts[len(u.attempts)-1].entry.Key)
}

// supersedeAttempts makes the next record name all attempts so far. It returns false if the last one has won meanwhile.
func (u *upload) supersedeAttempts() bool {
	if len(u.attempts) == 0 {
		return true
	}
	last := u.attempts[len(u.attempts)-1]
	if last.isLosing = last.isLosing || u.volumePool.discards.markLosing(last.entry); !last.isLosing {
		return false
	}
	var earlier []needle.Attempt
	for _, a := range u.attempts {
		earlier = append(earlier, a.entry.GetAttempt())
	}
	u.builder.SetEarlierAttempts(earlier)
	return true
}

// canUseVolume permits a volume again once it has committed the earlier attempt, since a hedge may be the slower one.
func (u *upload) canUseVolume(volume volumeStatus) bool {
	return len(u.attempts) == 0 || len(u.attempts) < maxAttempts && u.volumePool.discards.hasRoom() &&
		!slices.ContainsFunc(u.attempts, func(a *attempt) bool { return a.volume == volume.openVolume && !isCommitted(a.status) })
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
		if !u.pendingAt.IsZero() {
			storeTime := min(now.Sub(u.pendingAt), getStoreTime(latest.volume.getStatus().Oldest, now))
			u.storeWait = min(u.storeWait+storeTime, now.Sub(lastCommittedAt))
		}
		u.pendingAt = now
	}
	cannotAllocate := u.trackAllocationFailures(lastCommittedAt, now) >= allocationFailureTimeout && len(l.listVolumes()) == 0
	switch idleTime := now.Sub(u.progressAt); {
	case latest == nil && l.isSiteFull(now):
		return errors.Join(errcode.ErrSiteFull, l.getAllocationError())
	case latest == nil && (min(idleTime, now.Sub(u.pendingAt)) >= volumeWaitTimeout || len(u.attempts) == maxAttempts || cannotAllocate):
		return errors.Join(errNoVolume, l.getAllocationError())
	case idleTime >= progressTimeout, u.storeWait >= minStoreWait && !now.Before(u.getCommitDeadline(lastCommittedAt)):
		return errAppendTimeout
	}
	return nil
}

// getCommitDeadline returns when the upload will have seen no commit in its volume pool for progressTimeout.
func (u *upload) getCommitDeadline(lastCommittedAt time.Time) time.Time {
	if lastCommittedAt.After(u.startedAt) {
		return lastCommittedAt.Add(progressTimeout)
	}
	return u.startedAt.Add(progressTimeout)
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
			if receipt = a.getReceipt(); !isCommitted(a.status) {
				continue
			}
			l.recordCommit(a.status)
			lagging := a.volume.listStores(a.status.Unconfirmed)
			l.recordStores(slices.DeleteFunc(a.volume.listStores(allReplicas), func(store cluster.Node) bool {
				return slices.ContainsFunc(lagging, func(other cluster.Node) bool { return other.Endpoint == store.Endpoint })
			}), peerstats.Responsive)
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

func (a *attempt) getReceipt() Receipt {
	return Receipt{Needle: a.entry.Key, Signer: a.volume.signer, Stores: a.volume.endpoints}
}

// discardAttempts follows a failure. The orphan file outlasts a crash but gets no verification, so it takes only the
// attempts that a read quorum of other processes has confirmed, on connections that were never resumed.
func (u *upload) discardAttempts() {
	l := u.volumePool
	for _, a := range u.attempts {
		if !a.isLosing && l.discards.hasRoom() {
			l.discards.markLosing(a.entry)
		}
		if isCommitted(a.entry.GetStatus()) || a.isConfirmedLocally(l.options.Node) {
			l.options.Deletion.DiscardNeedles(a.entry.Key)
		}
	}
}

func (a *attempt) isConfirmedLocally(writer cluster.Node) bool {
	site, volume, confirmedCount := writer.Endpoint.Site, &a.volume.log.Volume, 0
	unconfirmed := a.entry.GetStatus().Unconfirmed[site]
	for position, replica := range volume.ListWriteReplicas(site) {
		if !unconfirmed[position] && replica.Process != writer.Process {
			confirmedCount++
		}
	}
	return confirmedCount >= volume.GetReadQuorum(site)
}

func (w *Writer) recordStores(stores []cluster.Node, status peerstats.Status) {
	for index := range stores {
		w.options.Peers.RecordStatus(&stores[index], status)
	}
}
