package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// statusAuditTimeout keeps a status call within the admin API's timeout.
	statusAuditTimeout = 1200 * time.Millisecond
	// peerAuditTimeout covers two rounds of the other site's auditor.
	peerAuditTimeout = 8 * time.Second
	// maxConfirmedVolumes bounds the size of one ConfirmVolumes call.
	maxConfirmedVolumes = 50_000
)

func (l *leader) auditVolumes(ctx context.Context, request protocol.PageRequest) (response protocol.AuditVolumesResponse, err error) {
	getAudit := l.auditor.ContinueAudit
	if request.Start == 0 {
		getAudit = l.auditor.RunAudit
	}
	audit, err := getAudit(ctx)
	if err != nil {
		return response, err
	}
	err = audit.VisitUnderReplicated(ctx, request.Start, func(underReplication protocol.UnderReplicatedVolume) bool {
		if len(response.Volumes) == getPageLimit(request) {
			response.PageEnd = protocol.PageEnd{Next: underReplication.Volume, More: true}
		} else {
			response.Volumes = append(response.Volumes, underReplication)
		}
		return !response.More
	})
	if err == nil && request.Start == 0 && len(response.Volumes) == 0 { // otherwise the audit fails with its rows
		response.UnverifiedTails, response.UnverifiedTailCount, err = audit.ListUnverifiedTails(ctx, maxPageVolumes)
		err = cmp.Or(err, l.checkNoUnknownVolumeHolder())
	}
	return response, err
}

// fillAuditStatus replaces the scheduler's counts, which follow the detector, by those of a fresh audit. If that takes
// too long, they stay as a lower bound.
func (l *leader) fillAuditStatus(ctx context.Context, status *protocol.SiteStatus) {
	ctx, cancel := context.WithTimeout(ctx, statusAuditTimeout)
	defer cancel()
	status.Volumes.IsCounting = true
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return
	}
	status.Warnings = append(status.Warnings, l.ListUnexplainedFiles(audit)...)
	known := status.Volumes
	counts := protocol.VolumeCounts{Unsealed: known.Unsealed, Replicated: known.Replicated, Striped: known.Striped, Empty: known.Empty, Wide: known.Wide}
	err = audit.VisitUnderReplicated(ctx, 0, func(underReplication protocol.UnderReplicatedVolume) bool {
		counts.AddUnderReplication(underReplication)
		if underReplication.IsUnreadable() && len(status.UnreadableVolumes) < maxPageVolumes {
			status.UnreadableVolumes = append(status.UnreadableVolumes, underReplication.Volume)
		}
		return true
	})
	if err == nil {
		counts.IsCounting = l.checkNoUnknownVolumeHolder() != nil
		status.Volumes = counts
	} else { // an unfinished count is a lower bound
		status.Volumes.AtRisk, status.Volumes.Unreadable = max(known.AtRisk, counts.AtRisk), max(known.Unreadable, counts.Unreadable)
	}
}

func (l *leader) confirmVolumes(ctx context.Context, request protocol.VolumeList) (response protocol.VolumeList, err error) {
	audit, err := l.auditor.RunAudit(ctx)
	if err == nil {
		response.Volumes, err = audit.ListWholeVolumes(ctx, request.Volumes)
	}
	return response, err
}

// checkRedundancyWithout fails unless, for each volume on the disks, one of the sites confirms every needle without them.
func (l *leader) checkRedundancyWithout(ctx context.Context, subject string, disks []cluster.DiskID) error {
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return err
	}
	var dependent, unconfirmed []cluster.VolumeID
	err = audit.VisitDependentVolumes(ctx, disks, func(remainder protocol.UnderReplicatedVolume) bool {
		if remainder.LacksNeedles() {
			dependent = append(dependent, remainder.Volume)
		}
		if remainder.IsUnconfirmed {
			unconfirmed = append(unconfirmed, remainder.Volume)
		}
		return true
	})
	if err != nil {
		return err
	}
	if err := l.checkWholeInPeer(ctx, subject, dependent); err != nil {
		return err
	}
	if err := l.checkNoKeptFragments(subject, disks); err != nil {
		return err
	}
	return l.checkUnansweredReplicas(subject, disks, unconfirmed)
}

// checkWholeInPeer fails unless the other site confirms every needle of the dependent volumes.
func (l *leader) checkWholeInPeer(ctx context.Context, subject string, dependent []cluster.VolumeID) error {
	for batch := range slices.Chunk(dependent, maxConfirmedVolumes) {
		callCtx, cancel := context.WithTimeout(ctx, peerAuditTimeout)
		confirmed, err := rpc.CallDirectory(callCtx, l.options.PeerDirectory, protocol.ConfirmVolumes, protocol.VolumeList{Volumes: batch})
		cancel()
		batch = slices.DeleteFunc(batch, func(id cluster.VolumeID) bool {
			_, isConfirmed := slices.BinarySearch(confirmed.Volumes, id)
			return isConfirmed
		})
		if len(batch) == 0 {
			continue
		}
		outcome := "confirms no whole copy either"
		if err != nil {
			outcome = "does not answer"
		}
		return errcode.Errorf(errcode.Conflict, "%s may hold the last copy of %s, such as %s: site %s %s; bring it back, or give that data up with --force",
			subject, english.Plural(len(batch), "volume", ""), batch[0], l.options.Endpoint.Site.GetPeer(), outcome)
	}
	return nil
}
