package bench

import "time"

// Sample is one request that has ended.
type Sample struct {
	Class Class
	// Server received the request. It is nil if none was chosen.
	Server  *Server
	DueTime time.Time
	// Latency counts from DueTime, and so includes DispatchLag.
	DispatchLag, Latency time.Duration
	ByteCount            int64
	Err                  error
}

// SetObserver makes later runs call observe for each request, one call at a time.
func (g *Generator) SetObserver(observe func(Sample)) { g.observe = observe }

// SetMode changes the kinds of request in later runs.
func (g *Generator) SetMode(mode Mode) {
	g.config.Mode = mode
	g.workload.mode.Store(&mode)
}

// gatewayTracker remembers the gateway that a Target picked for one request.
type gatewayTracker struct {
	*router
	gateway *Server
}

func (t *gatewayTracker) PickGateway() (_ *Server, err error) {
	t.gateway, err = t.router.PickGateway()
	return t.gateway, err
}
