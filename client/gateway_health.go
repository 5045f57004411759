package client

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"sync"
	"time"
)

const (
	minAvoidance = time.Second
	// minAvoidanceForLoad follows a slow read or a refusal for load. Reads that avoid a holder are forwarded, and so add load.
	minAvoidanceForLoad = 30 * time.Millisecond
	maxAvoidance        = 16 * time.Second
	probeTimeout        = time.Second
)

// healthState ranks gateways, the best first.
type healthState int

const (
	stateHealthy healthState = iota
	stateRefusing
	stateUnresponsive
	// stateUsed is that of a gateway which the call has already tried.
	stateUsed
)

// healthKey separates reads from writes, because a gateway that refuses writes may still serve reads.
type healthKey struct {
	url         string
	site        int
	isForWrites bool
}

// failure is kept from a failed request until a successful one. A successful probe only changes its state.
type failure struct {
	state     healthState
	probeAt   time.Time
	avoidance time.Duration
}

// gatewayHealth avoids a gateway or holder from a failure until it has passed a probe.
type gatewayHealth struct {
	// sendProbe requests the gateway's readiness.
	sendProbe func(context.Context, healthKey) error

	mutex    sync.RWMutex
	failures map[healthKey]failure
	probes   map[healthKey]*probe
}

// probe is shared by all callers that need one while it runs. state and duration are valid once done is closed.
type probe struct {
	done      chan struct{}
	startedAt time.Time
	duration  time.Duration
	state     healthState
}

func newGatewayHealth(sendProbe func(context.Context, healthKey) error) *gatewayHealth {
	return &gatewayHealth{sendProbe: sendProbe, failures: map[healthKey]failure{}, probes: map[healthKey]*probe{}}
}

// getState also reports whether the gateway's avoidance has ended, and no probe has started.
func (h *gatewayHealth) getState(key healthKey) (_ healthState, needsProbe bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	found := h.failures[key]
	return found.state, found.state != stateHealthy && h.probes[key] == nil && time.Until(found.probeAt) <= 0
}

func (h *gatewayHealth) recordError(key healthKey, err error) {
	if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == codeOverloaded && !key.isForWrites {
		h.recordFailure(key, stateRefusing, minAvoidanceForLoad)
	} else {
		h.recordFailure(key, classifyFailure(err), minAvoidance)
	}
}

// recordFailure avoids a gateway for at least minDuration, a time that doubles with each failure after the previous time has passed.
// An unresponsive gateway also gets no calls of the other kind, but is probed for those at once.
func (h *gatewayHealth) recordFailure(key healthKey, state healthState, minDuration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	found := h.failures[key]
	if found.state = state; time.Until(found.probeAt) <= 0 {
		found.avoidance = min(max(2*found.avoidance, minDuration), maxAvoidance)
		found.probeAt = time.Now().Add(found.avoidance)
	}
	if h.failures[key] = found; state == stateUnresponsive {
		key.isForWrites = !key.isForWrites
		found = h.failures[key]
		found.state = state
		h.failures[key] = found
	}
}

func (h *gatewayHealth) recordSuccess(key healthKey) {
	h.mutex.RLock()
	_, hasFailed := h.failures[key]
	if h.mutex.RUnlock(); hasFailed {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.failures, key)
	}
}

// removeFailures follows an outage, whose failures say nothing about single gateways. The first few to pass a probe would
// otherwise get all calls, for up to maxAvoidance.
func (h *gatewayHealth) removeFailures(isOutdated func(healthKey) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.failures, func(key healthKey, _ failure) bool { return isOutdated(key) })
}

// startProbe returns the running probe of the gateway, or a new one.
func (h *gatewayHealth) startProbe(key healthKey) *probe {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.probes[key] == nil {
		h.probes[key] = &probe{done: make(chan struct{}), startedAt: time.Now()}
		go h.runProbe(key, h.probes[key])
	}
	return h.probes[key]
}

func (h *gatewayHealth) runProbe(key healthKey, running *probe) {
	defer close(running.done)
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	// A balancer may hide the path.
	if err := h.sendProbe(ctx, key); err != nil && isRetryable(err) && !errors.Is(err, errForeignNotFound) {
		running.state = classifyFailure(err)
		h.recordError(key, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.probes, key)
	running.duration = time.Since(running.startedAt)
	if found, hasFailed := h.failures[key]; hasFailed && running.state == stateHealthy && time.Until(found.probeAt) <= 0 {
		found.state = stateHealthy
		h.failures[key] = found
	}
}

// waitForResponse reports whether the gateway responds, with any status, within timeout.
func (p *probe) waitForResponse(timeout time.Duration) bool {
	select {
	case <-p.done:
	case <-time.After(timeout):
	}
	select { // both may have been ready
	case <-p.done:
		return p.state != stateUnresponsive
	default:
		return false
	}
}

func classifyFailure(err error) healthState {
	if _, isStatus := errors.AsType[*StatusError](err); isStatus {
		return stateRefusing
	}
	return stateUnresponsive
}

func (c *Client) sendProbe(ctx context.Context, key healthKey) error {
	readiness := request{method: http.MethodGet, path: "/readyz", isAnonymous: true}
	if key.isForWrites {
		readiness.path = "/readyz/uploads"
	}
	response, err := c.sendRequest(ctx, gateway{url: key.url}, readiness)
	if err == nil {
		discardBody(response)
	}
	return err
}
