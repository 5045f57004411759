package directory

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

func (l *leader) newUnknownNameError(kind, name string) error {
	return rpc.Errorf(rpc.CodeInvalid, "site %s has no %s named %q", l.options.Endpoint.Site, kind, name)
}

func (l *leader) drainNode(ctx context.Context, request rpc.DrainNodeRequest) (rpc.Empty, error) {
	l.drainMutex.Lock()
	defer l.drainMutex.Unlock()
	if disks := l.ListNodeDisks(request.Name); request.Draining && !request.Force && len(disks) > 0 {
		if count := l.CountMachinesWithout(disks); count < cluster.ReplicasPerSite {
			return rpc.Empty{}, rpc.Errorf(rpc.CodeConflict, "draining node %q would leave site %s with %d of the %d machines that uploads and repairs need; --force drains it anyway",
				request.Name, l.options.Endpoint.Site, count, cluster.ReplicasPerSite)
		}
	}
	_, err := l.state.Propose(ctx, state.SetDraining{Node: request.Name, Draining: request.Draining})
	return rpc.Empty{}, err
}

func (l *leader) removeNode(ctx context.Context, request rpc.RemoveNodeRequest) (rpc.Empty, error) {
	if disks := l.ListNodeDisks(request.Name); !request.Force && len(disks) > 0 {
		if err := l.checkDispensable(ctx, fmt.Sprintf("node %q", request.Name), disks); err != nil {
			return rpc.Empty{}, err
		}
	}
	_, err := l.state.Propose(ctx, state.RemoveNode{Node: request.Name, IsSilent: l.IsSilent(request.Name)})
	return rpc.Empty{}, err
}

func (l *leader) addMember(ctx context.Context, request rpc.AddDirectoryMemberRequest) (rpc.Empty, error) {
	return rpc.Empty{}, l.state.Group.AddMember(ctx, consensus.Member{Name: request.Name, Address: request.Address})
}

func (l *leader) removeMember(ctx context.Context, request rpc.NameRequest) (rpc.Empty, error) {
	return rpc.Empty{}, l.state.Group.RemoveMember(ctx, request.Name)
}

func (l *leader) checkRestart(ctx context.Context, request rpc.NameRequest) (response rpc.CheckRestartResponse, err error) {
	var node state.Node
	var isNode bool
	l.state.ReadTopology(func(topology *replicated.Topology) { node, isNode = topology.Nodes[request.Name] })
	members := l.state.Group.GetStatus().Members
	switch {
	case isNode && !node.Removed:
		response.Reasons, err = l.listNodeObstacles(ctx, node.Node)
	case slices.ContainsFunc(members, func(member consensus.MemberStatus) bool { return member.Name == request.Name }):
		response.Reasons = listMemberObstacles(members, request.Name)
	default:
		err = l.newUnknownNameError("node or directory member", request.Name)
	}
	response.Safe = len(response.Reasons) == 0
	return response, err
}

// listMemberObstacles requires a majority of the others. It keeps the group working, and is also what the
// restarted member has to hear from before it takes part again.
func listMemberObstacles(members []consensus.MemberStatus, name string) []string {
	voterCount, liveCount := 0, 0
	for _, member := range members {
		if member.Voter {
			voterCount++
		}
		if member.Voter && member.Live && member.Name != name {
			liveCount++
		}
	}
	if liveCount > voterCount/2 {
		return nil
	}
	return []string{fmt.Sprintf("%d other voting members are live, and a quorum is %d", liveCount, voterCount/2+1)}
}

func (l *leader) listNodeObstacles(ctx context.Context, node cluster.Node) (reasons []string, err error) {
	if len(node.Disks) == 0 {
		return nil, nil
	}
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.CheckUploadsWithout(node.Disks, audit); err != nil {
		reasons = append(reasons, err.Error())
	}
	err = audit.VisitDependentVolumes(ctx, node.Disks, func(remainder rpc.Shortfall) bool {
		if remainder.IsUnreadable() {
			reasons = append(reasons, fmt.Sprintf("volume %s would be unreadable in this site", remainder.Volume))
		}
		return len(reasons) < maxRestartReasons
	})
	return reasons, err
}
