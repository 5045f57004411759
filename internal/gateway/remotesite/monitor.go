// Package remotesite tells a gateway whether the other site answers, and keeps a small set of peers there.
package remotesite

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	peerCount     = 4
	probeInterval = 200 * time.Millisecond
	// silentTickLimit is the number of probe intervals without a round trip after which the link is down.
	// Counting ticks rather than time keeps a pause of this process from looking like an outage.
	silentTickLimit = 5
	// A reply's latency beyond toleratedLatencyTicks counts as silence, so the link is down at most 1.8 s after
	// the last answered request was sent.
	toleratedLatencyTicks = 2
	probeTimeout          = 2 * time.Second
	// demandTicks is how long probing continues after the last use. An idle gateway sends no probes.
	demandTicks = int32(40 * time.Second / probeInterval)
	// The peers are sampled again after resampleInterval, or after retryInterval if one of them failed.
	resampleInterval = 5 * time.Minute
	retryInterval    = 2 * time.Second
)

// ErrLinkDown refuses an upload or delete that could be durable in one site only.
var ErrLinkDown = &rpc.Error{Code: rpc.CodeLinkDown, Message: "the other site is unreachable"}

// Monitor probes the other site while uploads or deletes are in progress, and while the link is down.
type Monitor struct {
	directory *rpc.DirectoryClient
	logger    *slog.Logger

	remainingTicks atomic.Int32
	silentTicks    atomic.Int32
	// down is closed while the link is down, and replaced when it recovers. mutex serializes both.
	down     atomic.Pointer[chan struct{}]
	demanded wakeup.Signal
	resample wakeup.Signal

	mutex sync.Mutex
	// peers has those that answered last in front. The slice is never modified in place.
	peers     []cluster.Node
	isProbing map[string]bool
}

// NewMonitor returns a monitor of the site that peerDirectory serves. The link counts as up until probes fail.
func NewMonitor(peerDirectory *rpc.DirectoryClient, logger *slog.Logger) *Monitor {
	monitor := &Monitor{
		directory: peerDirectory, logger: logger, isProbing: map[string]bool{},
		demanded: wakeup.NewSignal(), resample: wakeup.NewSignal(),
	}
	monitor.down.Store(new(make(chan struct{})))
	return monitor
}

// WatchLink starts or prolongs probing, and returns a channel that is closed if or when the link is down.
func (m *Monitor) WatchLink() <-chan struct{} {
	if m.remainingTicks.Load() != demandTicks {
		m.remainingTicks.Store(demandTicks)
		m.demanded.Notify()
	}
	return *m.down.Load()
}

// CheckLink starts or prolongs probing, and returns ErrLinkDown if the link is down.
func (m *Monitor) CheckLink() error {
	m.WatchLink()
	if m.IsLinkDown() {
		return ErrLinkDown
	}
	return nil
}

// IsLinkDown returns the current verdict without starting probes.
func (m *Monitor) IsLinkDown() bool {
	select {
	case <-*m.down.Load():
		return true
	default:
		return false
	}
}

// RecordRoundTrip notes a reply from the other site, which saves a probe. A slow reply counts for less: if only
// this site's direction is cut, it may answer a request from before the cut.
func (m *Monitor) RecordRoundTrip(latency time.Duration) {
	if ticks := int32(max(latency/probeInterval-toleratedLatencyTicks, 0)); ticks < m.silentTicks.Load() {
		m.silentTicks.Store(ticks)
	}
	if m.IsLinkDown() {
		m.updateVerdict()
	}
}

func (m *Monitor) updateVerdict() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch isSilent := m.silentTicks.Load() > silentTickLimit; {
	case isSilent == m.IsLinkDown():
	case isSilent:
		close(*m.down.Load())
		m.logger.Warn("link is down; refusing uploads and deletes")
	default:
		m.down.Store(new(make(chan struct{})))
		m.logger.Info("link is up")
	}
}

// ListPeers returns nodes of the other site, the most recently responsive first. The result is read-only.
func (m *Monitor) ListPeers() []cluster.Node {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers
}

// ReportPeerFailure moves a peer to the end of the list and asks for a new sample.
func (m *Monitor) ReportPeerFailure(name string) {
	m.movePeer(name, false)
	m.resample.Notify()
}

func (m *Monitor) movePeer(name string, toFront bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := slices.IndexFunc(m.peers, func(peer cluster.Node) bool { return peer.Name == name })
	if index < 0 {
		return
	}
	moved, before, after := m.peers[index:index+1], m.peers[:index], m.peers[index+1:]
	if toFront {
		m.peers = slices.Concat(moved, before, after)
	} else {
		m.peers = slices.Concat(before, after, moved)
	}
}

// Run samples and probes peers until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { m.runSampler(ctx) })
	for ctx.Err() == nil {
		if m.remainingTicks.Load() <= 0 && !m.IsLinkDown() {
			m.silentTicks.Store(0)
			m.demanded.WaitIndefinitely(ctx)
			continue
		}
		m.remainingTicks.Add(-1)
		silentTicks := m.silentTicks.Add(1)
		m.updateVerdict()
		// One peer is enough while it answers.
		peers := m.ListPeers()
		if silentTicks == 1 {
			peers = peers[:min(1, len(peers))]
		}
		for _, peer := range peers {
			if m.setProbing(peer.Name, true) {
				running.Go(func() { m.probePeer(ctx, peer) })
			}
		}
		wakeup.Sleep(ctx, probeInterval)
	}
}

// setProbing reports whether it changed the peer's state.
func (m *Monitor) setProbing(name string, isProbing bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changed := m.isProbing[name] != isProbing
	if isProbing {
		m.isProbing[name] = true
	} else {
		delete(m.isProbing, name)
	}
	return changed
}

func (m *Monitor) probePeer(ctx context.Context, peer cluster.Node) {
	defer m.setProbing(peer.Name, false)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sent := time.Now()
	if _, err := rpc.Ping.Call(ctx, m.directory.Client, peer.Endpoint, rpc.Empty{}); err != nil {
		m.ReportPeerFailure(peer.Name)
		return
	}
	m.RecordRoundTrip(time.Since(sent))
	m.movePeer(peer.Name, true)
}

func (m *Monitor) runSampler(ctx context.Context) {
	for ctx.Err() == nil {
		callCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		sample, err := rpc.SampleNodes.CallDirectory(callCtx, m.directory, rpc.SampleNodesRequest{Count: peerCount})
		cancel()
		if err != nil || len(sample.Nodes) == 0 {
			wakeup.Sleep(ctx, probeInterval)
			continue
		}
		m.mutex.Lock()
		m.peers = sample.Nodes
		m.mutex.Unlock()
		wakeup.Sleep(ctx, retryInterval)
		interval := resampleInterval
		if len(sample.Nodes) < peerCount {
			interval /= 30 // more nodes may be starting
		}
		m.resample.Wait(ctx, interval)
	}
}
