package directory

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxPageVolumes        = 1000
	maxPageTombstoneBytes = 8 << 20
	maxRestartReasons     = 10
)

func (d *Directory) getMemberStatus(context.Context, protocol.Empty) (protocol.MemberStatus, error) {
	return d.describeMember(), nil
}

func (d *Directory) describeMember() protocol.MemberStatus {
	group, meta := d.state.Group.GetStatus(), d.state.GetMeta()
	status := protocol.MemberStatus{
		Site: d.options.Endpoint.Site, Name: group.Name, Leader: group.Leader, Term: group.Term, IsStalled: group.IsStalled,
		Recovering: group.Recovering, StuckIndex: group.StuckIndex, Imported: meta.IsImported(), Incarnation: meta.Incarnation,
		AwaitsDiskConfirmation: d.state.AwaitsConfirmation(), Table: d.getTableStatus(),
	}
	for _, member := range group.Members {
		status.Members = append(status.Members, protocol.DirectoryMember{
			Name: member.Name, Address: member.Address, Voter: member.Voter, Live: member.Live, Stuck: member.Stuck, AppliedIndex: member.AppliedIndex,
		})
	}
	return status
}

func (l *leader) getSiteStatus(ctx context.Context, request protocol.SiteStatusRequest) (protocol.SiteStatus, error) {
	targetCounts := l.CountJobTargets() // first, since a job may commit meanwhile
	status := l.describeSite(request)
	if err := l.state.View(func(view state.View) error { return l.addRetainedTrash(view, &status) }); err != nil {
		return status, err
	}
	addJobTargets(targetCounts, &status)
	if request.Node == "" {
		meta := l.state.GetMeta()
		status.RebuiltUnix, status.Cursor = meta.RebuiltUnix, metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
		status.PeerCursor = meta.GetPeerCursor()
		memberWarnings := make(chan []protocol.Warning, 1)
		go func() { memberWarnings <- l.listMemberWarnings(ctx) }()
		tableWarnings := make(chan []protocol.Warning, 1)
		var table *protocol.TableStatus
		go func(own protocol.MemberStatus) {
			var warnings []protocol.Warning
			table, warnings = l.fetchTableStatus(ctx, own)
			tableWarnings <- warnings
		}(status.Directory)
		l.fillAuditStatus(ctx, &status)
		status.Warnings = append(status.Warnings, l.substitution.ListWarnings()...)
		status.Warnings = append(status.Warnings, <-tableWarnings...)
		status.Directory.Table = table
		status.Warnings = append(append(status.Warnings, l.time.ListWarnings()...), <-memberWarnings...)
		err := l.fillInheritedOperations(&status)
		if err == nil {
			status.UnregisteredNodes, err = l.listUnregisteredNodes()
		}
		return status, err
	} else if len(status.Nodes) == 0 {
		return status, l.newUnknownNameError("node", request.Node)
	}
	return status, nil
}

func (l *leader) describeSite(request protocol.SiteStatusRequest) protocol.SiteStatus {
	link := l.sender.GetStatus()
	meta := l.state.GetMeta()
	status := protocol.SiteStatus{
		Directory: l.describeMember(),
		Link: protocol.LinkStatus{
			Up: link.IsUp() && link.RoundTrip > 0, RoundTrip: link.RoundTrip, Silence: time.Since(link.ProgressAt),
			UnconfirmedCount: meta.OutboxEnd - link.ConfirmedEnd, Problem: link.Problem,
		},
		Volumes: protocol.VolumeCounts{
			Unsealed: meta.VolumeCounts[state.Unsealed], Replicated: meta.VolumeCounts[state.Replicated],
			Striped: meta.VolumeCounts[state.Striped], Empty: meta.VolumeCounts[state.Empty], Wide: meta.WideCount,
		},
	}
	status.UploadProblem = l.getUploadProblem()
	l.Fleet.FillStatus(request, &status)
	l.Scheduler.FillStatus(&status)
	l.upgrades.FillStatus(&status)
	l.registers.FillStatus(&status)
	return status
}
