package directory

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func (l *leader) checkRestart(ctx context.Context, request protocol.CheckRestartRequest) (response protocol.CheckRestartResponse, err error) {
	if request.Reservation < 0 || request.Reservation > protocol.MaxReservation {
		return response, errcode.Errorf(errcode.Invalid, "reservation is %s, expected 0 to %s", request.Reservation, protocol.MaxReservation)
	}
	members := l.state.Group.GetStatus().Members
	nodes, err := l.SelectNodes(request.Name, request.Rack)
	switch {
	case err == nil:
		response.Reasons, err = l.reserveNodes(ctx, nodes, request.Reservation)
	case request.Rack != "":
	case !slices.ContainsFunc(members, func(member consensus.MemberStatus) bool { return member.Name == request.Name }):
		err = l.newUnknownNameError("node or directory member", request.Name)
	case request.Reservation > 0:
		err = errcode.Errorf(errcode.Invalid, "%q is a directory member, and only nodes can be reserved", request.Name)
	default:
		response.Reasons, err = listMemberObstacles(members, request.Name), nil
	}
	response.Safe = len(response.Reasons) == 0 && err == nil
	return response, err
}

// reserveNodes returns the obstacles to stopping the nodes. If there is none, it reserves them for a nonzero duration.
func (l *leader) reserveNodes(ctx context.Context, nodes []string, duration time.Duration) ([]string, error) {
	if duration == 0 {
		return l.listNodeObstacles(ctx, nodes)
	}
	l.reservationMutex.Lock()
	defer l.reservationMutex.Unlock()
	reasons, err := l.listNodeObstacles(ctx, nodes)
	if err == nil && len(reasons) == 0 {
		_, err = l.state.Propose(ctx, state.SetReservation{Nodes: nodes, UntilUnix: l.options.Clock.GetWallTime().Add(duration).Unix() + 1})
	}
	return reasons, err
}

func (l *leader) listNodeObstacles(ctx context.Context, nodes []string) (reasons []string, err error) {
	// A reservation ends when its node has restarted, so one that ends after this point needs an audit that begins later.
	disks, reservedDisks := l.ListNodeDisks(nodes...), l.ListReservedDisks()
	if len(disks) == 0 {
		return nil, nil
	}
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	// A disk that is already missing is no obstacle.
	disks = l.OmitDetachedDisks(append(disks, reservedDisks...))
	if err := l.CheckUploadsWithout(disks, audit); err != nil {
		reasons = append(reasons, err.Error())
	}
	err = audit.VisitDependentVolumes(ctx, disks, func(remainder protocol.UnderReplicatedVolume) bool {
		if remainder.IsUnreadable() {
			reasons = append(reasons, fmt.Sprintf("volume %s would be unreadable in this site", remainder.Volume))
		}
		return len(reasons) < maxRestartReasons
	})
	if len(reasons) > 0 && len(reservedDisks) > 0 {
		reasons = append(reasons, "nodes that are reserved for a restart count as stopped")
	}
	return reasons, err
}

func (l *leader) releaseRestart(ctx context.Context, request protocol.CheckRestartRequest) (protocol.Empty, error) {
	nodes, err := l.SelectNodes(request.Name, request.Rack)
	if err == nil {
		_, err = l.state.Propose(ctx, state.SetReservation{Nodes: nodes})
	}
	return protocol.Empty{}, err
}

// listMemberObstacles requires a majority of the others. It keeps the group working, and is also what the
// restarted member needs responses from before it votes again.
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
