package node

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// isolationFailureCount is the number of consecutive failed probes, each of one node, that shows isolation.
const isolationFailureCount = 5

// runIsolationProbes pings the site of a node without a gateway. A gateway has probes of its own.
func (n *node) runIsolationProbes(ctx context.Context) {
	probe := siteProbe{directory: n.directory, self: n.endpoint}
	for ; n.gateway == nil && ctx.Err() == nil; wakeup.Sleep(ctx, protocol.StallTimeout) {
		if probe.reachPeer(ctx) {
			n.failedProbeCount.Store(0)
		} else {
			n.failedProbeCount.Add(1)
		}
	}
	<-ctx.Done()
}

func (n *node) reportIsolation(request *protocol.HeartbeatRequest) {
	request.IsIsolated = n.failedProbeCount.Load() >= isolationFailureCount || n.gateway != nil && n.gateway.IsIsolated()
}
