package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// adoptVolume records the unknown volume of a closed shard, which a restore or a rollback of both sites has lost. The
// leader fences an open shard, and its store then reports it as closed.
func (t *transaction) adoptVolume(report metadata.ShardReport) *Volume {
	if t.meta.NamesNewLostKey(report) {
		t.meta.LostKeys = append(t.meta.LostKeys, report.Info.Volume.GetIncarnation())
	}
	info, length := report.Info, newShard(report).GetVolumeLength()
	if t.meta.ClusterVersion < cluster.Version3 || report.Open || !t.meta.CanAdoptShard(report) {
		return nil
	}
	syncRecord := metadata.NewAdoptedVolume(info.Volume, info.Salt, info.ExpiresUnix, length)
	syncRecord.Volume.StoredWriter = info.StoredWriter
	t.mergeVolumeSyncRecord(syncRecord)
	t.appendOutbox(metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{syncRecord}})
	return t.getVolume(info.Volume)
}

// CanAdoptShard reports whether the shard, once closed, suffices to record its volume.
func (m Meta) CanAdoptShard(report metadata.ShardReport) bool {
	hasSuperblock := report.Info.Salt != 0 || !report.Damaged
	return hasSuperblock && newShard(report).GetVolumeLength() <= cluster.MaxNeedleCount && m.HasKey(report.Info.Volume.GetIncarnation())
}

// maxLostKeys bounds Meta.LostKeys. A cluster gains one key with each bootstrap or rollback of a directory.
const maxLostKeys = 1024

// NamesNewLostKey reports whether a report of the shard would add to LostKeys.
func (m Meta) NamesNewLostKey(report metadata.ShardReport) bool {
	incarnation := report.Info.Volume.GetIncarnation()
	return m.ClusterVersion >= cluster.Version4 && !m.HasKey(incarnation) && !slices.Contains(m.LostKeys, incarnation) && len(m.LostKeys) < maxLostKeys
}

// recordAdoption is called for each volume that enters the state.
func (t *transaction) recordAdoption(syncRecord *metadata.VolumeSyncRecord) {
	if t.meta.ClusterVersion < cluster.Version3 || !syncRecord.IsAdopted() {
		return
	}
	t.meta.AdoptedCount++
	// The records of its writer's crash may be lost too, so the leader reads its last needles.
	syncRecord.TracksOutcomes = t.meta.ClusterVersion >= cluster.Version4 && !syncRecord.IsSummary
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
