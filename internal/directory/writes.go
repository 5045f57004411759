package directory

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxConcurrentPlacements bounds the connections to the other site's leader. After a site's restart all gateways
	// allocate at once, and a handshake for each would stall both leaders. See journal/decisions/directory/allocation-storm.md.
	maxConcurrentPlacements = 64
	// placementQueueTimeout leaves a gateway's call the time to complete, so that no volume is created after the call has timed out.
	placementQueueTimeout = 2 * time.Second
	// maxFallbackVolumeBytes ends a volume that found no flash disk early, so that its writer soon returns to flash.
	maxFallbackVolumeBytes = 1 << 30
)

func (l *leader) allocateVolume(ctx context.Context, request protocol.AllocateVolumeRequest) (response protocol.AllocateVolumeResponse, err error) {
	volume := cluster.Volume{
		Salt: rand.Uint32(), WriterNode: request.WriterNode, WriterProcess: request.WriterProcess, CreatedUnix: l.options.Clock.GetWallTime().Unix(),
		ExpiresUnix: request.ExpiresUnix,
	}
	placements, err := l.placeInBothSites(ctx, request)
	if err != nil {
		return response, err
	}
	for site, placed := range placements {
		volume.SetWriteReplicas(cluster.Site(site), placed.WriteReplicas)
		response.Endpoints[site] = placed.Endpoints
	}
	volume.CommitsManifests = request.CommitsManifests
	volume.StoredWriter, volume.DefersOwnReplica = request.WriterProcess, l.state.GetMeta().ClusterVersion >= cluster.Version6
	// The commit outlives the request, so that a volume which its writer never learns of can be sealed.
	result, err := l.state.Propose(l.term, state.CreateVolume{Volume: volume, Spare: request.Spare})
	if err != nil {
		return response, err
	}
	volume.ID = result.Volume
	if err := l.sender.AwaitConfirmation(ctx, result.OutboxEnd); err != nil {
		// If this fails too, the volume is sealed after Config.MaxOpenDuration.
		_, _ = l.state.Propose(l.term, state.SealVolume{Volume: volume.ID, FinalLength: new(cluster.Sequence), IsExact: true})
		return response, err
	}
	response.Volume, response.MaxBytes = volume, int64(l.options.Config.VolumeSize)
	if placements[cluster.SiteA].IsFallback || placements[cluster.SiteB].IsFallback {
		response.MaxBytes = min(response.MaxBytes, maxFallbackVolumeBytes)
	}
	response.Key, _ = l.state.GetMeta().FindKey(volume.ID.GetIncarnation())
	return response, nil
}

// checkWritable refuses, before anything is committed, what the other site would have to confirm.
func (l *leader) checkWritable() error {
	if _, err := l.state.GetUsableMeta(); err != nil {
		return err
	}
	return l.sender.CheckLink()
}

// placeInBothSites returns the write replicas of a new volume, by site.
func (l *leader) placeInBothSites(ctx context.Context, request protocol.AllocateVolumeRequest) (placements [2]protocol.PlaceWriteReplicasResponse, err error) {
	select {
	case l.placementSemaphore <- struct{}{}:
		defer func() { <-l.placementSemaphore }()
	case <-time.After(placementQueueTimeout):
		return placements, errcode.Errorf(errcode.Overloaded, "%d other placements were in progress for %s", maxConcurrentPlacements, placementQueueTimeout)
	case <-ctx.Done():
		return placements, context.Cause(ctx)
	}
	if err := cmp.Or(l.checkWritable(), l.generations.CheckNewVolumes()); err != nil {
		return placements, err
	}
	// A rolled-back directory would issue a volume ID again.
	if err := l.sender.AwaitContact(ctx); err != nil {
		return placements, err
	}
	local := l.options.Endpoint.Site
	for _, site := range []cluster.Site{local, local.GetPeer()} {
		if placements[site], err = l.placeInSite(ctx, site, request); err != nil {
			break
		}
	}
	return placements, err
}

