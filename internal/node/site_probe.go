package node

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// siteProbe finds out whether this node reaches any node of the other site. Unlike the gateway's link monitor it also runs in
// an idle or store-only node, and it only informs the detector.
type siteProbe struct {
	directory *rpc.DirectoryClient
	// self, if set, is never probed.
	self cluster.Endpoint
	// peer answered the previous probe, unless it is zero.
	peer     cluster.Endpoint
	isCutOff atomic.Bool
}

func (p *siteProbe) runProbes(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.StallTimeout) {
		p.isCutOff.Store(!p.reachPeer(ctx))
	}
}

func (p *siteProbe) reachPeer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, protocol.StallTimeout)
	defer cancel()
	if p.peer.Address == "" {
		sample, err := rpc.CallDirectory(ctx, p.directory, protocol.SampleNodes, protocol.SampleNodesRequest{Count: 2})
		sample.Nodes = slices.DeleteFunc(sample.Nodes, func(node cluster.Node) bool { return node.Endpoint == p.self })
		if err != nil || len(sample.Nodes) == 0 {
			return false
		}
		p.peer = sample.Nodes[0].Endpoint
	}
	_, err := rpc.Call(ctx, p.directory.Client, p.peer, protocol.Ping, protocol.Empty{})
	if err != nil {
		p.peer = cluster.Endpoint{}
	}
	return err == nil
}

func (p *siteProbe) fillHeartbeat(request *protocol.HeartbeatRequest) {
	request.IsCutOff = p.isCutOff.Load()
}
