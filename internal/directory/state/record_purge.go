package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// PurgedShard is the answer of Process to a purge.
type PurgedShard struct {
	Shard   ShardKey              `cbor:"Shard"`
	Process cluster.ProcessID     `cbor:"Process"`
	Purged  metadata.PurgeSummary `cbor:"Purged"`
}

// RecordPurge records the shards that have completed a purge in place.
type RecordPurge struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Shards []PurgedShard    `cbor:"Shards"`
	// EraseMarkCount counts the volume's erase marks, all of which the purge has covered.
	EraseMarkCount uint32 `cbor:"EraseMarkCount"`
	// GarbageSinceUnix, unless zero, is the time before which it has covered all deletes.
	GarbageSinceUnix int64 `cbor:"GarbageSinceUnix"`
}

func (c RecordPurge) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err == nil {
		// The next process of a disk reports what it finds there.
		c.Shards = slices.DeleteFunc(c.Shards, func(purged PurgedShard) bool { return !t.isDiskCurrent(purged.Shard.Disk, purged.Process) })
		t.updateVolume(volume, func(volume *Volume) {
			if c.EditVolume(volume); t.meta.ClusterVersion >= cluster.Version5 {
				c.MarkAbsentParity(volume)
			}
		})
	}
	return err
}

// MarkAbsentParity sets HasLostPurge for each parity fragment that a data fragment's purge has left out.
func (c RecordPurge) MarkAbsentParity(volume *Volume) {
	isPurged := func(stored Shard) bool {
		return slices.ContainsFunc(c.Shards, func(purged PurgedShard) bool { return purged.Shard == stored.GetKey() })
	}
	for index, parity := range volume.Shards {
		if parity.IsParity() && !isPurged(parity) && slices.ContainsFunc(volume.Shards, func(data Shard) bool {
			return data.IsInLayout(parity.Stripe) && !data.IsParity() && data.Purged.Count > 0 && isPurged(data)
		}) {
			volume.Shards[index].HasLostPurge = true
		}
	}
}

// EditVolume applies the command to a record.
func (c RecordPurge) EditVolume(volume *Volume) {
	isComplete := c.GarbageSinceUnix != 0
	for index := range volume.Shards {
		stored := &volume.Shards[index]
		if position := slices.IndexFunc(c.Shards, func(purged PurgedShard) bool { return purged.Shard == stored.GetKey() }); position >= 0 {
			stored.Purged, stored.EraseMarkCount = c.Shards[position].Purged, c.EraseMarkCount
			stored.HasLostPurge = stored.HasLostPurge && c.GarbageSinceUnix == 0
		} else if !stored.Retired {
			isComplete = false
		}
	}
	if isComplete {
		volume.GarbageSinceUnix = c.GarbageSinceUnix
	}
}
