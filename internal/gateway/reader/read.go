package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

const (
	// maxQueueLatency is the longest disk queue that a read joins. A longer one would add no throughput.
	maxQueueLatency = 2 * time.Second
	// A source is faulty if it has not answered stallTimeout after its expected latency.
	stallTimeout = 500 * time.Millisecond
	readTimeout  = 8 * time.Second
	// transferTimePerByte is that of a hard disk which also serves images.
	transferTimePerByte = 20 * time.Nanosecond
	// tokenBytes is the size of a read that costs one token of the hedge budget.
	tokenBytes = 512 << 10
)

var errReadTimeout = &errcode.Error{Code: errcode.Unavailable, Message: "no source answered in time"}

// hedgedRead is one read that has to wait for a disk or the network. It calls its cheapest source, and the next one
// when that fails, refuses or is overdue. See journal/decisions/gateway/read-policy.md.
type hedgedRead struct {
	*Reader
	query        Query
	scope        scope
	transferTime time.Duration
	// deadline is that of the calls: the request's, or the read's own if that is sooner.
	deadline time.Time
	// failoverTokens are those that the read has taken from Reader.failovers.
	failoverTokens int

	location routes.Location
	// plan has the sources that can be called next, cheapest first.
	plan     []source
	attempts []*attempt
	// checkedDelay is the elapsed time of the latest running call when the plan was last checked for a hedge.
	checkedDelay time.Duration
	// decodeLatency is what the last decoder that refused has predicted. All decoders read mostly the same disks.
	decodeLatency time.Duration
	// answered is an attempt that has ended on the read's goroutine, until its outcome is handled.
	answered *attempt
	// These exist from the first attempt that has its own goroutine.
	outcomes chan *attempt
	ended    chan struct{}
	timer    *time.Timer
}

func (r *Reader) readFromSources(ctx context.Context, query Query, allowed scope, result *Result) error {
	h := &hedgedRead{
		Reader: r, query: query, scope: allowed, transferTime: time.Duration(query.LocateRecord().Length) * transferTimePerByte,
		location: r.options.Routes.LocateNeedle(query.Needle),
	}
	defer h.endAttempts()
	defer requesttrace.RecordStage(ctx, time.Now(), h.describeAttempts)
	h.plan = r.planSources(h.location, allowed)
	expiresAt := time.Now().Add(h.getTimeout())
	h.deadline = expiresAt
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Before(expiresAt) {
		h.deadline = deadline
	}
	for h.callNextSource(); slices.ContainsFunc(h.attempts, (*attempt).isRunning); h.callNextSource() {
		if finished := h.answered; finished != nil {
			if h.answered = nil; h.handleOutcome(finished, result) {
				return finished.err
			}
			continue
		}
		h.timer.Reset(h.getWaitTime())
		select {
		case finished := <-h.outcomes:
			if h.handleOutcome(finished, result) {
				return finished.err
			}
		case <-h.timer.C:
		case <-ctx.Done():
		}
		if now := time.Now(); !now.Before(expiresAt) {
			return h.describeFailure(errReadTimeout)
		} else if ctx.Err() != nil || !now.Before(h.deadline) {
			<-ctx.Done()
			return context.Cause(ctx)
		}
	}
	return h.describeFailure(h.findCause())
}

func (h *hedgedRead) getTimeout() time.Duration { return readTimeout + 50*h.transferTime }

// findLatestRunning returns nil if no call is running.
func (h *hedgedRead) findLatestRunning() *attempt {
	for _, running := range slices.Backward(h.attempts) {
		if running.isRunning() {
			return running
		}
	}
	return nil
}

// getElapsedTime returns how long the latest running call has taken beyond its transfer, and whether there is one.
func (h *hedgedRead) getElapsedTime() (elapsed time.Duration, isWaiting bool) {
	if latest := h.findLatestRunning(); latest != nil {
		return time.Since(latest.startedAt) - h.transferTime, true
	}
	return 0, false
}

