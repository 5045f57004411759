package directory

import (
	"context"
	"fmt"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func (l *leader) newUnknownNameError(kind, name string) error {
	return errcode.Errorf(errcode.Invalid, "site %s has no %s named %q", l.options.Endpoint.Site, kind, name)
}

func (l *leader) drainNode(ctx context.Context, request protocol.DrainNodeRequest) (protocol.Empty, error) {
	l.drainMutex.Lock()
	defer l.drainMutex.Unlock()
	defer l.UpdateDrains()
	nodes, err := l.SelectNodes(request.Name, request.Rack)
	servers := l.ranges.SelectServers(request.Name, request.Rack)
	if err != nil && len(servers) > 0 {
		return protocol.Empty{}, l.ranges.SetDraining(servers, request.Draining)
	}
	if err == nil && request.Draining && !request.Force {
		err = l.CheckDrain(ctx, l.ListNodeDisks(nodes...))
	}
	for ; err == nil && len(nodes) > 0; nodes = nodes[1:] {
		_, err = l.state.Propose(ctx, state.SetDraining{Node: nodes[0], Draining: request.Draining, IsForced: request.Force, BaseRevision: request.BaseRevision})
	}
	if err == nil {
		err = l.ranges.SetDraining(servers, request.Draining)
	}
	return protocol.Empty{}, err
}

func (l *leader) getMaintenanceRevision(context.Context, protocol.Empty) (uint64, error) {
	return l.state.GetMeta().MaintenanceRevision, nil
}

func (l *leader) removeNode(ctx context.Context, request protocol.RemoveNodeRequest) (protocol.Empty, error) {
	if _, err := l.SelectNodes(request.Name, ""); err != nil && len(l.ranges.SelectServers(request.Name, "")) > 0 {
		return protocol.Empty{}, l.ranges.RemoveServer(request.Name)
	}
	if !request.Force {
		if err := l.checkRedundancyWithoutSkippedStore(ctx, request.Name); err != nil {
			return protocol.Empty{}, err
		}
	}
	if disks := l.ListNodeDisks(request.Name); !request.Force && len(disks) > 0 {
		if err := l.checkRedundancyWithout(ctx, fmt.Sprintf("node %q", request.Name), disks); err != nil {
			return protocol.Empty{}, err
		}
	}
	_, err := l.state.Propose(ctx, state.RemoveNode{Node: request.Name, IsSilent: l.IsSilent(request.Name)})
	if errcode.GetCode(err) == errcode.Invalid && l.isGatewayUnreplayed(request.Name) { // the node is not registered
		_, err = l.state.Propose(ctx, state.SettleSkippedStores{Names: []string{metadata.SkippedGatewayPrefix + request.Name}})
	}
	if err == nil {
		err = l.logGatewayRemoval(ctx, request.Name)
	}
	if err == nil && len(l.ranges.SelectServers(request.Name, "")) > 0 {
		_ = l.ranges.RemoveServer(request.Name) // one that still runs stays
	}
	return protocol.Empty{}, err
}

func (l *leader) addMember(ctx context.Context, request protocol.AddDirectoryMemberRequest) (protocol.Empty, error) {
	return protocol.Empty{}, l.state.Group.AddMember(ctx, consensus.Member{Name: request.Name, Address: request.Address})
}

func (l *leader) removeMember(ctx context.Context, request protocol.NameRequest) (protocol.Empty, error) {
	if err := l.checkTableQuorumWithout(ctx, request.Name); err != nil {
		return protocol.Empty{}, err
	}
	return protocol.Empty{}, l.state.Group.RemoveMember(ctx, request.Name)
}
