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

// A directory whose stored state precedes cluster.OldestWritableVersion allocates, seals, removes and runs nothing
// until no older build runs and it has committed a newer version.

// maxUpgradeAbsence is ample for a process to restart.
const maxUpgradeAbsence = time.Minute

// ungatedMethods lists the methods that a leader serves under every cluster version.
var ungatedMethods = []string{
	protocol.Heartbeat.Name, protocol.ForwardPeerReports.Name, protocol.DeleteNeedles.Name, protocol.PushSyncRecords.Name,
	protocol.ExchangeTime.Name, protocol.GetSiteStatus.Name, protocol.GetSiteVersions.Name, protocol.ListVolumes.Name, protocol.CheckRestart.Name, protocol.AuditVolumes.Name, protocol.ConfirmVolumes.Name,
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
	return errcode.Errorf(errcode.UpgradePending, "cluster version %d is not committed: stop or upgrade every process of an older build", cluster.OldestWritableVersion)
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
	if err := l.state.CheckGeneration(); err != nil {
		return protocol.HeartbeatResponse{}, errcode.Errorf(errcode.Retired, "%v", err)
	}
	l.options.Client.GetCredentials().RaisePeerGeneration(request.PeerGeneration) // the state may be rolled back or restored
	l.time.RecordWallClock(request.Node.Machine, request.UnixMilli)
	if err := l.upgrades.AdmitNode(request.Node.Name, request.Build); err != nil {
		return protocol.HeartbeatResponse{}, err
	}
	rangeWitnesses := l.ranges.ExchangeRangeWitnesses(request.Node.Name, request.TableRanges) // before the heartbeat can verify the directory
	if err := l.guard.CheckHeartbeat(ctx, request); err != nil {
		return protocol.HeartbeatResponse{}, err
	}
	version := l.state.GetMeta().ClusterVersion
	codec.ClearNewerFields(&request, version) // the registration would otherwise always differ from the committed one
	tableWitness := l.exchangeTableWitness(request)
	response, err := l.HandleHeartbeat(ctx, request)
	if response.Table, response.TableRanges = tableWitness, rangeWitnesses; request.Node.URL != "" {
		l.announceGarbage(&response)
	}
	response.IsRegistrationLogged = l.isRegistrationLogged(request.Node)
	l.guard.FillHeartbeatResponse(&response)
	l.time.AnswerHeartbeat(request, &response)
	response.Site, response.FullTenants = l.getSiteCondition(), l.outcomes.ListFullTenants()
	if meta := l.state.GetMeta(); meta.IsImported() {
		response.RebuiltUnix = new(meta.RebuiltUnix)
	}
	if response.ClusterVersion = version; version < cluster.OldestWritableVersion {
		response.InventoryNeeded = nil
	}
	return response, err
}

func (l *leader) getSiteVersions(context.Context, protocol.Empty) (protocol.SiteVersions, error) {
	return l.upgrades.GetVersions(), nil
}

func getMemberBuild(context.Context, protocol.Empty) (cluster.Build, error) {
	return cluster.GetBuild(), nil
}
