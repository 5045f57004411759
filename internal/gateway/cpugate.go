package gateway

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/rpc"
)

const (
	// One request in cpuSampleInterval measures the scheduler's queue by yielding.
	cpuSampleInterval = 64
	// A wait above busyDelay turns the gate on for busyDuration.
	busyDelay    = 20 * time.Millisecond
	busyDuration = 250 * time.Millisecond
	maxCPUWait   = time.Second
)

var errCPUBacklog = &rpc.Error{Code: rpc.CodeOverloaded, Message: "requests are queueing for the CPU"}

// cpuGate puts work in progress ahead of new requests while the CPU is saturated. Go's scheduler has no
// priorities: with thousands of new requests in its queue, every step of an append, a heartbeat or a link probe
// waits behind all of them. The gate parks them, and lets a few at a time go to the back of that queue.
type cpuGate struct {
	busyUntil atomic.Int64 // a stopwatch
	slots     chan struct{}
}

func newCPUGate() *cpuGate { return &cpuGate{slots: make(chan struct{}, 2*runtime.GOMAXPROCS(0))} }

// waitForTurn returns at once unless the CPU is saturated, and fails if the turn does not come in time.
func (g *cpuGate) waitForTurn(arrival stopwatch) error {
	if arrival >= stopwatch(g.busyUntil.Load()) && rand.Uint32()%cpuSampleInterval != 0 {
		return nil
	}
	select {
	case g.slots <- struct{}{}:
	default:
		select {
		case g.slots <- struct{}{}:
		case <-time.After(maxCPUWait):
			return errCPUBacklog
		}
	}
	runtime.Gosched()
	<-g.slots
	if now := readStopwatch(); now.getTimeSince(arrival) > busyDelay {
		g.busyUntil.Store(int64(now + stopwatch(busyDuration)))
	}
	return nil
}