// getHedgeDelay grows with the cost of the next source: another replica is asked early, and the other site only on a stall.
func (h *hedgedRead) getHedgeDelay(next source) time.Duration {
	// One pause of this process makes all its calls slow, and the quantile takes a thousand reads to recover.
	delay := max(min(h.hedges.GetDelay(), degradedCost), h.hedges.MinDelay)
	switch latest := h.findLatestRunning(); {
	case h.scope.distributor != nil && h.attempts[len(h.attempts)-1].kind == kindDistributor:
		next.cost += failedCost // a distributor sends the needle to its whole group at once
	case next.kind == kindDecoder && latest.kind.isDirect() && !next.isFaulty && h.options.Config.DegradedRead == DegradedDecode:
		// A decode takes the place of a second replica. It starts later, because it costs more of the budget.
		return max(delay+delay/2, time.Duration(h.minDecodeDelay.Load())) + 2*h.decodeLatency
	}
	return delay + 2*next.cost
}

// getWaitTime returns the time until a hedge is due, or until the budget is asked again.
func (h *hedgedRead) getWaitTime() time.Duration {
	elapsed, _ := h.getElapsedTime()
	waitTime := degradedCost
	for _, next := range h.plan {
		if delay := h.getHedgeDelay(next); delay > h.checkedDelay { // otherwise the budget has denied it
			waitTime = min(waitTime, max(delay-elapsed, 0))
		}
	}
	return waitTime
}

// callNextSource calls the cheapest source that is due and within the hedge budget, if there is one.
func (h *hedgedRead) callNextSource() {
	h.replaceSilentPeers()
	elapsed, isWaiting := h.getElapsedTime()
	h.checkedDelay = elapsed
	for index, next := range h.plan {
		if isWaiting && elapsed < h.getHedgeDelay(next) || !h.chargeBudget(&next) {
			continue
		}
		h.plan = slices.Delete(h.plan, index, index+1)
		// The source refuses the call if its queue makes it costlier than the alternative. A degraded path yields only to
		// a holder, because it has spent seeks or a round trip by the time it refuses.
		maxLatency := h.getMaxLatency(next)
		alternative := slices.IndexFunc(h.plan[index:], func(s source) bool {
			return s.isWorkingHolder() || s.kind.isDegraded() && next.kind.isDirect()
		})
		switch {
		case isWaiting:
			maxLatency = min(maxLatency, elapsed/2)
		case alternative >= 0 && !next.hasRefused:
			maxLatency = min(maxLatency, max(h.plan[index+alternative].cost-next.cost, next.cost, protocol.IdleDiskLatency))
		}
		h.checkedDelay, maxLatency = 0, min(maxLatency, max(time.Until(h.deadline), protocol.IdleDiskLatency))
		h.startAttempt(next, maxLatency)
		return
	}
}

func (h *hedgedRead) getMaxLatency(next source) time.Duration {
	limit := min(cmp.Or(h.query.MaxWait, maxQueueLatency), maxQueueLatency)
	if h.isOptional(next) {
		limit /= time.Duration(next.getWeight())
	}
	return limit
}

// isOptional reports whether next is a degraded path around a holder that is merely busy.
func (h *hedgedRead) isOptional(next source) bool {
	return next.kind.isDegraded() && (slices.ContainsFunc(h.plan, source.isWorkingHolder) || slices.ContainsFunc(h.attempts, func(a *attempt) bool {
		return a.isFinished && a.isWorkingHolder() && errcode.GetExpectedLatency(a.err) > h.getMaxLatency(a.source)
	}))
}

// handleOutcome reports whether the read has its answer: verified bytes in result, or errcode.ErrDeleted or
// errcode.ErrHot in a.err.
func (h *hedgedRead) handleOutcome(a *attempt, result *Result) bool {
	a.isFinished = true
	if a.err == nil && !a.kind.isDirectory() {
		if a.err = h.query.verifyRecord(a.record, result); a.err == nil {
			result.IsHot = a.isHot
			h.recordWinner(a)
			return true
		}
		h.reportBadNeedle(a.source, h.query.Needle, a.err)
	}
	switch code := errcode.GetCode(a.err); {
	case code == errcode.Deleted:
		a.err = errcode.ErrDeleted
		fallthrough
	case code == errcode.Hot:
		h.settleFailovers(a)
		return true
	case code == errcode.Busy:
		h.reconsiderSource(a.source, max(errcode.GetExpectedLatency(a.err), a.maxLatency+1))
	case a.kind == kindDirectory && a.err == nil:
		h.replanSources(a.location)
	case !a.kind.isDirectory():
		h.metrics.failures[a.kind].Inc()
		if index := slices.IndexFunc(h.plan, source{kind: kindDirectory}.isSameAs); index >= 0 && code == errcode.NotHeld {
			h.plan[index].cost = 0 // the route is stale
		}
	}
	sortSources(h.plan)
	return false
}

