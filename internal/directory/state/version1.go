package state

import (
	"encoding/binary"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// This file has the sealing and removal rules of cluster version 1. Members are upgraded after they have applied
// different prefixes of the log, so they stay equal only if its entries keep their effect. No store is sent the
// removal orders that result.

// TrimVolume occurs only in logs of cluster version 1.
type TrimVolume struct {
	Volume           cluster.VolumeID  `cbor:"Volume"`
	Revision         uint64            `cbor:"Revision"`
	Retire           []cluster.ShardID `cbor:"Retire"`
	Empty            bool              `cbor:"Empty"`
	GarbageSinceUnix int64             `cbor:"GarbageSinceUnix"`
}

func (c TrimVolume) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err != nil {
		return err
	}
	t.updateVolume(volume, func(volume *Volume) {
		t.retireVersion1Shards(volume, c.Retire)
		volume.Empty, volume.GarbageSinceUnix = c.Empty, c.GarbageSinceUnix
	})
	return nil
}

// AcknowledgeRemovals occurs only in logs of cluster version 1.
type AcknowledgeRemovals struct {
	Orders []metadata.ShardAddress `cbor:"Orders"`
}

func (c AcknowledgeRemovals) applyTo(t *transaction) error {
	for _, order := range c.Orders {
		t.deleteKey(makeShardKey(prefixRemoval, order.Disk, order.Volume, order.Shard))
	}
	return nil
}

func (t *transaction) mergeVersion1Length(volume *Volume, syncRecord metadata.VolumeSyncRecord) {
	switch {
	case !syncRecord.Sealed:
	case volume.Sealed:
		volume.FinalLength = min(volume.FinalLength, syncRecord.FinalLength)
	default:
		volume.Sealed, volume.SealedUnix, volume.FinalLength = true, t.nowUnix, syncRecord.FinalLength
	}
}

func (t *transaction) orderVersion1Removal(disk cluster.DiskID, volume cluster.VolumeID, id cluster.ShardID) {
	t.setValue(makeKey(prefixRetired, uint64(id)), nil)
	t.setValue(makeShardKey(prefixRemoval, disk, volume, id), binary.BigEndian.AppendUint64(nil, t.advanceVersion()))
}

func (t *transaction) retireVersion1Shards(volume *Volume, ids []cluster.ShardID) {
	volume.Shards = slices.DeleteFunc(volume.Shards, func(stored Shard) bool {
		if !slices.Contains(ids, stored.ID) || stored.WriteReplica && !volume.Sealed {
			return false
		}
		t.orderVersion1Removal(stored.Disk, volume.Volume.ID, stored.ID)
		return true
	})
}

func (t *transaction) abortVersion1Job(volume *Volume) {
	for _, target := range volume.Job.Targets {
		t.orderVersion1Removal(target.Disk, volume.Volume.ID, target.Shard)
	}
	volume.Job = nil
}

func (t *transaction) recordVersion1Shard(report metadata.ShardReport) {
	info := report.Info
	if t.hasKey(makeKey(prefixRetired, uint64(info.Shard))) {
		if !t.hasKey(makeShardKey(prefixRemoval, report.Disk, info.Volume, info.Shard)) {
			t.orderVersion1Removal(report.Disk, info.Volume, info.Shard)
		}
		return
	}
	volume := t.getVolume(info.Volume)
	if volume == nil || info.Fragment >= cluster.NarrowFragments || volume.Job.hasTarget(info.Shard) {
		return
	}
	t.updateVolume(volume, func(volume *Volume) {
		switch stored := volume.FindShardByID(info.Shard); {
		case stored == nil && info.Salt == volume.Volume.Salt:
			volume.addShard(report)
		case stored != nil && stored.Disk == report.Disk:
			stored.mergeReport(report)
		}
	})
}

// dropVersion1Removals runs when cluster version 2 commits. The inventories that follow bring the retired
// shards into the records, from which they are removed with a proof.
func (t *transaction) dropVersion1Removals() {
	for _, prefix := range [][]byte{makeKey(prefixRemoval), makeKey(prefixRetired)} {
		t.recordError(t.batch.DeleteRange(prefix, getUpperBound(prefix), nil))
	}
}

func (t *transaction) isVersion1() bool { return t.meta.ClusterVersion < cluster.Version2 }
