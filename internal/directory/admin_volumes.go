package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// maxScannedVolumes bounds the records that one page of a filtered listing reads.
const maxScannedVolumes = 50_000

const scanPageBytes = 512 << 10

func getPageLimit(request protocol.PageRequest) int {
	if request.Limit <= 0 {
		return maxPageVolumes
	}
	return min(request.Limit, maxPageVolumes)
}

func (l *leader) listVolumes(ctx context.Context, request protocol.ListVolumesRequest) (response protocol.ListVolumesResponse, err error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	response.HasTenants = l.state.GetMeta().TenancyVersion != 0
	if listsObjects := request.WrittenDuring != nil || request.OmitDropped; listsObjects {
		if err := l.checkVolumesListable(ctx); err != nil {
			return response, err
		}
	}
	limit, byteCount := getPageLimit(request.PageRequest), 0
	err = l.state.View(func(view state.View) error {
		var ids []cluster.VolumeID
		switch {
		case request.WrittenDuring != nil:
			ids, response.PageEnd, err = view.ListWrittenVolumeIDs(*request.WrittenDuring, request.Start, limit, maxScannedVolumes)
			response.DiskCount = l.countDisks()
		case request.OmitDropped:
			ids, err = view.ListVolumeIDs(request.Start, limit+1)
		default:
			ids, err = view.ListKnownVolumeIDs(request.Start, limit+1)
		}
		if err != nil {
			return err
		}
		for index, id := range ids {
			if index == limit || byteCount > maxPageTombstoneBytes {
				response.PageEnd = protocol.PageEnd{Next: id, More: true}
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

func (l *leader) scanSyncRecords(ctx context.Context, request protocol.ScanSyncRecordsRequest) (response protocol.ScanSyncRecordsResponse, err error) {
	if meta, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	} else if err := request.CheckBuild(meta.ClusterVersion); err != nil {
		return response, err
	}
	err = l.state.View(func(view state.View) error {
		response.SyncRecords, response.End, err = view.ReadScanPage(request.ScanPosition, scanPageBytes)
		return err
	})
	return response, err
}

func (l *leader) countDisks() (diskCount int) {
	l.state.ReadTopology(func(topology *replicated.Topology) {
		for _, disk := range topology.Disks {
			if !disk.Detached {
				diskCount++
			}
		}
	})
	return diskCount
}

func (l *leader) readVolumeStatus(view state.View, id cluster.VolumeID, includeTombstones bool) (protocol.VolumeStatus, error) {
	volume, err := view.GetVolume(id)
	if err != nil {
		return protocol.VolumeStatus{}, err
	}
	tombstones, err := view.GetTombstones(id, 0)
	if err != nil {
		return protocol.VolumeStatus{}, err
	}
	status := protocol.VolumeStatus{VolumeSyncRecord: volume.VolumeSyncRecord, Stage: volume.GetClass().String(), DeletedCount: tombstones.GetCardinality()}
	if includeTombstones {
		status.Tombstones = metadata.EncodeBitmap(tombstones)
	}
	l.state.ReadTopology(func(topology *replicated.Topology) {
		for _, stored := range volume.Shards {
			owner, _ := topology.FindOwner(stored.Disk)
			status.Shards = append(status.Shards, protocol.ShardStatus{
				ShardReport: volume.GetReport(stored), Node: owner.Node.Name, Machine: owner.Node.Machine, Endpoint: owner.Node.Endpoint,
				Retired: stored.Retired,
			})
		}
	})
	return status, nil
}
