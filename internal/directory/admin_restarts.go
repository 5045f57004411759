package directory

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	restartProbeTimeout = 2 * time.Second
	probedGatewayCount  = 16
)

func (l *leader) checkRestart(ctx context.Context, request protocol.CheckRestartRequest) (response protocol.CheckRestartResponse, err error) {
	if request.Reservation < 0 || request.Reservation > protocol.MaxReservation {
		return response, errcode.Errorf(errcode.Invalid, "reservation is %s, expected 0 to %s", request.Reservation, protocol.MaxReservation)
	}
	nodes, err := l.SelectNodes(request.Name, request.Rack)
	servers := l.ranges.SelectServers(request.Name, request.Rack)
	switch {
	case err == nil:
		if response.Reasons = l.ranges.ListRestartBlockers(slices.Concat(nodes, servers), nil); len(response.Reasons) == 0 {
			response.Reasons, err = l.reserveNodes(ctx, nodes, request.Reservation)
		}
		response.RequiresSequentialRestart = len(response.Reasons) > 0 && (l.registers.RequiresSequentialRestart(nodes) || l.includesTooManyVoters(nodes))
		if err == nil && len(response.Reasons) > 0 && len(nodes) > 1 && !response.RequiresSequentialRestart {
			response.RequiresSequentialRestart, err = l.includesTooManyShards(ctx, nodes)
		}
	case request.Rack != "" && len(servers) == 0:
	case len(servers) == 0 && !l.includesMember([]string{request.Name}):
		err = l.newUnknownNameError("node or directory member", request.Name)
	case request.Reservation > 0:
		err = errcode.Errorf(errcode.Invalid, "%q is a directory member or has only table servers, and only nodes can be reserved", cmp.Or(request.Name, request.Rack))
	default:
		response.Reasons, err = l.listMemberBlockers(ctx, append(servers, request.Name)), nil
	}
	response.Safe = len(response.Reasons) == 0 && err == nil
	return response, err
}

// reserveNodes returns the blockers to stopping the nodes. If there is none, it reserves them for a nonzero duration.
func (l *leader) reserveNodes(ctx context.Context, nodes []string, duration time.Duration) ([]string, error) {
	if duration == 0 {
		return l.listNodeBlockers(ctx, nodes)
	}
	l.drainMutex.Lock()
	defer l.drainMutex.Unlock()
	reasons, err := l.listNodeBlockers(ctx, nodes)
	if err != nil || len(reasons) > 0 {
		return reasons, err
	}
	if _, err := l.state.Propose(ctx, state.SetReservation{Nodes: nodes, UntilUnix: l.state.GetSiteTime().Add(duration).Unix() + 1}); err != nil {
		return nil, err
	}
	// A job may have started during the check. No later one has a target on a reserved node.
	if reasons, err = l.listJobBlockers(l.ListReservedDisks()); len(reasons) > 0 {
		_, err = l.state.Propose(ctx, state.SetReservation{Nodes: nodes})
	}
	return reasons, err
}

// listJobBlockers names the volumes that would be unreadable without disks once their running jobs have committed.
func (l *leader) listJobBlockers(disks []cluster.DiskID) (reasons []string, _ error) {
	for _, id := range l.ListJobVolumes(disks) {
		volume, err := l.state.GetVolume(id)
		if err != nil {
			return nil, err
		}
		if volume != nil && len(reasons) < maxRestartReasons && !isReadableAfterJob(volume, disks) {
			reasons = append(reasons, fmt.Sprintf("volume %s would be unreadable in this site after its running job", id))
		}
	}
	return reasons, nil
}

