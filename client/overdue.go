package client

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/latency/hedge"
)

const (
	// A write is overdue after writeDelayFactor times the 95th percentile, and at least after minOverdueDelay.
	// An earlier hedge raises the p99, because it discards the first attempt. See journal/decisions/tools/client-write-hedging.md.
	writeDelayFactor = 3
	minOverdueDelay  = 200 * time.Millisecond
	// Hedges add at most writeHedgePercent to the writes, after a burst of writeHedgeBurst.
	writeHedgePercent, writeHedgeBurst = 2, 10
	// minSampleCount latencies must be known before the first hedge.
	minSampleCount = 20
	// maxHedgedUploadSize is the largest upload whose latency depends little on its size.
	maxHedgedUploadSize = 1 << 20
	// minProbeLag is how much later than another gateway one must answer a probe to count as unresponsive.
	minProbeLag = 100 * time.Millisecond
)

var (
	errOverdue      = errors.New("the attempt was overdue, and was replaced by a hedge")
	errUnresponsive = errors.New("the gateway answered neither the request nor a probe")
)

// writeHedges holds the latency, the hedge budget and the queue of one kind of small write.
type writeHedges struct {
	policy      hedge.Policy
	sampleCount atomic.Int64
	queue       *callQueue
}

func newWriteHedges(slotCount int) *writeHedges {
	return &writeHedges{
		policy: hedge.Policy{Quantile: 0.95, MinDelay: minOverdueDelay / writeDelayFactor, Percent: writeHedgePercent, Burst: writeHedgeBurst},
		queue:  newCallQueue(slotCount),
	}
}

// overdueMonitor cancels an attempt that should be replaced: for free if its gateway is unresponsive and another is not,
// and otherwise as a hedge, within the budget. The next attempt starts only after this one has returned, so a call never
// has two in flight.
type overdueMonitor struct {
	// call is a copy, since a check can outlast the attempt.
	call    call
	gateway gateway
	cancel  context.CancelCauseFunc
	// The gateway is probed after half of delay, and a hedge is due after all of it.
	delay time.Duration
	// mayHedge is set if a slow attempt at a responsive gateway may be replaced.
	mayHedge bool

	mutex    sync.Mutex
	timer    *time.Timer
	probeLag time.Duration
	// startedAt is when the attempt began, or when its latest request got a connection.
	startedAt time.Time
	socket    *net.TCPConn
	// isSending is set from the connection until the end of the request's body.
	isSending, isFinished bool
	// mayAbandon, if set, is the last condition for a replacement.
	mayAbandon  func() bool
	replacement *gateway
}

// runMonitored makes one attempt, whose context is canceled if another gateway should take over.
func (c *call) runMonitored(ctx context.Context, target gateway, attempt func(context.Context, gateway) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	start, hedges := time.Now(), c.writeHedges
	m := &overdueMonitor{call: c.clone(), gateway: target, cancel: cancel, delay: minOverdueDelay, probeLag: minProbeLag, startedAt: start}
	if hasBatchPriority(ctx) { // its latency is that of a queue
		hedges = nil
	}
	if hedges != nil {
		m.delay = writeDelayFactor * hedges.policy.GetDelay() << c.hedgeCount
		m.mayHedge = !c.client.options.DisableHedging && c.hedgeCount < maxHedgeCount && hedges.sampleCount.Load() >= minSampleCount
	}
	m.mutex.Lock()
	m.isFinished, m.timer = c.failureCount+1 >= c.client.options.MaxAttempts, time.AfterFunc(m.delay/2, m.checkAttempt)
	m.mutex.Unlock()
	c.monitor = m
	err := attempt(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: m.recordConnection, WroteRequest: m.recordRequestEnd}), target)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer.Stop()
	m.isFinished, c.nextGateway = true, m.replacement
	switch {
	case err == nil && hedges != nil:
		hedges.policy.RecordLatency(time.Since(start))
		hedges.sampleCount.Add(1)
	case errors.Is(context.Cause(ctx), errOverdue):
		c.hedgeCount++
	}
	return err
}

