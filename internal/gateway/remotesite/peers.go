package remotesite

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// peerCount nodes of a sample are in use. As many again are in reserve, so that replacing them needs no directory.
	peerCount = 4
	// A sample after a start or a failure may name only the first nodes of a site that is starting, and every gateway
	// would then use the same few. So the interval between samples doubles from peerTimeout to maxResampleInterval.
	// The peers are replaced after that time, or once there are half as many nodes again to choose from.
	maxResampleInterval = 5 * time.Minute
)

// ListPeers returns a few nodes of the other site, with the failed ones at the end. The result is read-only.
func (m *Monitor) ListPeers() []cluster.Node {
	sample := *m.peers.Load()
	return sample[:min(len(sample), peerCount)]
}

// ListPeerGateways returns those of ListPeers that have the gateway role.
func (m *Monitor) ListPeerGateways() (endpoints []cluster.Endpoint) {
	for _, peer := range m.ListPeers() {
		if peer.URL != "" {
			endpoints = append(endpoints, peer.Endpoint)
		}
	}
	return endpoints
}

// ReportPeerFailure asks for a new sample, and moves a peer behind the reserve unless the list changes concurrently.
func (m *Monitor) ReportPeerFailure(name string) {
	current := m.peers.Load()
	peers := *current
	if index := slices.IndexFunc(peers, func(peer cluster.Node) bool { return peer.Name == name }); index >= 0 {
		m.peers.CompareAndSwap(current, new(slices.Concat(peers[:index], peers[index+1:], peers[index:index+1])))
		m.failures.Store(name, m.getTimestamp())
		m.resample.Notify()
	}
}

func (m *Monitor) runSampler(ctx context.Context) {
	// The peers in use were chosen from nodeCount nodes.
	nodeCount, isDue := math.MaxInt32, false
	for interval := peerTimeout; ctx.Err() == nil; {
		sentAt := m.getTimestamp()
		callCtx, cancel := context.WithTimeout(ctx, peerTimeout/2)
		sample, err := rpc.CallDirectory(callCtx, m.directory, protocol.SampleNodes, protocol.SampleNodesRequest{Count: 2 * peerCount})
		if cancel(); err == nil {
			m.directoryAnsweredAt.Store(int64(sentAt))
		}
		if len(sample.Nodes) == 0 {
			wakeup.Sleep(ctx, pollInterval)
			continue
		}
		if isDue || 2*sample.PreferredCount >= 3*nodeCount {
			nodeCount = sample.PreferredCount
		} else {
			sample.Nodes, nodeCount = m.prependWorkingPeers(sample.Nodes), min(nodeCount, sample.PreferredCount)
		}
		m.peers.Store(new(m.moveFailedPeersLast(sample.Nodes)))
		m.peersChanged.Notify()
		m.sampled.Notify()
		wakeup.Sleep(ctx, silenceTimeout)
		if len(m.ListPeerGateways()) == 0 { // reads from that site need one
			interval = peerTimeout
		}
		select {
		case <-ctx.Done():
		case <-m.resample:
			interval, isDue = peerTimeout, false
		case <-time.After(interval):
			interval, isDue = min(2*interval, maxResampleInterval), interval == maxResampleInterval
		}
	}
}

// prependWorkingPeers keeps the gateways in use that have not failed, since each new peer costs both sites handshakes, which
// delay the probes further. During an outage one of them gives way, because a paused peer fails only after peerTimeout.
func (m *Monitor) prependWorkingPeers(sample []cluster.Node) (merged []cluster.Node) {
	for _, peer := range m.ListPeers() {
		if index := slices.IndexFunc(sample, func(node cluster.Node) bool { return node.Name == peer.Name }); index >= 0 {
			peer = sample[index] // its address may have changed
		}
		if peer.URL != "" && !m.hasFailedRecently(peer.Name) {
			merged = append(merged, peer)
		}
	}
	if len(merged) == peerCount && m.hasOutage() {
		merged = merged[1:]
	}
	for _, node := range sample {
		if len(merged) < 2*peerCount && !slices.ContainsFunc(merged, func(peer cluster.Node) bool { return peer.Name == node.Name }) {
			merged = append(merged, node)
		}
	}
	return merged
}

func (m *Monitor) hasFailedRecently(name string) bool {
	failedAt, exists := m.failures.Load(name)
	return exists && m.getTimestamp()-failedAt.(time.Duration) < 2*peerTimeout
}

// moveFailedPeersLast is needed because the directory takes seconds to notice a dead node.
func (m *Monitor) moveFailedPeersLast(sample []cluster.Node) (ordered []cluster.Node) {
	var failed []cluster.Node
	for _, node := range sample {
		if m.hasFailedRecently(node.Name) {
			failed = append(failed, node)
		} else {
			m.failures.Delete(node.Name)
			ordered = append(ordered, node)
		}
	}
	return append(ordered, failed...)
}

// runProbers keeps a prober for each peer until ctx ends.
func (m *Monitor) runProbers(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for ; ctx.Err() == nil; m.peersChanged.WaitIndefinitely(ctx) {
		m.startProbers(ctx, &connections)
		m.stopUnlistedProbers()
	}
}

// startProbers starts, in connections, a prober for each peer that has none.
func (m *Monitor) startProbers(ctx context.Context, connections *sync.WaitGroup) {
	probers := slices.Clone(*m.probers.Load())
	for _, peer := range m.ListPeers() {
		if !slices.ContainsFunc(probers, func(p *prober) bool { return p.isForPeer(peer) }) {
			proberCtx, stop := context.WithCancel(ctx)
			added := &prober{monitor: m, peer: peer, stop: stop, needsConnection: wakeup.NewSignal()}
			probers = append(probers, added)
			connections.Go(func() { added.maintainConnection(proberCtx) })
		}
	}
	m.probers.Store(&probers)
}

func (p *prober) isForPeer(peer cluster.Node) bool {
	return p.peer.Name == peer.Name && p.peer.Endpoint == peer.Endpoint
}

// stopUnlistedProbers keeps one connected prober for each peer that has no connection yet.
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