func isReadableAfterJob(volume *state.Volume, stoppedDisks []cluster.DiskID) bool {
	job, stripe, fragmentCount := cmp.Or(volume.Job, &state.Job{}), volume.FindStripe(), 0
	width := job.GetWidth()
	if stripe != nil && job.Kind != metadata.BuildStripe {
		width = stripe.GetWidth()
	}
	countShard := func(disk cluster.DiskID, isReplica bool) {
		switch {
		case slices.Contains(stoppedDisks, disk):
		case isReplica:
			fragmentCount += width
		default:
			fragmentCount++
		}
	}
	for _, target := range job.Targets {
		countShard(target.Disk, job.Kind == metadata.BuildReplicas)
	}
	for _, stored := range volume.Shards {
		if stored.IsInLayout(stripe) && !slices.Contains(job.Replaces, stored.ID) {
			countShard(stored.Disk, stored.Stripe == nil)
		}
	}
	return fragmentCount >= width
}

func (l *leader) listNodeBlockers(ctx context.Context, nodes []string) (reasons []string, err error) {
	// A reservation ends when its node has restarted, so one that ends after this point needs an audit that begins later.
	disks, reservedDisks := l.ListNodeDisks(nodes...), l.ListReservedDisks()
	if reasons = l.listMemberBlockers(ctx, nodes); len(reasons) > 0 {
		return reasons, nil
	}
	if !l.hasGatewayWithout(ctx, nodes) {
		reasons = append(reasons, fmt.Sprintf("site %s would have no healthy gateway that is not reserved", l.options.Endpoint.Site))
	}
	if err := l.registers.CheckRestart(ctx, nodes); err != nil {
		reasons = append(reasons, err.Error())
	}
	if len(disks) == 0 {
		return reasons, nil
	}
	// The audit covers a job that commits before it.
	jobReasons, err := l.listJobBlockers(slices.Concat(disks, reservedDisks))
	if reasons = append(reasons, jobReasons...); err != nil {
		return nil, err
	}
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	// A disk that is already missing is no blocker.
	disks = l.OmitDetachedDisks(append(disks, reservedDisks...))
	if err := l.CheckUploadsWithout(disks, audit); err != nil {
		reasons = append(reasons, err.Error())
	}
	var incompleteVolumes []cluster.VolumeID
	err = audit.VisitDependentVolumes(ctx, disks, func(remainder protocol.UnderReplicatedVolume) bool {
		if remainder.IsUnreadable() {
			reasons = append(reasons, fmt.Sprintf("volume %s would be unreadable in this site", remainder.Volume))
		} else if remainder.MissingCount > 0 {
			incompleteVolumes = append(incompleteVolumes, remainder.Volume)
		}
		return len(reasons) < maxRestartReasons
	})
	if err == nil && len(reasons) == 0 {
		reasons, err = l.listSoleReplicaBlockers(audit, incompleteVolumes, disks)
	}
	if len(reasons) > 0 && len(reservedDisks) > 0 {
		reasons = append(reasons, "nodes that are reserved for a restart count as stopped")
	}
	return reasons, err
}

// listSoleReplicaBlockers names those of the volumes that have a needle only on disks.
func (l *leader) listSoleReplicaBlockers(audit *fleet.Audit, ids []cluster.VolumeID, disks []cluster.DiskID) (reasons []string, err error) {
	err = l.state.View(func(view state.View) error {
		for _, id := range ids {
			volume, volumeErr := view.GetVolume(id)
			tombstones, err := view.GetTombstones(id, 0)
			if err := cmp.Or(volumeErr, err); err != nil {
				return err
			}
			if volume != nil && len(reasons) < maxRestartReasons && planner.HasSoleReplicaOn(volume, tombstones, disks, audit.IsConfirmed) {
				reasons = append(reasons, fmt.Sprintf("a copy of volume %s has needles that no other copy in this site has", id))
			}
		}
		return nil
	})
	return reasons, err
}

