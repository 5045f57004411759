package writer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	// hedgeRetryInterval is how often an overdue upload that could not be hedged tries again.
	hedgeRetryInterval = 20 * time.Millisecond
	// overloadedRetryInterval replaces it while the gateway is overloaded, which may last only a tenth of a second.
	overloadedRetryInterval = 50 * time.Millisecond
)

// upload is one call of Append. The lane's mutex guards it.
type upload struct {
	draft    *needle.Draft
	started  time.Time
	changed  wakeup.Signal
	attempts []*attempt
	winner   *attempt
	latency  time.Duration
	// isFinished is set when Append returns. No attempt can win afterwards.
	isFinished bool
}

// attempt is a needle sent to one volume.
type attempt struct {
	upload   *upload
	volume   *openVolume
	sequence cluster.Sequence
	length   int
	sent     time.Time
	// batchDelay is the time that the attempt waits for its batch, and due is when it becomes overdue.
	batchDelay time.Duration
	due        time.Time
	// isTrial marks an attempt on a volume whose penalty has ended. It is hedged at once, so that a store which is
	// still slow delays no upload.
	isTrial bool
}

// getHedgeTime returns when the upload may also go to another volume.
func (a *attempt) getHedgeTime() time.Time {
	if a.isTrial {
		return a.sent
	}
	return a.due
}

// lane holds the open volumes of one size class.
type lane struct {
	*Writer
	batchInterval    time.Duration
	needsMaintenance wakeup.Signal

	mutex sync.Mutex
	// volumes is ordered by age.
	volumes []*openVolume
	// volumesChanged, if not nil, is closed when a volume may have become able to take an append.
	volumesChanged chan struct{}
	lastUsed       time.Time
	// lastWinnerSent is when the attempt that won last was sent.
	lastWinnerSent time.Time
	hedging        hedgePolicy
	// avoided holds, by site, the stores that recently failed or delayed an append, and when.
	avoided           [2]map[string]time.Time
	lastAllocationErr error
}

func newLane(w *Writer, batchInterval time.Duration) *lane {
	return &lane{
		Writer: w, batchInterval: batchInterval, needsMaintenance: wakeup.NewSignal(),
		hedging: newHedgePolicy(), avoided: [2]map[string]time.Time{{}, {}},
	}
}

// nextStep tells an upload what to wait for.
type nextStep struct {
	isWon          bool
	delay          time.Duration
	volumesChanged <-chan struct{}
}

// advanceUpload starts the upload's first attempt, a retry or a hedge, if one is due and a volume can take it.
func (l *lane) advanceUpload(u *upload, now time.Time) (nextStep, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if u.winner != nil {
		return nextStep{isWon: true}, nil
	}
	if now.Sub(l.lastUsed) > l.getActivePeriod() {
		l.needsMaintenance.Notify()
	}
	l.lastUsed = now

	elapsed := now.Sub(u.started)
	latest := u.findLatestLiveAttempt()
	switch {
	case elapsed >= appendTimeout:
		return nextStep{}, errAppendTimeout
	case latest != nil && now.Before(latest.getHedgeTime()):
		return nextStep{delay: latest.getHedgeTime().Sub(now)}, nil
	case latest != nil && latest.volume.getStallTime(now) < maxStall && l.options.IsOverloaded():
		return nextStep{delay: overloadedRetryInterval}, nil
	case latest != nil:
		if volume := l.chooseVolumeLocked(u, now, true); volume != nil && l.hedging.budget.TakeHedge() {
			l.metrics.hedges.Inc()
			return nextStep{delay: l.startAttemptLocked(u, volume, now).due.Sub(now)}, nil
		}
		return nextStep{delay: hedgeRetryInterval}, nil
	}
	if volume := l.chooseVolumeLocked(u, now, false); volume != nil {
		return nextStep{delay: l.startAttemptLocked(u, volume, now).getHedgeTime().Sub(now)}, nil
	}
	if elapsed >= volumeWaitTimeout || len(u.attempts) == maxAttempts {
		return nextStep{}, errors.Join(errNoVolume, l.lastAllocationErr)
	}
	l.needsMaintenance.Notify()
	if l.volumesChanged == nil {
		l.volumesChanged = make(chan struct{})
	}
	return nextStep{delay: volumeWaitTimeout - elapsed, volumesChanged: l.volumesChanged}, nil
}