func (l *leader) placeInSite(ctx context.Context, site cluster.Site, request protocol.AllocateVolumeRequest) (protocol.PlaceWriteReplicasResponse, error) {
	part := protocol.PlaceWriteReplicasRequest{Spare: request.Spare, Avoid: request.Avoid[site], FailingCount: request.FailingCounts[site]}
	part.AllowsThirdReplica = l.state.GetMeta().ClusterVersion >= cluster.Version6
	if request.ForImages && !request.Spare {
		part.ImageWriter = l.options.Endpoint.Site.String() + "/" + request.WriterNode
	}
	if site == l.options.Endpoint.Site {
		if request.Spare {
			return l.PlaceWriteReplicas(part, "")
		}
		return l.PlaceWriteReplicas(part, request.WriterNode)
	}
	part.PreferredNode, part.RelayNode = request.RemoteNode, request.RelayNode
	ctx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout)
	defer cancel()
	placed, err := rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.PlaceWriteReplicas, part)
	if errcode.GetCode(err) == errcode.Unavailable || errcode.GetCode(err) == errcode.NotLeader {
		err = errcode.Errorf(errcode.LinkDown, "place write replicas in site %s: %v", site, err)
	} else if count := len(placed.WriteReplicas); err == nil && (count < cluster.ReplicasPerSite || count > cluster.MaxWriteReplicasPerSite || len(placed.Endpoints) != count) {
		err = errcode.Errorf(errcode.Invalid, "site %s placed %d write replicas with %d endpoints, expected 2 or 3 of both", site, count, len(placed.Endpoints))
	}
	return placed, err
}

func (l *leader) placeWriteReplicas(_ context.Context, request protocol.PlaceWriteReplicasRequest) (protocol.PlaceWriteReplicasResponse, error) {
	if err := l.generations.CheckNewVolumes(); err != nil {
		return protocol.PlaceWriteReplicasResponse{}, err
	}
	return l.PlaceWriteReplicas(request, request.PreferredNode)
}

// sealVolume needs no confirmation: the other site learns the length through the outbox, or recovers a longer one.
func (l *leader) sealVolume(_ context.Context, request protocol.SealVolumeRequest) (protocol.Empty, error) {
	volume, err := l.state.GetVolume(request.Volume)
	switch {
	case err != nil:
		return protocol.Empty{}, err
	case volume == nil || request.NeedleCount == nil || *request.NeedleCount > cluster.MaxNeedleCount:
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "volume %s does not exist, or NeedleCount is absent or exceeds %d", request.Volume, cluster.MaxNeedleCount)
	case request.WriterProcess == 0 || request.WriterProcess != volume.Volume.WriterProcess:
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "process %s is not the writer of volume %s", request.WriterProcess, request.Volume)
	}
	command := l.VerifyWriterSeal(volume, request)
	_, err = l.state.Propose(l.term, command) // the writer may exit before a silent store's fence ends
	if err == nil && !command.IsExact && *request.NeedleCount > volume.MinLength {
		// A writer that stops sends no further report, and a provisional length alone lets its last needles pass for unacknowledged.
		count := metadata.DurableCount{Volume: request.Volume, Salt: volume.Volume.Salt, NeedleCount: *request.NeedleCount}
		_, err = l.state.Propose(l.term, state.RaiseMinLengths{Counts: []metadata.DurableCount{count}})
	}
	return protocol.Empty{}, err
}

func (l *leader) importSyncRecords(ctx context.Context, request metadata.SyncBatch) (protocol.PushSyncRecordsResponse, error) {
	if err := l.checkFirstPeer(ctx, request); err != nil {
		return protocol.PushSyncRecordsResponse{}, err
	}
	l.pushedAt.Store(new(time.Now()))
	if err := l.upgrades.FollowPeer(ctx, request.ClusterVersion); err != nil {
		return protocol.PushSyncRecordsResponse{}, err
	}
	response, added, err := sitesync.ImportSyncRecords(ctx, l.state, l.pushSequencer, request)
	response.PlacementProblem, response.IsDeleteBacklogFull = l.getLastingPlacementProblem(), l.deleteBacklog.IsFull()
	if err == nil && request.IsRepair && len(added.Tombstones) > 0 {
		l.options.Logger.Error("restored tombstones that only the other site had", "volume_count", len(added.Tombstones))
		l.metrics.repairedTombstoneSets.Add(float64(len(added.Tombstones)))
	}
	return response, err
}

func (l *leader) compareTombstones(_ context.Context, digests []protocol.TombstoneDigest) ([]cluster.VolumeID, error) {
	return sitesync.CompareTombstones(l.state, digests)
}
