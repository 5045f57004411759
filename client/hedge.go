package client

import (
	"context"
	"errors"
	"net/http"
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

// getHedgeDelay leaves the first half of the delay to the gateway's own hedge.
func (c *Client) getHedgeDelay() time.Duration { return 2 * c.hedges.GetDelay() }

// readAttempt is one request of a hedged read.
type readAttempt struct {
	gateway  gateway
	start    time.Time
	cancel   context.CancelFunc
	response *http.Response
	err      error
}

// sendHedged sends a read to first, and to other gateways while it is overdue. It returns the first attempt that
// succeeds or fails for good, or else the last failure. The caller cancels that attempt when it has read the body.
func (c *call) sendHedged(ctx context.Context, first gateway, send func(context.Context, gateway) (*http.Response, error)) *readAttempt {
	policy := &c.client.hedges
	finished, decided := make(chan *readAttempt), make(chan struct{})
	pending := map[*readAttempt]bool{}
	defer func() {
		close(decided)
		for loser := range pending {
			loser.cancel()
		}
	}()
	startAttempt := func(gateway gateway) {
		ctx, cancel := context.WithCancel(ctx)
		attempt := &readAttempt{gateway: gateway, start: time.Now(), cancel: cancel}
		pending[attempt] = true
		go func() {
			attempt.response, attempt.err = send(ctx, gateway) //nolint:bodyclose // the caller closes the winner's
			select {
			case finished <- attempt:
			case <-decided:
				if attempt.err == nil {
					attempt.response.Body.Close()
				}
			}
		}()
	}

	startAttempt(first)
	delay, hedgeCount := c.client.getHedgeDelay(), 0
	for {
		var overdue <-chan time.Time
		if !c.client.options.DisableHedging {
			overdue = time.After(delay)
		}
		select {
		case <-overdue:
			// Leaving a site that is down is failover, which needs no budget.
			isFailover := c.recordOverdue(pending)
			if c.abandonSilentHints(pending) || isFailover || hedgeCount < maxHedgeCount && policy.TakeTokens(1) {
				hedgeCount++
				if gateway := c.pickGateway(); c.getDelay(gateway) == 0 {
					startAttempt(gateway)
				}
			}
		case attempt := <-finished:
			delete(pending, attempt)
			if _, isRerouted := errors.AsType[*rerouteError](attempt.err); isRerouted {
				attempt.cancel()
				return attempt
			}
			if c.recordOutcome(attempt.gateway, attempt.err) == nil {
				policy.RecordLatency(time.Since(attempt.start))
				c.avoidOvertaken(pending, attempt)
				return attempt
			}
			attempt.cancel()
			if len(pending) == 0 || !isRetryable(attempt.err) {
				return attempt
			}
		}
	}
}

// abandonSilentHints counts an overdue hint, and reports whether the call should now turn to the configured gateways.
func (c *call) abandonSilentHints(pending map[*readAttempt]bool) bool {
	for attempt := range pending {
		if !attempt.gateway.isHint {
			return false
		}
	}
	if c.client.direct.recordHintOutcome(false); !c.client.direct.isSuspended() {
		return false
	}
	c.holders = nil
	return true
}

// recordOverdue counts pending attempts against their site if they share one, and reports whether the call should leave it.
func (c *call) recordOverdue(pending map[*readAttempt]bool) (needsFailover bool) {
	var isAwaited [siteCount]bool
	for attempt := range pending {
		isAwaited[attempt.gateway.site] = true
	}
	switch {
	case !isAwaited[fallbackSite]:
		c.client.sites[nearestSite].recordUnanswered()
		return c.client.getNearestShare() == 0
	case !isAwaited[nearestSite]:
		c.client.sites[fallbackSite].recordUnanswered()
		return c.fallbackStreak > 0 && c.client.getNearestShare() > 0 && c.client.getSiteShare(fallbackSite) == 0
	}
	return false
}

// avoidOvertaken steers later calls away from gateways that lost despite an earlier start, so that a paused server
// costs a few hedges and not the whole budget.
func (c *call) avoidOvertaken(losers map[*readAttempt]bool, winner *readAttempt) {
	for loser := range losers {
		if loser.start.Before(winner.start) && loser.gateway != winner.gateway {
			c.client.gateways.health.recordFailure(loser.gateway.getHealthKey(), stateUnresponsive)
		}
	}
}
