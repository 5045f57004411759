package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// minHedgeDelay exceeds a read from an idle hard disk, which a hedge would only repeat.
	minHedgeDelay = 30 * time.Millisecond
	maxHedgeCount = 2
	// Hedges add at most hedgePercent to the reads, after a burst of hedgeBurst.
	hedgePercent = 5
	hedgeBurst   = 20
)

// errFailedWhileQueued ends an attempt that has not been sent.
var errFailedWhileQueued = errors.New("the gateway stopped answering while the read was queued for it")

// getHedgeDelay leaves the first half of the delay to the gateway's own hedge.
func (c *Client) getHedgeDelay() time.Duration { return 2 * c.hedges.GetDelay() }

// readAttempt is one request of a hedged read.
type readAttempt struct {
	gateway gateway
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// sentAt is zero while the attempt is queued.
	sentAt   time.Time
	response *http.Response
	err      error
}

// hedgedRead sends a read to one gateway, and to others while it is overdue. The first attempt runs on the caller's
// goroutine, so a read that is answered in time starts no other.
type hedgedRead struct {
	ctx     context.Context
	send    func(*readAttempt) (*http.Response, error)
	isPaced bool

	// mutex also guards call, until result is set.
	mutex      sync.Mutex
	call       *call
	timer      *time.Timer
	pending    []*readAttempt
	hedgeCount int
	// The pending gateway is next probed at probeAt; see findReplacement.
	probeAt  time.Time
	probeLag time.Duration
	// result is the first attempt that succeeds or fails for good, or else the last failure.
	result *readAttempt
	// decided is created by the first hedge, and closed when result is set.
	decided chan struct{}
}

// run returns the result, which the caller cancels when it has read the body.
func (h *hedgedRead) run(first gateway) *readAttempt {
	h.runAttempt(h.addAttempt(first), h.call.queuedAt)
	h.mutex.Lock()
	result, decided := h.result, h.decided
	if h.mutex.Unlock(); result == nil {
		<-decided
	}
	return h.result
}

func (h *hedgedRead) addAttempt(target gateway) *readAttempt {
	attempt := &readAttempt{gateway: target}
	attempt.ctx, attempt.cancel = context.WithCancelCause(h.ctx)
	h.pending = append(h.pending, attempt)
	return attempt
}

func (h *hedgedRead) runAttempt(attempt *readAttempt, queuedAt time.Time) {
	var heldSlots semaphore
	defer func() {
		// The next queued read has to see a failure of the gateway.
		if h.finishAttempt(attempt); heldSlots != nil {
			heldSlots.release()
		}
	}()
	client := h.call.client
	client.sites[attempt.gateway.site].readCount.Add(1)
	defer client.sites[attempt.gateway.site].readCount.Add(-1)
	if h.isPaced {
		key := attempt.gateway.getHealthKey()
		limit, previousState := client.getGatewayLimit(key.url), attempt.gateway.state
		limit.readCount.Add(1)
		defer limit.readCount.Add(-1)
		hasWaited, err := h.call.acquireGatewaySlot(attempt.ctx, limit, queuedAt)
		if attempt.err = err; err != nil {
			return
		}
		heldSlots = limit.slots
		if hasWaited && previousState != stateUnresponsive {
			if state, _ := client.gateways.health.getState(key); state == stateUnresponsive {
				attempt.err = errFailedWhileQueued
				return
			}
		}
	}
	delay := client.getHedgeDelay()
	h.mutex.Lock()
	if attempt.sentAt = time.Now(); h.timer == nil {
		h.probeAt, h.probeLag = attempt.sentAt.Add(max(minOverdueDelay/2, delay)), minProbeLag
		h.timer = time.AfterFunc(delay, h.handleOverdue)
	}
	h.mutex.Unlock()
	attempt.response, attempt.err = h.send(attempt) //nolint:bodyclose // finishAttempt or the caller closes it
}