// findLatestLiveAttempt returns the newest attempt whose volume is still open, or nil.
func (u *upload) findLatestLiveAttempt() *attempt {
	for _, a := range slices.Backward(u.attempts) {
		if !a.volume.isClosed {
			return a
		}
	}
	return nil
}

// chooseVolumeLocked returns the best volume that the upload has not tried, or nil. A hedge never goes to a
// volume that is itself overdue, or that has the late store.
func (l *lane) chooseVolumeLocked(u *upload, now time.Time, isHedge bool) *openVolume {
	if len(u.attempts) == maxAttempts {
		return nil
	}
	limit := rankUnusable
	if isHedge {
		limit = rankSharesLateStore
	}
	var best *openVolume
	for _, volume := range l.volumes {
		isTried := slices.ContainsFunc(u.attempts, func(a *attempt) bool { return a.volume == volume })
		rank := volume.getRank(now)
		if rank < rankSharesLateStore && l.sharesLateStoreLocked(volume, now) {
			rank = rankSharesLateStore
		}
		if rank < limit && !isTried {
			best, limit = volume, rank
		}
	}
	return best
}

// sharesLateStoreLocked reports whether one of volume's stores keeps another volume of the lane overdue.
func (l *lane) sharesLateStoreLocked(volume *openVolume, now time.Time) bool {
	for _, other := range l.volumes {
		if other.getOverdueTime(now) <= 0 {
			continue
		}
		for _, at := range other.listSlowestReplicas(other.getAcknowledgedCount(), l.options.Node.Endpoint.Site) {
			if volume.hasStore(at.site, other.getNode(at)) {
				return true
			}
		}
	}
	return false
}

func (l *lane) startAttemptLocked(u *upload, volume *openVolume, now time.Time) *attempt {
	record := u.draft.Bind(cluster.NeedleKey{Volume: volume.ID, Sequence: volume.nextSequence}, volume.Salt)
	a := &attempt{upload: u, volume: volume, sequence: volume.nextSequence, length: len(record.Bytes), sent: now}
	if len(u.attempts) == 0 {
		a.batchDelay, a.isTrial = max(l.batchInterval-now.Sub(volume.lastBatchSent), 0), volume.lossCount > 0
	}
	a.due = now.Add(a.batchDelay + l.hedging.getDelay(a.length))
	u.attempts = append(u.attempts, a)
	wasNearlyFull := volume.isNearlyFull()
	volume.appendRecord(a, record)
	l.scheduleBatchLocked(volume, len(u.attempts) > 1, now)
	if volume.isNearlyFull() != wasNearlyFull {
		l.needsMaintenance.Notify()
	}
	return a
}

// scheduleBatchLocked sends the volume's unsent records now, or one batch interval after the previous batch.
// An append to a quiet volume therefore never waits, and a busy volume costs its stores few syncs.
func (l *lane) scheduleBatchLocked(volume *openVolume, isUrgent bool, now time.Time) {
	delay := l.batchInterval - now.Sub(volume.lastBatchSent)
	switch {
	case delay <= 0 || isUrgent:
		volume.sendBatch(now)
	case volume.batchTimer == nil:
		volume.batchTimer = time.AfterFunc(delay, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			volume.sendBatch(time.Now())
		})
	case len(volume.unsent) == 1:
		volume.batchTimer.Reset(delay)
	}
}

