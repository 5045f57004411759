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
	// A window is late if half of its samples are, or a quarter during shedding. onsetWindows late windows in a row
	// start the shedding. A burst, or the backlog after a pause, drains sooner.
	onsetWindows = 5

	// The admitted share falls by a factor after a late window. It rises by a step for each minWindowTime of any
	// other, and by a larger one if no request was late.
	admissionFactor = 0.8
	admissionStep   = 0.02
	recoveryStep    = 0.05
	minAdmission    = 0.02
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
	lateWindowCount        int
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
	s.sampleCount++
	if delay > s.maxDelay {
		s.lateCount++
	}
	admitted := 1 - s.getRefusedShare()
	switch elapsed := now.getTimeSince(s.windowStart); {
	case elapsed >= maxWindowTime && s.sampleCount < minWindowSamples:
		s.lateWindowCount, admitted = 0, 1
	case elapsed < minWindowTime || s.sampleCount < minWindowSamples:
		return
	case admitted == 1 && 2*s.lateCount > s.sampleCount && s.lateWindowCount+1 < onsetWindows:
		s.lateWindowCount++
	case 2*s.lateCount > s.sampleCount, admitted < 1 && 4*s.lateCount > s.sampleCount:
		s.lateWindowCount, admitted = 0, max(admitted*admissionFactor, minAdmission)
	default:
		step := admissionStep
		if s.lateCount == 0 {
			step = recoveryStep
		}
		s.lateWindowCount, admitted = 0, min(admitted+step*float64(elapsed)/float64(minWindowTime), 1)
	}
	s.windowStart, s.sampleCount, s.lateCount = now, 0, 0
	s.refusalThreshold.Store(uint32((1 - admitted) * (1 << 32)))
}

func (s *shedder) getRefusedShare() float64 { return float64(s.refusalThreshold.Load()) / (1 << 32) }

// isOverloaded reports whether requests are being refused, or have begun to queue.
func (s *shedder) isOverloaded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecent := readStopwatch().getTimeSince(s.windowStart) < 2*maxWindowTime
	return isRecent && (s.lateWindowCount > 0 || s.refusalThreshold.Load() > 0)
}

func (s *shedder) drawRefusal() bool {
	threshold := s.refusalThreshold.Load()
	return threshold > 0 && rand.Uint32() < threshold
}
