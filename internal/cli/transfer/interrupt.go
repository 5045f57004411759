package transfer

import (
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// interruptTimeout is how long after an interrupt an upload may still start or send a request.
const interruptTimeout = 15 * time.Second

// newUploadContext returns a context that ends interruptTimeout after interrupt, but not during a request that has been
// written completely. That one may store an object, so only the client's stall timeout ends the wait for its reply.
// If that reply is lost, or mayBeStored is set, only the client's attempts bound the further requests.
func newUploadContext(interrupt context.Context) (_ context.Context, mayBeStored *atomic.Bool, _ context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(interrupt))
	mayBeStored = new(atomic.Bool)
	var isReplyPending, isReplyLost atomic.Bool
	var mutex sync.Mutex
	var hasTimedOut, isRequestWritten bool
	setFlag := func(flag *bool, value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if *flag = value; hasTimedOut && !isRequestWritten && !isReplyLost.Load() && !mayBeStored.Load() {
			cancel()
		}
	}
	stop := context.AfterFunc(interrupt, func() { time.AfterFunc(interruptTimeout, func() { setFlag(&hasTimedOut, true) }) })
	trace := &httptrace.ClientTrace{
		GetConn: func(string) {
			isReplyLost.CompareAndSwap(false, isReplyPending.Load())
			setFlag(&isRequestWritten, false)
		},
		WroteRequest: func(info httptrace.WroteRequestInfo) {
			isReplyPending.Store(info.Err == nil)
			setFlag(&isRequestWritten, info.Err == nil)
		},
		GotFirstResponseByte: func() { isReplyPending.Store(false) },
	}
	return httptrace.WithClientTrace(ctx, trace), mayBeStored, func() {
		stop()
		cancel()
	}
}
