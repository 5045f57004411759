package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// adoptVolume records the unknown volume of a closed shard, which a restore or a rollback of both sites has lost. The
// leader fences an open shard, and its store then reports it as closed.
func (t *transaction) adoptVolume(report metadata.ShardReport) *Volume {
	info, length := report.Info, newShard(report).GetVolumeLength()
	if t.meta.ClusterVersion < cluster.Version3 || report.Open || !t.meta.CanAdoptShard(report) {
		return nil
	}
	syncRecord := metadata.NewAdoptedVolume(info.Volume, info.Salt, info.ExpiresUnix, length)
	t.mergeVolumeSyncRecord(syncRecord)
	t.appendOutbox(metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{syncRecord}})
	return t.getVolume(info.Volume)
}

// CanAdoptShard reports whether the shard, once closed, suffices to record its volume.
func (m Meta) CanAdoptShard(report metadata.ShardReport) bool {
	hasSuperblock := report.Info.Salt != 0 || !report.Damaged
	return hasSuperblock && newShard(report).GetVolumeLength() <= cluster.MaxNeedleCount && m.HasKey(report.Info.Volume.GetIncarnation())
}

// countAdoption is called for each volume that enters the state.
func (t *transaction) countAdoption(syncRecord metadata.VolumeSyncRecord) {
	if t.meta.ClusterVersion < cluster.Version3 || !syncRecord.IsAdopted() {
		return
	}
	t.meta.AdoptedCount++
	if id := syncRecord.Volume.ID; id.GetIncarnation() == t.meta.Incarnation {
		t.meta.VolumeCounter = max(t.meta.VolumeCounter, id.GetCounter()+1)
	}
}

// isSameVolume is IsSameVolume, except that only the salt identifies an adopted volume.
func (t *transaction) isSameVolume(known, other metadata.VolumeSyncRecord) bool {
	if t.meta.ClusterVersion >= cluster.Version3 && (known.IsAdopted() || other.IsAdopted()) {
		return known.Volume.Salt == other.Volume.Salt
	}
	return known.IsSameVolume(other)
}