// reconsiderSource returns a source to the plan at the latency that it predicted, unless the read would never accept that.
func (h *hedgedRead) reconsiderSource(refused source, latency time.Duration) {
	if refused.kind == kindDecoder {
		h.decodeLatency = latency
	}
	if latency > h.getMaxLatency(refused) {
		return
	}
	if refused.width > cluster.NarrowWidth {
		refused.isCharged = false // one of its inputs has refused, but most others have been read
	}
	refused.cost, refused.hasRefused = max(refused.cost, latency), true
	h.plan = append(h.plan, refused)
}

// replanSources continues with a fresh location, without the sources that are running or have failed.
func (h *hedgedRead) replanSources(location routes.Location) {
	h.location = location
	h.plan = slices.DeleteFunc(h.planSources(location, h.scope), func(planned source) bool {
		return slices.ContainsFunc(h.attempts, func(a *attempt) bool {
			return a.isSameAs(planned) && (a.isRunning() || errcode.GetCode(a.err) != errcode.Busy)
		})
	})
}

func (h *hedgedRead) recordWinner(winner *attempt) {
	h.metrics.reads[winner.kind].Inc()
	h.settleFailovers(winner)
	h.adjustDecodeDelay(winner)
	if winner.kind.isDirect() {
		h.hedges.RecordLatency(time.Since(winner.startedAt) - h.transferTime)
		h.handshakeHedges.RecordSuccess()
		h.options.Peers.RecordStatus(winner.node, peerstats.Responsive)
	}
	for _, earlier := range h.attempts[:slices.Index(h.attempts, winner)] {
		if earlier.kind.isDirect() && earlier.isRunning() {
			h.options.Peers.RecordStatus(earlier.node, max(peerstats.Slow, h.options.Peers.GetStatus(earlier.node.Endpoint)))
		}
	}
}

// adjustDecodeDelay takes the attempt that has answered. A decode cannot beat a hard disk that is merely slow, and costs
// a seek for each data fragment, so later hedges wait as long as this holder took. A decode that wins indicates a pause, and halves that time.
func (h *hedgedRead) adjustDecodeDelay(winner *attempt) {
	isDecodeHedge := func(a *attempt) bool { return a.kind == kindDecoder && a.isRedundant }
	switch {
	case isDecodeHedge(winner):
		h.minDecodeDelay.Store(h.minDecodeDelay.Load() / 2)
	case winner.kind.isDirect() && slices.ContainsFunc(h.attempts, isDecodeHedge):
		h.minDecodeDelay.Store(max(h.minDecodeDelay.Load(), int64(min(time.Since(winner.startedAt)-h.transferTime, degradedCost))))
	}
}

// findCause returns the last failure that is more specific than errcode.ErrNotHeld. No attempt may be running.
func (h *hedgedRead) findCause() error {
	for _, failed := range slices.Backward(h.attempts) {
		if !failed.kind.isDirectory() && errcode.GetCode(failed.err) != errcode.NotHeld {
			return failed.err
		}
	}
	return errcode.ErrNotHeld
}

func (h *hedgedRead) describeFailure(cause error) error {
	return fmt.Errorf("%s: %w", h.describeAttempts(), cause)
}

// describeAttempts names the volume, and each source with its outcome.
func (h *hedgedRead) describeAttempts() string {
	outcomes := make([]string, len(h.attempts))
	for index, a := range h.attempts {
		outcomes[index] = a.String()
	}
	return fmt.Sprintf("read from volume %s (%s)", h.query.Needle.Volume, strings.Join(outcomes, "; "))
}
