package directory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Raft replaces only a leader that the other members cannot reach. One that is cut off from the other site, or from its
// nodes, would block all writes indefinitely, so it transfers leadership to a member that reaches them.

const (
	// reachTimeout covers a handshake over the link.
	reachTimeout = 500 * time.Millisecond
	// probedNodeCount is the size of the sample of nodes that a probe calls.
	probedNodeCount = 4
)

// probeReach serves protocol.ProbeReach.
func (d *Directory) probeReach(ctx context.Context, request protocol.ProbeReachRequest) (protocol.Reach, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var reachesPeer, reachesNodes atomic.Bool
	for _, member := range d.options.PeerDirectory.ListMembers() {
		calls.Go(func() {
			if _, err := rpc.Call(ctx, d.options.Client, member, protocol.GetMemberStatus, protocol.Empty{}); err == nil {
				reachesPeer.Store(true)
			}
		})
	}
	for _, node := range request.Nodes[:min(len(request.Nodes), probedNodeCount)] {
		calls.Go(func() {
			if _, err := rpc.Call(ctx, d.options.Client, node, protocol.Ping, protocol.Empty{}); err == nil {
				reachesNodes.Store(true)
			}
		})
	}
	calls.Wait()
	return protocol.Reach{Peer: reachesPeer.Load(), Nodes: reachesNodes.Load()}, nil
}

// watchReach transfers leadership to a member that has reached more than this one twice in a row.
func (l *leader) watchReach() {
	var previous []string
	for l.term.Err() == nil {
		hearsNodes := time.Since(*l.heartbeatAt.Load()) < maxSilence
		var better []string
		if !hearsNodes || !l.sender.GetStatus().IsUp() {
			better = l.listBetterMembers()
		}
		if index := slices.IndexFunc(better, func(name string) bool { return slices.Contains(previous, name) }); index >= 0 {
			l.options.Logger.Warn("this member is cut off from the other site or from its nodes; transferring leadership", "successor", better[index])
			l.state.Group.TransferLeadership(l.term, better[index])
			better = nil
		}
		if previous = better; len(better) == 0 {
			wakeup.Sleep(l.term, reachTimeout/2)
		}
	}
}

// listBetterMembers returns the voters that reach all that this member reaches, and more.
func (l *leader) listBetterMembers() (names []string) {
	ctx, cancel := context.WithTimeout(l.term, 2*reachTimeout)
	defer cancel()
	var request protocol.ProbeReachRequest
	sample, _ := l.sampleNodes(ctx, protocol.SampleNodesRequest{Count: probedNodeCount})
	for _, node := range sample.Nodes {
		request.Nodes = append(request.Nodes, node.Endpoint)
	}
	var own protocol.Reach
	var probe sync.WaitGroup
	probe.Go(func() { own, _ = l.probeReach(ctx, request) })
	others := callVoters(ctx, l, protocol.ProbeReach, request)
	probe.Wait()
	for name, other := range others {
		if other != own && (other.Peer || !own.Peer) && (other.Nodes || !own.Nodes) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
