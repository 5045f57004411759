package remotesite

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	peerCount     = 4
	sampleTimeout = 2 * time.Second
	// A sample after a start or a failure may name only the first nodes of a site that is starting, and every gateway
	// would then probe the same few. So the interval between samples begins short, and grows by resampleGrowth.
	minResampleInterval = 4 * time.Second
	maxResampleInterval = 5 * time.Minute
	resampleGrowth      = 4
)

// ListPeers returns nodes of the other site, those that have failed last. The result is read-only.
func (m *Monitor) ListPeers() []cluster.Node { return *m.peers.Load() }

// ReportPeerFailure asks for a new sample, and moves a peer to the end of the list unless that changes concurrently.
func (m *Monitor) ReportPeerFailure(name string) {
	current := m.peers.Load()
	peers := *current
	if index := slices.IndexFunc(peers, func(peer cluster.Node) bool { return peer.Name == name }); index >= 0 {
		m.peers.CompareAndSwap(current, new(slices.Concat(peers[:index], peers[index+1:], peers[index:index+1])))
		m.resample.Notify()
	}
}

func (m *Monitor) runSampler(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for interval := minResampleInterval; ctx.Err() == nil; {
		callCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		sample, err := rpc.SampleNodes.CallDirectory(callCtx, m.directory, rpc.SampleNodesRequest{Count: peerCount})
		cancel()
		if err != nil || len(sample.Nodes) == 0 {
			wakeup.Sleep(ctx, pollInterval)
			continue
		}
		m.setPeers(ctx, sample.Nodes, &connections)
		// The previous peers are probed until the new ones are connected.
		wakeup.Sleep(ctx, peerTimeout)
		m.stopUnlistedProbers()
		select {
		case <-ctx.Done():
		case <-m.resample:
			interval = minResampleInterval
		case <-time.After(interval):
			interval = min(interval*resampleGrowth, maxResampleInterval)
		}
	}
}

// setPeers starts, in connections, a prober for each of peers that has none.
func (m *Monitor) setPeers(ctx context.Context, peers []cluster.Node, connections *sync.WaitGroup) {
	probers := slices.Clone(*m.probers.Load())
	for _, peer := range peers {
		if !slices.ContainsFunc(probers, func(p *prober) bool { return p.isForPeer(peer) }) {
			proberCtx, stop := context.WithCancel(ctx)
			added := &prober{monitor: m, peer: peer, stop: stop, needsConnection: wakeup.NewSignal()}
			probers = append(probers, added)
			connections.Go(func() { added.maintainConnection(proberCtx) })
		}
	}
	m.probers.Store(&probers)
	m.peers.Store(&peers)
}

func (p *prober) isForPeer(peer cluster.Node) bool {
	return p.peer.Name == peer.Name && p.peer.Endpoint == peer.Endpoint
}

// stopUnlistedProbers spares one connected prober for each peer that has no connection yet.
func (m *Monitor) stopUnlistedProbers() {
	var kept []*prober
	missingCount := len(m.ListPeers())
	for _, p := range *m.probers.Load() {
		if slices.ContainsFunc(m.ListPeers(), p.isForPeer) {
			if kept = append(kept, p); p.isConnected() {
				missingCount--
			}
		}
	}
	for _, p := range *m.probers.Load() {
		switch {
		case slices.Contains(kept, p):
		case missingCount > 0 && p.isConnected():
			kept, missingCount = append(kept, p), missingCount-1
		default:
			p.stop()
		}
	}
	m.probers.Store(&kept)
}
