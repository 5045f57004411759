package admission

import (
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/latency/limiter"
)

const (
	// A new node has to open its connections and volumes. It starts initialRatePerCore requests per second, and each
	// raises that by rateGrowth, which under full load multiplies it by 20 in a second.
	initialRatePerCore = 400
	rateGrowth         = 3
	// warmGrantsPerCore end that limit.
	warmGrantsPerCore = 2000

	// Until the node has a lease, a read needs a token. One is added every probeInterval, and tokensPerAnswer for each answered read.
	probeInterval   = 50 * time.Millisecond
	initialTokens   = 8
	tokensPerAnswer = 8
	maxTokens       = 1024
)

// delayNextRoundLocked accounts for a client's request on a new node.
func (s *Scheduler) delayNextRoundLocked(now time.Time) {
	if s.grantCount >= warmGrantsPerCore*s.coreCount {
		return
	}
	if s.grantCount++; s.startDelayEnd.Before(now) {
		s.startDelayEnd = now
	}
	s.startDelayEnd = s.startDelayEnd.Add(time.Second / time.Duration(initialRatePerCore*s.coreCount+rateGrowth*s.grantCount))
}

// startGate limits the reads of a node that has never had a lease, for as long as they fail. After a restart of all
// processes each read tries every source in both sites, which would take the CPU that the leases need.
type startGate struct {
	hasLease     func() bool
	isOpen       atomic.Bool
	waitingCount atomic.Int64
	tokens       chan struct{}
	probes       <-chan time.Time
}

func newStartGate(hasLease func() bool) *startGate {
	gate := &startGate{hasLease: hasLease, tokens: make(chan struct{}, maxTokens), probes: time.Tick(probeInterval)}
	gate.isOpen.Store(hasLease == nil)
	gate.addTokens(initialTokens)
	return gate
}

func (g *startGate) addTokens(count int) {
	for range count {
		select {
		case g.tokens <- struct{}{}:
		default:
			return
		}
	}
}

// waitForToken fails after the timeout for the queue that it joins, unless maxWait is zero.
func (g *startGate) waitForToken(maxWait time.Duration) bool {
	if g.isOpen.Load() || maxWait == 0 {
		return true
	}
	if g.hasLease() {
		g.isOpen.Store(true)
		g.addTokens(maxTokens)
		return true
	}
	timeout := limiter.GetQueueTimeout(maxWait, int(g.waitingCount.Add(1)))
	defer g.waitingCount.Add(-1)
	select {
	case <-g.tokens:
	case <-g.probes:
	case <-time.After(timeout):
		return false
	}
	return true
}

func (s *Scheduler) countGatedReads(class Class) int {
	if !class.isRead() {
		return 0
	}
	return int(s.startGate.waitingCount.Load())
}

// ReportAnswer notes that the request has ended without a retryable error.
func (t *Ticket) ReportAnswer() {
	if t.IsAdmitted() && t.class.isRead() {
		t.scheduler.startGate.addTokens(tokensPerAnswer) // takes no lock once the channel is full
	}
}
