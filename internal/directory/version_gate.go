package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/codec"
	"github.com/mipic/haystore/internal/directory/upgrade"
	"github.com/mipic/haystore/internal/rpc"
)

// Below cluster.OldestWritableVersion the previous release must still be able to open everything. The directory then
// serves routes, leases and deletes, but allocates, seals, removes and runs nothing. state.EncodeCommandAt enforces
// that for commands, and this file for calls and loops.

// maxUpgradeAbsence is ample for a process to restart.
const maxUpgradeAbsence = time.Minute

// ungatedMethods lists the methods that a leader serves under every cluster version.
var ungatedMethods = []string{
	rpc.Heartbeat.Name, rpc.ForwardPeerReports.Name, rpc.DeleteNeedles.Name, rpc.PushFacts.Name,
	rpc.GetSiteStatus.Name, rpc.GetSiteVersions.Name, rpc.ListVolumes.Name, rpc.CheckRestart.Name, rpc.AuditVolumes.Name, rpc.ConfirmVolumes.Name,
	rpc.DrainNode.Name, rpc.RemoveNode.Name, rpc.AddDirectoryMember.Name, rpc.RemoveDirectoryMember.Name,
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
	return rpc.Errorf(rpc.CodeUpgradePending, "the upgrade to cluster version %d is not complete", cluster.OldestWritableVersion)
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

func (l *leader) serveHeartbeat(ctx context.Context, request rpc.HeartbeatRequest) (rpc.HeartbeatResponse, error) {
	receivedAt := time.Now()
	l.heartbeatAt.Store(&receivedAt)
	if err := l.upgrades.AdmitNode(request.Node.Name, request.Build); err != nil {
		return rpc.HeartbeatResponse{}, err
	}
	if err := l.state.CheckCursor(ctx, request.Cursor, "node "+request.Node.Name); err != nil {
		return rpc.HeartbeatResponse{}, err
	}
	version := l.state.GetMeta().ClusterVersion
	codec.ClearNewerFields(&request, version) // the registration would otherwise always differ from the committed one
	response, err := l.HandleHeartbeat(ctx, request)
	l.Clock.RecordHeartbeat(request, receivedAt)
	if now := time.Now(); l.peerTime.HasPolled() { // until then, a gateway would consider the other site unreachable
		response.SiteUnixMilli, response.PeerUnixMilli = l.Clock.GetUnixMilli(now), l.peerTime.GetUnixMilli(now)
	}
	response.Site = l.getSiteCondition()
	if response.ClusterVersion = version; version < cluster.OldestWritableVersion {
		response.InventoryNeeded = nil
	}
	return response, err
}

func (l *leader) getSiteTime(context.Context, rpc.Empty) (int64, error) {
	return l.Clock.GetUnixMilli(time.Now()), nil
}

func (l *leader) getSiteVersions(context.Context, rpc.Empty) (rpc.SiteVersions, error) {
	return l.upgrades.GetVersions(), nil
}

func getMemberBuild(context.Context, rpc.Empty) (cluster.Build, error) {
	return cluster.GetBuild(), nil
}
