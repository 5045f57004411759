package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/latency/backlog"
)

// A gateway's reported wait for its CPU halves in each delayHalfLife, so that one which is avoided gets requests again.
const delayHalfLife = 200 * time.Millisecond

// gatewayLoad estimates how long a gateway would take for another request.
type gatewayLoad struct {
	// readCount reads have a slot of the gateway, or wait for one.
	readCount atomic.Int64

	delayMutex sync.Mutex
	delay      time.Duration
	reportedAt time.Time
}

func (l *gatewayLoad) getDelayLocked() time.Duration {
	if l.delay == 0 {
		return 0
	}
	return time.Duration(float64(l.delay) * math.Exp2(-float64(time.Since(l.reportedAt))/float64(delayHalfLife)))
}

// recordDelay takes a response's wait for the CPU. It shows the load of all clients, which readCount does not.
func (l *gatewayLoad) recordDelay(delay time.Duration) {
	l.delayMutex.Lock()
	defer l.delayMutex.Unlock()
	l.delay, l.reportedAt = (l.getDelayLocked()+delay)/2, time.Now()
}

func (l *gatewayLoad) hasRespondedWithin(duration time.Duration) bool {
	l.delayMutex.Lock()
	defer l.delayMutex.Unlock()
	return time.Since(l.reportedAt) < duration
}

func (l *gatewayLoad) getCost() time.Duration {
	l.delayMutex.Lock()
	defer l.delayMutex.Unlock()
	return time.Duration(l.readCount.Load()+1) * (l.getDelayLocked().Truncate(time.Millisecond) + backlog.MinReportedDelay)
}

func (c *Client) getGatewayCost(url string) time.Duration {
	if found, isKnown := c.gatewayLimits.Load(url); isKnown {
		return found.(*gatewayLimit).getCost()
	}
	return backlog.MinReportedDelay
}
