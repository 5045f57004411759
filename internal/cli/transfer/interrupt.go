package transfer

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"
)

// interruptTimeout is how long after an interrupt an upload may still start or send a request.
const interruptTimeout = 15 * time.Second

// newUploadContext returns a context that ends interruptTimeout after interrupt, but not during a request that has been
// written completely. That one may store an object, so only the client's stall timeout ends the wait for its reply.
func newUploadContext(interrupt context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(interrupt))
	var mutex sync.Mutex
	var hasTimedOut, isRequestWritten bool
	setFlag := func(flag *bool, value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if *flag = value; hasTimedOut && !isRequestWritten {
			cancel()
		}
	}
	stop := context.AfterFunc(interrupt, func() { time.AfterFunc(interruptTimeout, func() { setFlag(&hasTimedOut, true) }) })
	trace := &httptrace.ClientTrace{
		GetConn:      func(string) { setFlag(&isRequestWritten, false) },
		WroteRequest: func(info httptrace.WroteRequestInfo) { setFlag(&isRequestWritten, info.Err == nil) },
	}
	return httptrace.WithClientTrace(ctx, trace), func() {
		stop()
		cancel()
	}
}
