package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/hedge"
)

const (
	initialHedgeDelay = 50 * time.Millisecond
	minHedgeDelay     = 10 * time.Millisecond
	maxHedgeCount     = 2
	// Hedges add at most hedgePercent to the reads, after a burst of hedgeBurst.
	hedgePercent  = 5
	hedgeBurst    = 20
	latencyWindow = 16
)

// hedgePolicy decides when a read is overdue, and whether a second request is affordable.
type hedgePolicy struct {
	mutex sync.Mutex
	// latency is the time to a response header.
	latency hedge.Estimator
	budget  hedge.Budget
}

func (p *hedgePolicy) getDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latency.SampleCount == 0 {
		return initialHedgeDelay
	}
	return max(p.latency.Mean+4*p.latency.Deviation, 2*p.latency.Mean, minHedgeDelay)
}

func (p *hedgePolicy) recordRead(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latency.RecordLatency(latency, latencyWindow)
	p.budget.RecordRequest()
}

func (p *hedgePolicy) takeHedge() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.budget.TakeHedge()
}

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
			attempt.response, attempt.err = send(ctx, gateway) //nolint:bodyclose // canceling ctx releases it
			select {
			case finished <- attempt:
			case <-decided:
			}
		}()
	}

	startAttempt(first)
	delay, hedgeCount := policy.getDelay(), 0
	for {
		var overdue <-chan time.Time
		if hedgeCount < maxHedgeCount && !c.client.options.DisableHedging {
			overdue = time.After(delay)
		}
		select {
		case <-overdue:
			delay *= 2
			if policy.takeHedge() {
				hedgeCount++
				if gateway := c.pickGateway(); c.getDelay(gateway) == 0 {
					startAttempt(gateway)
				}
			}
		case attempt := <-finished:
			delete(pending, attempt)
			if c.recordOutcome(attempt.gateway, attempt.err) == nil {
				policy.recordRead(time.Since(attempt.start))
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

// avoidOvertaken steers later calls away from gateways that lost despite an earlier start, so that a paused server
// costs a few hedges and not the whole budget.
func (c *call) avoidOvertaken(losers map[*readAttempt]bool, winner *readAttempt) {
	for loser := range losers {
		if loser.start.Before(winner.start) && loser.gateway != winner.gateway {
			c.client.gateways.recordFailure(loser.gateway.url)
		}
	}
}
