package peerstats

import (
	"maps"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// statusTTL is how long an observation holds. It covers the time until the detector's status is in the route feed.
const statusTTL = 2 * time.Second

// Status is the outcome of the latest call to a peer.
type Status uint8

// The statuses, best first.
const (
	// Responsive is also the status of a peer that had no recent call.
	Responsive Status = iota
	// Slow means that the call lost to a hedge that was sent later.
	Slow
	// Failed means that the call failed or stalled.
	Failed
)

type observation struct {
	node   string
	status Status
	expiry time.Time
}

// RecordStatus notes the outcome of a call to node, for this process's later calls and for the detector.
func (r *Recorder) RecordStatus(node *cluster.Node, status Status) {
	if node.Name != "" {
		r.recordCall(node.Endpoint.Site, node.Name, status != Responsive)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if status == Responsive || r.DisableHistory {
		delete(r.observations, node.Endpoint)
		return
	}
	if r.observations == nil {
		r.observations = map[cluster.Endpoint]observation{}
	}
	r.observations[node.Endpoint] = observation{node.Name, status, time.Now().Add(statusTTL)}
}

// GetStatus returns the status of the peer at endpoint.
func (r *Recorder) GetStatus(endpoint cluster.Endpoint) Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if observed, exists := r.observations[endpoint]; exists && time.Now().Before(observed.expiry) {
		return observed.status
	}
	return Responsive
}

// ListImpaired returns the names of a site's nodes that are Slow or Failed.
func (r *Recorder) ListImpaired(site cluster.Site) (nodes []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.observations, func(_ cluster.Endpoint, observed observation) bool { return !now.Before(observed.expiry) })
	for endpoint, observed := range r.observations {
		if endpoint.Site == site && observed.node != "" {
			nodes = append(nodes, observed.node)
		}
	}
	return nodes
}
