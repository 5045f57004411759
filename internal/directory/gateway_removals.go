package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
)

// logGatewayRemoval follows the commit of a node's removal, also a repeated one. It tells a restore of any earlier backup that logs are missing.
func (l *leader) logGatewayRemoval(ctx context.Context, name string) error {
	var isGateway bool
	l.state.ReadTopology(func(topology *replicated.Topology) { isGateway = topology.Nodes[name].Node.URL != "" })
	if !isGateway {
		return nil
	}
	meta := l.state.GetMeta()
	removal := protocol.GatewayRemoval{Name: name, Incarnation: meta.Incarnation, Version: meta.Version}
	if err := callAnyGateway(ctx, l, l.listGateways(), protocol.LogGatewayRemoval, removal); err != nil {
		return errcode.Errorf(errcode.Unavailable, "node %q is removed, but no gateway has logged that for a restore, so take a backup, "+
			"or repeat the command with --only-site: %v", name, err)
	}
	return nil
}