// restrictAbandonment keeps the running attempt unless mayAbandon, which is called just before the cancellation, returns true.
func (m *overdueMonitor) restrictAbandonment(mayAbandon func() bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mayAbandon = mayAbandon
}

func (m *overdueMonitor) recordConnection(info httptrace.GotConnInfo) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startedAt, m.socket, m.isSending = time.Now(), getExclusiveSocket(info.Conn), true
}

func (m *overdueMonitor) recordRequestEnd(httptrace.WroteRequestInfo) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSending = false
}

// getRemainingDelay returns the time until the attempt has been idle for delay. The time that it has spent sending extends
// that, since a replacement has to spend that again. The caller holds the mutex.
func (m *overdueMonitor) getRemainingDelay(delay time.Duration) time.Duration {
	elapsed := time.Since(m.startedAt)
	idleTime := elapsed
	if m.socket != nil {
		if socketIdleTime, _, isKnown := getSendIdleTime(m.socket); isKnown {
			idleTime = min(idleTime, socketIdleTime)
		}
	} else if m.isSending { // the progress of an HTTP/2 stream is unknown
		return delay
	}
	return delay + (elapsed - idleTime) - idleTime
}

// rescheduleUnlessOverdue reports whether the attempt is running and overdue. The caller holds the mutex.
func (m *overdueMonitor) rescheduleUnlessOverdue() bool {
	if m.isFinished {
		return false
	}
	remaining := m.getRemainingDelay(m.delay / 2)
	if remaining > 0 {
		m.timer.Reset(min(remaining, probeTimeout))
	}
	return remaining <= 0
}

func (m *overdueMonitor) checkAttempt() {
	m.mutex.Lock()
	isOverdue, probeLag := m.rescheduleUnlessOverdue(), m.probeLag
	if m.mutex.Unlock(); !isOverdue {
		return
	}
	replacement := m.call.findReplacement(m.gateway, probeLag)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch hedgeDelay := m.getRemainingDelay(m.delay); {
	case !m.rescheduleUnlessOverdue():
	case replacement == nil && m.mayHedge && hedgeDelay > 0:
		m.timer.Reset(hedgeDelay)
	case replacement == nil && (!m.mayHedge || m.isSending || !m.call.writeHedges.policy.TakeTokens(1)):
		m.probeLag = min(2*probeLag, probeTimeout)
		m.timer.Reset(m.probeLag)
	case m.mayAbandon != nil && !m.mayAbandon():
	case replacement == nil:
		m.cancel(errOverdue)
	default:
		m.replacement = replacement
		m.cancel(errUnresponsive)
	}
}

// findReplacement returns an unused gateway that has answered a probe, unless suspect takes at most probeLag longer for one.
// The comparison tells a failed gateway from a slow network or a stalled client.
func (c *call) findReplacement(suspect gateway, probeLag time.Duration) *gateway {
	if c.client.getGatewayLimit(suspect.url).hasRespondedWithin(minProbeLag / 2) { // an overload would add probes to each call
		return nil
	}
	gateways := c.client.gateways
	other := gateways.pickInSite(suspect.site, c.isWrite, nil, c.usedURLs)
	if otherSite := siteCount - 1 - suspect.site; len(gateways.urls[otherSite]) > 0 && (other.state >= stateUnresponsive || probeLag > minProbeLag) {
		if remote := gateways.pickInSite(otherSite, c.isWrite, nil, c.usedURLs); remote.state < stateUnresponsive {
			other = remote
		}
	}
	if other.state == stateUsed || c.getDelay(other) > 0 {
		return nil
	}
	suspectProbe, otherProbe := gateways.health.startProbe(suspect.getHealthKey()), gateways.health.startProbe(other.getHealthKey())
	if !otherProbe.waitForResponse(probeLag) {
		return nil
	}
	// Another call may have started the suspect's probe long ago.
	if suspectProbe.waitForResponse(otherProbe.duration + probeLag - time.Since(suspectProbe.startedAt)) {
		return nil
	}
	return &other
}
