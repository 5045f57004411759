package directory

import (
	"context"
	"time"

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
		Site: d.options.Endpoint.Site, Name: group.Name, Leader: group.Leader, Term: group.Term,
		Recovering: group.Recovering, StuckIndex: group.StuckIndex, Imported: meta.IsImported(), Incarnation: meta.Incarnation,
	}
	for _, member := range group.Members {
		status.Members = append(status.Members, rpc.DirectoryMember{
			Name: member.Name, Address: member.Address, Voter: member.Voter, Live: member.Live, Stuck: member.Stuck, AppliedIndex: member.AppliedIndex,
		})
	}
	return status
}

func (l *leader) getSiteStatus(ctx context.Context, request rpc.SiteStatusRequest) (rpc.SiteStatus, error) {
	status := l.describeSite(request)
	if request.Node == "" {
		l.fillAuditStatus(ctx, &status)
	} else if len(status.Nodes) == 0 {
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
	status.UploadProblem = l.getUploadProblem()
	l.Fleet.FillStatus(request, &status)
	l.Scheduler.FillStatus(&status)
	l.upgrades.FillStatus(&status)
	return status
}
