package sitelink

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

const (
	initialBudgetBytes = 1 << 20
	slowStartFactor    = 2
	// budgetGain is the part of the error that one round corrects. A change shows in the queue only several rounds later.
	budgetGain = 0.25
	// refillRounds follow a drain: one for other nodes to end theirs, and those of slow start.
	refillRounds = 5
	// minBudgetRate, in bytes per second, remains for a node while uploads fill the link.
	minBudgetRate = 256 << 10
	// maxReadWait bounds the wait of an Interactive transfer, and that for a ping.
	maxReadWait = time.Second
)

// ErrBudgetExhausted refuses a read across a link that has no room for it.
var ErrBudgetExhausted = &errcode.Error{Code: errcode.Overloaded, Message: "the link has no spare capacity for reads"}

// Budget bounds the bytes that a node is fetching from the other site, so that they use only what uploads leave free.
// Uploads come from other machines and fill the link's queue before they slow down. The budget pings across the link
// while it is in use, and shrinks as soon as a queue forms. A nil Budget is unlimited.
type Budget struct {
	ping func(context.Context, cluster.Endpoint) error

	mutex     sync.Mutex
	size      float64
	usedBytes float64
	// debtBytes counts as used, and falls by size in each round trip. It spaces out transfers that exceed size.
	debtBytes float64
	waiters   [classCount][]*Permit
	// nextClass has the next turn.
	nextClass Class
	// The flags and releasedBytes describe the current round.
	isUsed, isLimited bool
	releasedBytes     float64
	// isDraining stops new transfers until most have ended, so that a ping can measure the base round trip.
	isDraining bool
	// refillRoundCount is positive until the transfers after a drain show in the pings.
	refillRoundCount int
	isPinging        bool
	lastSource       cluster.Endpoint
}

// Permit is the right to one transfer.
type Permit struct {
	budget    *Budget
	byteCount float64
	granted   chan struct{}
}

// NewBudget takes a function that makes one round trip to a node.
func NewBudget(ping func(context.Context, cluster.Endpoint) error) *Budget {
	return &Budget{ping: ping}
}

// Acquire waits until byteCount bytes may be fetched from source. Reads are Interactive, and repairs are Bulk.
func (b *Budget) Acquire(ctx context.Context, source cluster.Endpoint, byteCount int, class Class) (*Permit, error) {
	permit := &Permit{budget: b, byteCount: float64(byteCount), granted: make(chan struct{})}
	if b == nil {
		return permit, nil
	}
	if class == Interactive {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, maxReadWait, ErrBudgetExhausted)
		defer cancel()
	}
	b.addWaiter(permit, source, class)
	select {
	case <-permit.granted:
	case <-ctx.Done():
		if b.removeWaiter(permit, class) {
			return nil, context.Cause(ctx)
		}
	}
	return permit, nil
}

// Release ends the transfer.
func (p *Permit) Release() {
	if b := p.budget; b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.usedBytes, b.debtBytes = b.usedBytes-p.byteCount, b.debtBytes+max(p.byteCount-b.size, 0)
		b.releasedBytes += p.byteCount
		b.grantPermitsLocked()
	}
}

func (b *Budget) addWaiter(permit *Permit, source cluster.Endpoint, class Class) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiters[class], b.lastSource, b.isUsed = append(b.waiters[class], permit), source, true
	if !b.isPinging {
		b.isPinging, b.size, b.debtBytes = true, initialBudgetBytes, 0
		go b.runPings(source)
	}
	b.grantPermitsLocked()
}

func (b *Budget) removeWaiter(permit *Permit, class Class) (wasWaiting bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters[class], permit)
	if index >= 0 {
		b.waiters[class] = slices.Delete(b.waiters[class], index, index+1)
	}
	return index >= 0
}