// finishUpload returns the winner's receipt, if there is one, and the needles of all other attempts.
func (l *lane) finishUpload(u *upload) (receipt Receipt, orphans []cluster.NeedleKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	u.isFinished = true
	for _, a := range u.attempts {
		key := cluster.NeedleKey{Volume: a.volume.ID, Sequence: a.sequence}
		if a == u.winner {
			receipt = Receipt{Needle: key, Signer: a.volume.signer, Stores: a.volume.endpoints, Latency: u.latency}
		} else {
			orphans = append(orphans, key)
		}
	}
	return receipt, orphans
}

// recordProgress is the observer of one replica.
func (l *lane) recordProgress(volume *openVolume, at replicaIndex, durableCount cluster.Sequence, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if volume.isClosed {
		return
	}
	now := time.Now()
	if err != nil {
		l.reportReplicaLocked(volume, at, now)
		l.closeVolumeLocked(volume, closedFailed, "node", volume.getNode(at), "error", err)
		return
	}
	volume.durableCounts[at.site][at.position] = durableCount
	index := int(durableCount) - int(volume.getAcknowledgedCount()) - 1
	if at.site != l.options.Node.Endpoint.Site && index >= 0 && index < len(volume.pending) {
		l.options.Link.RecordRoundTrip(volume.pending[index].sent)
	}
	for a := volume.popDurableAttempt(); a != nil; a = volume.popDurableAttempt() {
		volume.recordCompletion(a, now)
		l.completeAttemptLocked(a, now)
		l.notifyWaitersLocked()
	}
	if volume.isFull() && len(volume.pending) == 0 {
		l.closeVolumeLocked(volume, closedFull)
	}
}

func (l *lane) completeAttemptLocked(a *attempt, now time.Time) {
	u := a.upload
	if u.winner != nil || u.isFinished {
		return
	}
	u.winner, u.latency, l.lastWinnerSent = a, now.Sub(a.sent), a.sent
	u.changed.Notify()
	latency := max(u.latency-a.batchDelay, 0)
	if len(u.attempts) > 1 || now.After(a.due) && l.options.IsOverloaded() {
		l.hedging.raiseReference(latency)
	}
	l.hedging.recordLatency(latency)
	if len(u.attempts) > 1 && a == u.attempts[0] && !a.isTrial {
		l.hedging.recordLosingHedge()
	}
	for site, originals := range a.volume.Originals {
		for _, original := range originals {
			l.options.Peers.RecordCall(cluster.Site(site), original.Node, false)
		}
	}
	// Losing to a later attempt shows that a volume's stores are slow, rather than the link or this process. A trial
	// can lose before it is overdue.
	for _, loser := range u.attempts[:slices.Index(u.attempts, a)] {
		if remaining := loser.due.Sub(now); remaining <= 0 {
			l.recordLossLocked(loser, now)
		} else {
			time.AfterFunc(remaining, func() {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.recordLossLocked(loser, time.Now())
			})
		}
	}
}

func (l *lane) recordLossLocked(loser *attempt, now time.Time) {
	if volume := loser.volume; !volume.isClosed && loser.sequence >= volume.getAcknowledgedCount() && !l.options.IsOverloaded() {
		l.reportSlowestReplicasLocked(volume, loser.sequence, now)
		volume.addPenalty(now)
	}
}

func (l *lane) reportSlowestReplicasLocked(volume *openVolume, sequence cluster.Sequence, now time.Time) {
	for _, at := range volume.listSlowestReplicas(sequence, l.options.Node.Endpoint.Site) {
		l.reportReplicaLocked(volume, at, now)
	}
}

func (l *lane) reportReplicaLocked(volume *openVolume, at replicaIndex, now time.Time) {
	l.avoided[at.site][volume.getNode(at)] = now
	l.options.Peers.RecordCall(at.site, volume.getNode(at), true)
}

func (l *lane) notifyWaitersLocked() {
	if l.volumesChanged != nil {
		close(l.volumesChanged)
		l.volumesChanged = nil
	}
}
