package peerstats

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// slowMargin is how much longer than a call to another store a slow ping takes.
	slowMargin   = 100 * time.Millisecond
	pingInterval = 100 * time.Millisecond
	// probeTimeout is well above what the detector needs for a verdict.
	probeTimeout = 10 * time.Second
	// More slow stores than maxProbes point to this node's own network.
	maxProbes = 3
)

// ProbeStore follows up on a call that has lost to one which took winnerLatency. It pings the store in the background
// for as long as the pings are slow, and records each as a slow call. Requests avoid a slow store at once, so they
// alone would never give the detector enough evidence against one whose only fault is its network.
func (r *Recorder) ProbeStore(node string, endpoint cluster.Endpoint, winnerLatency time.Duration) {
	key := peerKey{endpoint.Site, node}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Ping == nil || r.isProbing[key] || len(r.isProbing) == maxProbes {
		return
	}
	if r.isProbing == nil {
		r.isProbing = map[peerKey]bool{}
	}
	r.isProbing[key] = true
	go func() {
		r.pingWhileSlow(node, endpoint, winnerLatency+slowMargin)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.isProbing, key)
	}()
}

// pingWhileSlow records no fast ping, which proves nothing about the store's disks. It leaves a store that does not
// answer at all to the heartbeats.
func (r *Recorder) pingWhileSlow(node string, endpoint cluster.Endpoint, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	for {
		start := time.Now()
		if r.Ping(ctx, endpoint) != nil || time.Since(start) <= limit {
			return
		}
		r.RecordCall(endpoint.Site, node, true)
		time.Sleep(pingInterval)
	}
}