// grantPermitsLocked alternates between the classes, because only repairs end the need for reads across the link.
func (b *Budget) grantPermitsLocked() {
	for len(b.waiters[Interactive])+len(b.waiters[Bulk]) > 0 {
		if b.isDraining || b.usedBytes+b.debtBytes >= b.size {
			b.isUsed, b.isLimited = true, true
			return
		}
		if waiters := b.waiters[b.nextClass]; len(waiters) > 0 {
			b.usedBytes, b.waiters[b.nextClass] = b.usedBytes+waiters[0].byteCount, waiters[1:]
			close(waiters[0].granted)
		}
		b.nextClass = (b.nextClass + 1) % classCount
	}
}

// runPings returns once the budget has been unused for an epoch.
func (b *Budget) runPings(target cluster.Endpoint) {
	estimator := queueEstimator{
		base: baseRoundTrip{value: noRoundTrip}, previousBases: [...]time.Duration{noRoundTrip, noRoundTrip, noRoundTrip}, previousSample: noRoundTrip,
	}
	for usedAt := time.Now(); ; {
		start := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), maxReadWait)
		isSample := b.ping(ctx, target) == nil || ctx.Err() != nil
		cancel()
		factor, needsDrain := 1.0, false
		if isSample {
			factor, needsDrain = estimator.recordSample(time.Since(start), time.Now())
		}
		time.Sleep(minTargetDelay - time.Since(start))

		b.mutex.Lock()
		if b.isUsed {
			usedAt = start
		}
		if factor <= 1 {
			target = b.lastSource // the delay may be the node's own
		}
		b.endRoundLocked(factor, needsDrain, time.Since(start))
		isPinging := start.Sub(usedAt) < epochLength
		b.isPinging = isPinging
		b.mutex.Unlock()
		if !isPinging {
			return
		}
	}
}

func (b *Budget) endRoundLocked(factor float64, needsDrain bool, duration time.Duration) {
	minSize := minBudgetRate * duration.Seconds()
	b.debtBytes = max(b.debtBytes-b.size, 0)
	switch {
	case factor >= 1 && (!b.isLimited || b.isDraining || b.refillRoundCount > 0):
		// A queue that is empty for lack of demand, or because of a drain, shows no spare capacity.
	case factor == slowStartFactor:
		// A transfer takes several round trips, so doubling in each would overshoot by far.
		b.size += min(b.releasedBytes, b.size)
	case factor != 1:
		// The constant term evens out the shares of the nodes.
		b.size = max(b.size*factor+minSize/8, minSize)
	}
	if b.refillRoundCount--; b.isDraining && b.usedBytes <= b.size/4 {
		b.refillRoundCount = refillRounds
		b.isDraining, b.debtBytes = false, b.debtBytes+b.size*3/4 // other nodes may still be draining
	}
	b.isDraining = b.isDraining || needsDrain && b.isLimited
	b.isUsed, b.isLimited, b.releasedBytes = false, false, 0
	b.grantPermitsLocked()
}

// queueEstimator turns round trips into changes of a budget.
type queueEstimator struct {
	base baseRoundTrip
	// previousBases covers a few epochs, of which one begins with a drain. Until it is complete, each one does.
	previousBases  [3]time.Duration
	previousSample time.Duration
	hasSeenQueue   bool
}

// recordSample returns the factor that moves the queue towards its target, or slowStartFactor until there has been one.
func (e *queueEstimator) recordSample(sample time.Duration, now time.Time) (factor float64, needsDrain bool) {
	base := e.base.value
	isNewEpoch := e.base.recordSample(sample, now)
	if isNewEpoch {
		e.previousBases = [...]time.Duration{base, e.previousBases[0], e.previousBases[1]}
	}
	// One slow ping may be due to a lost packet or a handshake.
	roundTrip := min(sample, e.previousSample)
	target := min(e.base.value, slices.Min(e.previousBases[:])) + e.base.getTargetDelay()
	if e.previousSample, e.hasSeenQueue = sample, e.hasSeenQueue || roundTrip > target; !e.hasSeenQueue {
		return slowStartFactor, false
	}
	isDrainEpoch := e.base.epoch%int64(len(e.previousBases)) == 0 || slices.Contains(e.previousBases[:], noRoundTrip)
	return max(math.Pow(float64(target)/float64(max(roundTrip, target/4)), budgetGain), 0.5), isNewEpoch && isDrainEpoch
}
