package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/upgrade"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
)

// Below cluster.OldestWritableVersion the previous release must still be able to open everything. The directory then
// serves routes, leases and deletes, but allocates, seals, removes and runs nothing. state.EncodeCommandAt enforces
// that for commands, and this file for calls and loops.

// maxUpgradeAbsence is ample for a process to restart.
const maxUpgradeAbsence = time.Minute

// ungatedMethods lists the methods that a leader serves under every cluster version.
var ungatedMethods = []string{
	protocol.Heartbeat.Name, protocol.ForwardPeerReports.Name, protocol.DeleteNeedles.Name, protocol.PushSyncRecords.Name,
	protocol.GetSiteStatus.Name, protocol.GetSiteVersions.Name, protocol.ListVolumes.Name, protocol.CheckRestart.Name, protocol.AuditVolumes.Name, protocol.ConfirmVolumes.Name,
	protocol.DrainNode.Name, protocol.RemoveNode.Name, protocol.AddDirectoryMember.Name, protocol.RemoveDirectoryMember.Name,
}

func (d *Directory) newUpgradeCoordinator() *upgrade.Coordinator {
	config := d.options.Config
	return upgrade.NewCoordinator(upgrade.Options{
		VersionLimit:   cmp.Or(cluster.Version(config.MaxClusterVersion), cluster.NewestVersion),
		AbsenceTimeout: min(config.Detector.RepairGrace.Get(), maxUpgradeAbsence),
		State:          d.state, Peer: d.options.PeerDirectory, Logger: d.options.Logger,
	})
}

// checkVersionGate refuses a call of the named method that needs a newer cluster version.
func (l *leader) checkVersionGate(method string) error {
	if l.state.GetMeta().ClusterVersion >= cluster.OldestWritableVersion || slices.Contains(ungatedMethods, method) {
		return nil
	}
	return errcode.Errorf(errcode.UpgradePending, "the upgrade to cluster version %d is not complete", cluster.OldestWritableVersion)
}

// runWhenUpgraded returns a function that runs loop once the cluster version allows it and the member has checked for a
// rollback, unless the term ends first.
func (l *leader) runWhenUpgraded(loop func()) func() {
	return func() {
		if l.upgrades.AwaitVersion(l.term, cluster.OldestWritableVersion) && l.state.AwaitVerification(l.term) == nil {
			loop()
		}
	}
}

func (l *leader) serveHeartbeat(ctx context.Context, request protocol.HeartbeatRequest) (protocol.HeartbeatResponse, error) {
	receivedAt := time.Now()
	l.heartbeatAt.Store(&receivedAt)
	if err := l.upgrades.AdmitNode(request.Node.Name, request.Build); err != nil {
		return protocol.HeartbeatResponse{}, err
	}
	if err := l.state.CheckCursor(ctx, request.Cursor, "node "+request.Node.Name); err != nil {
		return protocol.HeartbeatResponse{}, err
	}
	version := l.state.GetMeta().ClusterVersion
	codec.ClearNewerFields(&request, version) // the registration would otherwise always differ from the committed one
	response, err := l.HandleHeartbeat(ctx, request)
	l.Clock.RecordHeartbeat(request, receivedAt)
	// Before the first poll, a gateway would consider the other site unreachable.
	if siteUnixMilli := l.getSiteUnixMilli(); l.peerTime.HasPolled() && !l.elapsedTime.IsSiteBehind() {
		response.SiteUnixMilli, response.PeerUnixMilli = siteUnixMilli, l.peerTime.GetUnixMilli(time.Now())
	}
	response.Site, response.ExpectsVersion3 = l.getSiteCondition(), l.expectsVersion3()
	if meta := l.state.GetMeta(); meta.IsImported() {
		response.RebuiltUnix = new(meta.RebuiltUnix)
	}
	if response.ClusterVersion = version; version < cluster.OldestWritableVersion {
		response.InventoryNeeded = nil
	}
	return response, err
}

// expectsVersion3 returns protocol.HeartbeatResponse.ExpectsVersion3.
func (l *leader) expectsVersion3() bool {
	const commitTimeout = 5 * time.Second
	l.recordImportProgress()
	if l.sender.GetStatus().ConfirmedBy.Incarnation == 0 { // the site may be rolled back, and the other one at version 3
		return true
	}
	importingAt, limit := l.importingAt.Load(), cluster.Version(l.options.Config.MaxClusterVersion)
	return (limit == 0 || limit >= cluster.Version3) && importingAt != nil && time.Since(*importingAt) < commitTimeout
}

func (l *leader) recordImportProgress() {
	if meta := l.state.GetMeta(); !meta.IsImported() {
		l.importingAt.Store(new(time.Now()))
	}
}

func (l *leader) getSiteTime(context.Context, protocol.Empty) (int64, error) {
	return l.getSiteUnixMilli(), nil
}

func (l *leader) getSiteVersions(context.Context, protocol.Empty) (protocol.SiteVersions, error) {
	return l.upgrades.GetVersions(), nil
}

func getMemberBuild(context.Context, protocol.Empty) (cluster.Build, error) {
	return cluster.GetBuild(), nil
}
