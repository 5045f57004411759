package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxPingedNodes bounds the connections that one status opens to a site.
const maxPingedNodes = 8

// hasEnoughRunningMachines reports whether a sample of nodes has enough machines for an upload that answer a ping. It omits
// the nodes that are down despite their heartbeats.
func hasEnoughRunningMachines(ctx context.Context, client *rpc.Client, nodes []protocol.NodeStatus) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sample := slices.DeleteFunc(slices.Clone(nodes), func(node protocol.NodeStatus) bool {
		return node.Health == cluster.Down && node.HeartbeatAge < maxReportAge
	})
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	sample = sample[:min(len(sample), maxPingedNodes)]
	type outcome struct {
		machine string
		err     error
	}
	outcomes := make(chan outcome, len(sample))
	for _, node := range sample {
		go func() {
			_, err := rpc.Call(ctx, client, node.Node.Endpoint, protocol.Ping, protocol.Empty{})
			outcomes <- outcome{node.Node.Machine, err}
		}()
	}
	machines := map[string]bool{}
	for range sample {
		if result := <-outcomes; result.err == nil {
			machines[result.machine] = true
		}
		if len(machines) >= cluster.ReplicasPerSite {
			return true
		}
	}
	return false
}
