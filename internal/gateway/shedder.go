package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/rpc"
)

const (
	// delaySampleInterval bounds the cost of sampling to one system call per interval.
	delaySampleInterval = 500 * time.Microsecond
	// A window of samples ends once it has both minimums. One that lasts maxWindowTime shows light load, or a pause.
	minWindowTime    = 100 * time.Millisecond
	minWindowSamples = 8
	maxWindowTime    = time.Second
	// Shedding starts after onsetWindows in a row in which most requests waited longer than maxDelay, unless the mean
	// delay has fallen below drainingFactor times that of the first. The backlog of a burst or a pause drains by itself.
	// The delay must also have grown by maxDelay, or exceed maxStandingFactor times it: a queue of constant length
	// belongs to clients that wait for their answers, and they would replace each refused request at once.
	onsetWindows      = 10
	drainingFactor    = 0.8
	maxStandingFactor = 4
	// From then on a window is late if a quarter of its requests waited longer than maxDelay / targetDivisor.
	targetDivisor = 5

	// The admitted share falls by a factor after a late window. It rises by a step for each minWindowTime of any
	// other, and by a larger one if no request was late.
	admissionFactor = 0.8
	admissionStep   = 0.02
	recoveryStep    = 0.05
	minAdmission    = 0.02

	// A node is busy if minBusyWindows between two heartbeats had a mean delay above busyDelay. That exceeds the delay
	// after which its peers hedge, and a pause of the process affects fewer windows.
	busyDelay      = 10 * time.Millisecond
	minBusyWindows = 4
)

var errRequestBacklog = &rpc.Error{Code: rpc.CodeOverloaded, Message: "requests are queueing for the CPU"}

// shedder refuses a share of all requests while they wait too long for the CPU. That queue lies in socket buffers and
// in the scheduler, where no budget sees it, and it delays appends, link probes and heartbeats as much as requests.
// Every kind of request loses the same share. See journal/admission-control.md.
type shedder struct {
	maxDelay     time.Duration
	nextSampleAt atomic.Int64 // a stopwatch
	// refusalThreshold is the refused share, in units of 2^-32.
	refusalThreshold atomic.Uint32

	mutex                  sync.Mutex
	windowStart            stopwatch
	sampleCount, lateCount int
	delaySum               time.Duration
	// lateWindowCount counts towards the onset. onsetDelay is the mean delay of the first of those windows.
	lateWindowCount int
	onsetDelay      time.Duration
	// busyWindowCount counts since the last call of drainBusyState.
	busyWindowCount int
}

// isSampleDue reports whether the caller should pass its request's delay to recordDelay.
func (s *shedder) isSampleDue(now stopwatch) bool {
	due := s.nextSampleAt.Load()
	return s.maxDelay > 0 && int64(now) >= due && s.nextSampleAt.CompareAndSwap(due, int64(now)+int64(delaySampleInterval))
}

// recordDelay takes the time from a request's arrival at the machine to the start of its handler.
func (s *shedder) recordDelay(delay time.Duration, now stopwatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	admitted, limit := 1-s.getRefusedShare(), s.maxDelay
	if admitted < 1 {
		limit /= targetDivisor
	}
	s.sampleCount, s.delaySum = s.sampleCount+1, s.delaySum+delay
	if delay > limit {
		s.lateCount++
	}
	elapsed := now.getTimeSince(s.windowStart)
	meanDelay := s.delaySum / time.Duration(s.sampleCount)
	stepCount := float64(elapsed) / float64(minWindowTime)
	switch {
	case elapsed >= maxWindowTime && s.sampleCount < minWindowSamples:
		s.lateWindowCount, admitted = 0, 1
	case elapsed < minWindowTime || s.sampleCount < minWindowSamples:
		return
	case admitted == 1:
		if s.advanceOnsetLocked(meanDelay) {
			s.lateWindowCount, admitted = 0, admissionFactor
		}
	case 4*s.lateCount > s.sampleCount:
		admitted = max(admitted*admissionFactor, minAdmission)
	case s.lateCount > 0:
		admitted = min(admitted+admissionStep*stepCount, 1)
	default:
		admitted = min(admitted+recoveryStep*stepCount, 1)
	}
	if meanDelay > busyDelay {
		s.busyWindowCount++
	}
	s.windowStart, s.sampleCount, s.lateCount, s.delaySum = now, 0, 0, 0
	s.refusalThreshold.Store(uint32((1 - admitted) * (1 << 32)))
}

// advanceOnsetLocked takes the window that has just ended, and reports whether shedding should start.
func (s *shedder) advanceOnsetLocked(meanDelay time.Duration) bool {
	switch {
	case 2*s.lateCount <= s.sampleCount:
		s.lateWindowCount = 0
	case s.lateWindowCount == 0 || float64(meanDelay) < drainingFactor*float64(s.onsetDelay):
		s.lateWindowCount, s.onsetDelay = 1, meanDelay
	default:
		s.lateWindowCount++
	}
	return s.lateWindowCount >= onsetWindows && meanDelay > min(s.onsetDelay+s.maxDelay, maxStandingFactor*s.maxDelay)
}

func (s *shedder) getRefusedShare() float64 { return float64(s.refusalThreshold.Load()) / (1 << 32) }

// isOverloaded reports whether requests are being refused, or have begun to queue.
func (s *shedder) isOverloaded(now stopwatch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecent := now.getTimeSince(s.windowStart) < 2*maxWindowTime
	return isRecent && (s.lateWindowCount > 0 || s.refusalThreshold.Load() > 0)
}

// drainBusyState reports whether requests have kept waiting for the CPU since the previous call.
func (s *shedder) drainBusyState() (isBusy bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isBusy, s.busyWindowCount = s.busyWindowCount >= minBusyWindows, 0
	return isBusy
}

func (s *shedder) drawRefusal() bool {
	threshold := s.refusalThreshold.Load()
	return threshold > 0 && rand.Uint32() < threshold
}
