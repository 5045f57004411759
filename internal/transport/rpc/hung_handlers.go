package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxHungHandlers bounds, for each method and over all connections, the handlers that have outlived their call by permitTimeout.
const maxHungHandlers = maxCallsPerPeer

// hungHandlerCounts maps the name of a method to an *atomic.Int64.
type hungHandlerCounts struct{ counts sync.Map }

func (h *hungHandlerCounts) isAtLimit(method string) bool {
	count, exists := h.counts.Load(method)
	return exists && count.(*atomic.Int64).Load() >= maxHungHandlers
}

// watchHandler counts a handler from permitTimeout after the end of ctx until endWatch is called.
func (h *hungHandlerCounts) watchHandler(ctx context.Context, method string) (endWatch func()) {
	returned := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-returned:
		case <-time.After(permitTimeout):
			stored, _ := h.counts.LoadOrStore(method, new(atomic.Int64))
			count := stored.(*atomic.Int64)
			count.Add(1)
			<-returned
			count.Add(-1)
		}
	})
	return func() {
		stop()
		close(returned)
	}
}
