package directory

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	maxPageVolumes        = 1000
	maxPageTombstoneBytes = 8 << 20
	maxRestartReasons     = 10
)

func (d *Directory) getMemberStatus(context.Context, rpc.Empty) (rpc.MemberStatus, error) {
	return d.describeMember(), nil
}

func (d *Directory) describeMember() rpc.MemberStatus {
	group, meta := d.state.Group.GetStatus(), d.state.GetMeta()
	status := rpc.MemberStatus{
		Site: d.options.Endpoint.Site, Name: d.options.getMemberName(), Leader: group.Leader, Term: group.Term,
		Recovering: group.Recovering, Imported: meta.IsImported(), Incarnation: meta.Incarnation,
	}
	for _, member := range group.Members {
		status.Members = append(status.Members, rpc.DirectoryMember{
			Name: member.Name, Address: member.Address, Voter: member.Voter, Live: member.Live, AppliedIndex: member.AppliedIndex,
		})
	}
	return status
}

func (l *leader) getSiteStatus(_ context.Context, request rpc.SiteStatusRequest) (rpc.SiteStatus, error) {
	status := l.describeSite(request)
	if request.Node != "" && len(status.Nodes) == 0 {
		return status, l.newUnknownNameError("node", request.Node)
	}
	return status, nil
}

func (l *leader) describeSite(request rpc.SiteStatusRequest) rpc.SiteStatus {
	link := l.sender.GetStatus()
	meta := l.state.GetMeta()
	status := rpc.SiteStatus{
		Directory: l.describeMember(),
		Link: rpc.LinkStatus{
			Up: link.IsUp() && link.RoundTrip > 0, RoundTrip: link.RoundTrip, Silence: time.Since(link.ProgressAt),
			UnconfirmedCount: meta.OutboxEnd - link.ConfirmedEnd, Problem: link.Problem,
		},
		Volumes: rpc.VolumeCounts{
			Unsealed: meta.VolumeCounts[state.Unsealed], Replicated: meta.VolumeCounts[state.Replicated],
			Striped: meta.VolumeCounts[state.Striped], Empty: meta.VolumeCounts[state.Empty],
		},
	}
	err := l.checkWritable()
	if err == nil {
		err = l.CheckUploads("")
	}
	if err != nil {
		status.UploadProblem = err.Error()
	}
	l.Fleet.FillStatus(request, &status)
	l.Scheduler.FillStatus(&status)
	return status
}

func (l *leader) newUnknownNameError(kind, name string) error {
	return rpc.Errorf(rpc.CodeInvalid, "site %s has no %s named %q", l.options.Endpoint.Site, kind, name)
}

func (l *leader) drainNode(ctx context.Context, request rpc.DrainNodeRequest) (rpc.Empty, error) {
	_, err := l.state.Propose(ctx, state.SetDraining{Node: request.Name, Draining: request.Draining})
	return rpc.Empty{}, err
}

func (l *leader) removeNode(ctx context.Context, request rpc.NameRequest) (rpc.Empty, error) {
	_, err := l.state.Propose(ctx, state.RemoveNode{Node: request.Name, IsSilent: l.IsSilent(request.Name)})
	return rpc.Empty{}, err
}

func (l *leader) addMember(ctx context.Context, request rpc.AddDirectoryMemberRequest) (rpc.Empty, error) {
	return rpc.Empty{}, l.state.Group.AddMember(ctx, consensus.Member{Name: request.Name, Address: request.Address})
}

func (l *leader) removeMember(ctx context.Context, request rpc.NameRequest) (rpc.Empty, error) {
	return rpc.Empty{}, l.state.Group.RemoveMember(ctx, request.Name)
}

func (l *leader) checkRestart(_ context.Context, request rpc.NameRequest) (response rpc.CheckRestartResponse, err error) {
	var node state.Node
	var isNode bool
	l.state.ReadTopology(func(topology *replicated.Topology) { node, isNode = topology.Nodes[request.Name] })
	members := l.state.Group.GetStatus().Members
	switch {
	case isNode && !node.Removed:
		response.Reasons, err = l.listNodeObstacles(node.Node)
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

func (l *leader) listNodeObstacles(node cluster.Node) (reasons []string, err error) {
	if err := l.CheckUploads(node.Name); err != nil && len(node.Disks) > 0 {
		reasons = append(reasons, err.Error())
	}
	err = l.state.View(func(view state.View) error {
		for _, disk := range node.Disks {
			ids, err := view.ListDiskVolumeIDs(disk, 0, math.MaxInt)
			if err != nil {
				return err
			}
			for _, id := range ids {
				volume, err := view.GetVolume(id)
				if err != nil {
					return err
				}
				if len(reasons) < maxRestartReasons && !planner.IsReadableWithout(l.NewPlannerInput(volume), node.Name) {
					reasons = append(reasons, fmt.Sprintf("volume %s would be readable only from the other site", id))
				}
			}
		}
		return nil
	})
	return reasons, err
}

func getPageLimit(request rpc.PageRequest) int {
	if request.Limit <= 0 {
		return maxPageVolumes
	}
	return min(request.Limit, maxPageVolumes)
}

func (l *leader) auditVolumes(_ context.Context, request rpc.PageRequest) (rpc.AuditVolumesResponse, error) {
	if !l.state.GetMeta().IsImported() {
		return rpc.AuditVolumesResponse{}, state.ErrNotImported
	}
	return l.ListShortfalls(request.Start, getPageLimit(request)), nil
}

func (l *leader) listVolumes(ctx context.Context, request rpc.ListVolumesRequest) (response rpc.ListVolumesResponse, err error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	limit, byteCount := getPageLimit(request.PageRequest), 0
	err = l.state.View(func(view state.View) error {
		ids, err := view.ListVolumeIDs(request.Start, limit+1)
		if err != nil {
			return err
		}
		for index, id := range ids {
			if index == limit || byteCount > maxPageTombstoneBytes {
				response.PageEnd = rpc.PageEnd{Next: id, More: true}
				break
			}
			status, err := l.readVolumeStatus(view, id, request.IncludeTombstones)
			if err != nil {
				return err
			}
			byteCount += len(status.Tombstones)
			response.Volumes = append(response.Volumes, status)
		}
		return nil
	})
	return response, err
}

func (l *leader) readVolumeStatus(view state.View, id cluster.VolumeID, includeTombstones bool) (rpc.VolumeStatus, error) {
	volume, err := view.GetVolume(id)
	if err != nil {
		return rpc.VolumeStatus{}, err
	}
	tombstones, err := view.GetTombstones(id, 0)
	if err != nil {
		return rpc.VolumeStatus{}, err
	}
	status := rpc.VolumeStatus{VolumeFact: volume.VolumeFact, Stage: volume.GetClass().String(), DeletedCount: tombstones.GetCardinality()}
	if includeTombstones {
		status.Tombstones = state.EncodeBitmap(tombstones)
	}
	l.state.ReadTopology(func(topology *replicated.Topology) {
		for _, stored := range volume.Copies {
			owner, _ := topology.FindOwner(stored.Disk)
			status.Copies = append(status.Copies, rpc.CopyStatus{
				CopyReport: volume.GetReport(stored), Node: owner.Node.Name, Machine: owner.Node.Machine, Endpoint: owner.Node.Endpoint,
			})
		}
	})
	return status, nil
}
