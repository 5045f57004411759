package directory

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/collector"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// takeDownNeedles leaves the tombstones in the outbox, from which the other site gets them when it returns.
func (l *leader) takeDownNeedles(ctx context.Context, request protocol.DeleteNeedlesRequest) (protocol.TakeDownResponse, error) {
	outboxEnd, err := l.commitTombstones(request.Needles)
	return protocol.TakeDownResponse{IsInBothSites: err == nil && l.sender.AwaitConfirmation(ctx, outboxEnd) == nil}, err
}

func (l *leader) locateDeleted(ctx context.Context, request protocol.VolumeNeedles) (response protocol.LocateDeletedResponse, err error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	var volume *state.Volume
	err = l.state.View(func(view state.View) error {
		tombstones, err := view.GetTombstones(request.Volume, 0)
		if err == nil {
			response.Deleted = metadata.NewNeedleSet(roaring.And(tombstones, request.Needles.ToBitmap()))
			volume, err = view.GetVolume(request.Volume)
		}
		return err
	})
	if volume != nil {
		l.state.ReadTopology(func(topology *replicated.Topology) {
			described := topology.DescribeVolume(volume.Volume.WriteReplicas[l.options.Endpoint.Site], volume)
			response.Shards, response.HasOtherFiles = described.Sources, described.HasDetachedShard || volume.Job != nil || l.awaitsInventories(topology)
		})
	}
	return response, err
}

// awaitsInventories reports whether a disk may have shards that the records lack.
func (l *leader) awaitsInventories(topology *replicated.Topology) bool {
	if topology.HasUninventoriedDisk() {
		return true
	}
	// A rebuilt directory does not even know the nodes. A negative age would come from a wrong clock.
	age := l.options.Clock.GetWallTime().Sub(time.Unix(topology.Meta.RebuiltUnix, 0))
	return age >= 0 && age < l.options.Config.getAdoptionDelay()
}

func (l *leader) listWriterVolumes(ctx context.Context, request protocol.VolumeIDList) (response protocol.WriterVolumes, _ error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	isListed := map[cluster.ProcessID]bool{}
	for _, id := range request.Volumes {
		volume, err := l.state.GetVolume(id)
		if err != nil {
			return response, err
		}
		if volume == nil || id.GetIncarnation().GetSite() != l.options.Endpoint.Site || isListed[volume.Volume.WriterProcess] {
			continue
		}
		written, err := l.listVolumesOfWriter(volume.Volume.WriterProcess)
		if err != nil {
			return response, err
		}
		response.Volumes, isListed[volume.Volume.WriterProcess] = append(response.Volumes, written...), true
	}
	hasUnnamedParts, scanError := collector.HasUnnamedParts(ctx, collectedSite{l}, response.Volumes)
	response.MayHaveUnnamedParts = hasUnnamedParts || scanError != nil
	return response, nil
}