// hasGatewayWithout reports whether a gateway that is neither among nodes nor reserved answers that it is healthy, or
// none of nodes is a gateway.
func (l *leader) hasGatewayWithout(ctx context.Context, nodes []string) bool {
	others, includesGateway := l.ListOtherGateways(nodes)
	if !includesGateway {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
	defer cancel()
	var isFound atomic.Bool
	var calls sync.WaitGroup
	for _, gateway := range sampleElements(others, probedGatewayCount) {
		calls.Go(func() {
			condition, err := rpc.Call(ctx, l.options.Client, gateway, protocol.GetCondition, protocol.Empty{})
			if err == nil && condition.IsHealthy {
				isFound.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isFound.Load()
}

func (l *leader) releaseRestart(ctx context.Context, request protocol.CheckRestartRequest) (protocol.Empty, error) {
	nodes, err := l.SelectNodes(request.Name, request.Rack)
	if err == nil {
		_, err = l.state.Propose(ctx, state.SetReservation{Nodes: nodes})
	}
	return protocol.Empty{}, err
}

// includesMember takes names of nodes too, which also stand for the members of the same names.
func (l *leader) includesMember(names []string) bool {
	return slices.ContainsFunc(l.state.Group.GetStatus().Members, func(member consensus.MemberStatus) bool { return slices.Contains(names, member.Name) })
}

// includesTooManyVoters reports whether names has several voters, and the other live ones are no majority.
func (l *leader) includesTooManyVoters(names []string) bool {
	voterCount, includedCount, otherLiveCount := 0, 0, 0
	for _, member := range l.describeMember().Members {
		if member.Voter {
			voterCount++
		}
		if member.Voter && slices.Contains(names, member.Name) {
			includedCount++
		} else if member.Voter && member.Live {
			otherLiveCount++
		}
	}
	return includedCount > 1 && otherLiveCount <= voterCount/2
}

// includesTooManyShards reports whether a volume would be unreadable without nodes, although no job is going to change it.
func (l *leader) includesTooManyShards(ctx context.Context, nodes []string) (isFound bool, err error) {
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return false, err
	}
	unsafeVolumes := map[cluster.VolumeID]bool{}
	err = audit.VisitUnderReplicated(ctx, 0, func(underReplication protocol.UnderReplicatedVolume) bool {
		unsafeVolumes[underReplication.Volume] = true
		return true
	})
	if err != nil {
		return false, err
	}
	var readErr error
	err = audit.VisitDependentVolumes(ctx, l.ListNodeDisks(nodes...), func(remainder protocol.UnderReplicatedVolume) bool {
		if remainder.IsUnreadable() && !unsafeVolumes[remainder.Volume] {
			var volume *state.Volume
			volume, readErr = l.state.GetVolume(remainder.Volume)
			isFound = volume != nil && volume.Job == nil && !planner.CanSpreadOverRacks(l.NewPlannerInput(volume))
		}
		return !isFound && readErr == nil
	})
	return isFound, cmp.Or(err, readErr)
}

// listMemberBlockers requires a majority of the others. It keeps the group working, and is also what the
// restarted member needs responses from before it votes again.
func (l *leader) listMemberBlockers(ctx context.Context, names []string) []string {
	if reasons := l.ranges.ListRestartBlockers(names, l.ListReservedNodes()); len(reasons) > 0 || !l.includesMember(names) {
		return reasons
	}
	stopped := slices.Concat(names, l.ListReservedNodes())
	ctx, cancel := context.WithTimeout(ctx, restartProbeTimeout)
	defer cancel()
	statuses, own := callVoters(ctx, l, protocol.GetMemberStatus, protocol.Empty{}), l.describeMember()
	statuses[own.Name] = own
	voterCount, liveCount := 0, 0
	for _, member := range own.Members {
		if member.Voter {
			voterCount++
		}
		status, hasAnswered := statuses[member.Name]
		if member.Voter && member.Live && !slices.Contains(stopped, member.Name) && hasAnswered && !status.Recovering && status.StuckIndex == 0 {
			liveCount++
		}
	}
	if liveCount > voterCount/2 && l.HasTableRanges() {
		return nil
	} else if liveCount > voterCount/2 {
		return listTableBlockers(statuses, stopped)
	}
	return []string{fmt.Sprintf("%d other voting members are live and not reserved, and a quorum is %d", liveCount, voterCount/2+1)}
}