func (h *hedgedRead) finishAttempt(attempt *readAttempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.result != nil {
		if attempt.err == nil {
			attempt.response.Body.Close()
		}
		return
	}
	h.pending = slices.DeleteFunc(h.pending, func(other *readAttempt) bool { return other == attempt })
	_, isRerouted := errors.AsType[*rerouteError](attempt.err)
	switch {
	case attempt.sentAt.IsZero():
		h.call.hasFreeRetry = h.call.hasFreeRetry || errors.Is(attempt.err, errFailedWhileQueued)
	case isRerouted:
	case attempt.err != nil && h.ctx.Err() != nil:
		// The caller's deadline may have been spent in a queue, so a probe decides whether the gateway is to blame.
		if errors.Is(h.ctx.Err(), context.DeadlineExceeded) {
			h.call.client.gateways.health.startProbe(attempt.gateway.getHealthKey())
		}
	case h.call.recordOutcome(attempt.gateway, attempt.err) == nil:
		h.call.client.hedges.RecordLatency(time.Since(attempt.sentAt))
		h.avoidOvertaken(attempt)
	}
	if attempt.err != nil {
		if attempt.cancel(nil); len(h.pending) > 0 && !isRerouted && (isRetryable(attempt.err) || attempt.sentAt.IsZero()) {
			return
		}
	}
	for _, loser := range h.pending {
		loser.cancel(nil)
	}
	if h.result = attempt; h.timer != nil {
		h.timer.Stop()
	}
	if h.decided != nil {
		close(h.decided)
	}
}

// handleOverdue runs once in each hedge delay, from the first transmission on.
func (h *hedgedRead) handleOverdue() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.result != nil {
		return
	}
	c := h.call
	h.timer.Reset(c.client.getHedgeDelay())
	if !c.client.options.DisableHedging {
		// Leaving a site that is down is failover, which needs no budget.
		isFailover := h.recordOverdue()
		if h.abandonSilentHints() || isFailover || h.hedgeCount < maxHedgeCount && c.client.hedges.TakeTokens(1) {
			h.hedgeCount++
			if target := c.pickGateway(); c.getDelay(target) == 0 {
				if h.decided == nil {
					h.decided = make(chan struct{})
				}
				go h.runAttempt(h.addAttempt(target), time.Now())
			}
			return
		}
	}
	if len(h.pending) == 1 && !h.probeAt.IsZero() && time.Until(h.probeAt) <= 0 && c.failureCount+1 < c.client.options.MaxAttempts {
		h.leaveUnresponsiveGateway(h.pending[0])
	}
}

// leaveUnresponsiveGateway serves a read that gets no hedge. It releases the mutex while its probes run.
func (h *hedgedRead) leaveUnresponsiveGateway(attempt *readAttempt) {
	snapshot, probeLag := h.call.clone(), h.probeLag
	h.probeAt = time.Time{}
	h.mutex.Unlock()
	replacement := snapshot.findReplacement(attempt.gateway, probeLag)
	h.mutex.Lock()
	h.probeLag = min(2*probeLag, probeTimeout)
	if h.probeAt = time.Now().Add(h.probeLag); replacement != nil && h.result == nil {
		h.call.nextGateway = replacement
		attempt.cancel(errUnresponsive)
	}
}

// abandonSilentHints counts an overdue hint, and reports whether the call should now turn to the configured gateways.
func (h *hedgedRead) abandonSilentHints() bool {
	if slices.ContainsFunc(h.pending, func(attempt *readAttempt) bool { return !attempt.gateway.isHint }) {
		return false
	}
	site := h.pending[0].gateway.site
	direct := h.call.client.direct[site]
	if direct.recordHintOutcome(false); !direct.isSuspended() {
		return false
	}
	h.call.holders[site] = nil
	return true
}

// recordOverdue counts pending attempts against their site if they share one, and reports whether the call should leave it.
func (h *hedgedRead) recordOverdue() (needsFailover bool) {
	var isAwaited [siteCount]bool
	for _, attempt := range h.pending {
		isAwaited[attempt.gateway.site] = true
	}
	switch client := h.call.client; {
	case !isAwaited[fallbackSite]:
		client.sites[nearestSite].recordUnanswered()
		return client.getNearestShare() == 0
	case !isAwaited[nearestSite]:
		client.sites[fallbackSite].recordUnanswered()
		return h.call.fallbackStreak > 0 && client.getNearestShare() > 0 && client.getSiteShare(fallbackSite) == 0
	}
	return false
}

// avoidOvertaken steers later calls away from gateways that lost despite an earlier start, so that a paused server
// costs a few hedges and not the whole budget.
func (h *hedgedRead) avoidOvertaken(winner *readAttempt) {
	for _, loser := range h.pending {
		if !loser.sentAt.IsZero() && loser.sentAt.Before(winner.sentAt) && loser.gateway.url != winner.gateway.url {
			h.call.client.gateways.health.recordFailure(loser.gateway.getHealthKey(), stateUnresponsive, minAvoidanceForLoad)
		}
	}
}
