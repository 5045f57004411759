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
	Volume           cluster.VolumeID `cbor:"Volume"`
	Revision         uint64           `cbor:"Revision"`
	Retire           []cluster.CopyID `cbor:"Retire"`
	Empty            bool             `cbor:"Empty"`
	GarbageSinceUnix int64            `cbor:"GarbageSinceUnix"`
}

func (c TrimVolume) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err != nil {
		return err
	}
	t.updateVolume(volume, func(volume *Volume) {
		t.retireVersion1Copies(volume, c.Retire)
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
		t.deleteKey(makeCopyKey(prefixRemoval, order.Disk, order.Volume, order.Copy))
	}
	return nil
}

func (t *transaction) mergeVersion1Length(volume *Volume, fact metadata.VolumeFact) {
	switch {
	case !fact.Sealed:
	case volume.Sealed:
		volume.FinalLength = min(volume.FinalLength, fact.FinalLength)
	default:
		volume.Sealed, volume.SealedUnix, volume.FinalLength = true, t.nowUnix, fact.FinalLength
	}
}

func (t *transaction) orderVersion1Removal(disk cluster.DiskID, volume cluster.VolumeID, id cluster.CopyID) {
	t.setValue(makeKey(prefixRetired, uint64(id)), nil)
	t.setValue(makeCopyKey(prefixRemoval, disk, volume, id), binary.BigEndian.AppendUint64(nil, t.advanceVersion()))
}

func (t *transaction) retireVersion1Copies(volume *Volume, ids []cluster.CopyID) {
	volume.Copies = slices.DeleteFunc(volume.Copies, func(stored Copy) bool {
		if !slices.Contains(ids, stored.ID) || stored.Original && !volume.Sealed {
			return false
		}
		t.orderVersion1Removal(stored.Disk, volume.Volume.ID, stored.ID)
		return true
	})
}

func (t *transaction) abortVersion1Job(volume *Volume) {
	for _, target := range volume.Job.Targets {
		t.orderVersion1Removal(target.Disk, volume.Volume.ID, target.Copy)
	}
	volume.Job = nil
}

func (t *transaction) recordVersion1Copy(report metadata.CopyReport) {
	info := report.Info
	if t.hasKey(makeKey(prefixRetired, uint64(info.Copy))) {
		if !t.hasKey(makeCopyKey(prefixRemoval, report.Disk, info.Volume, info.Copy)) {
			t.orderVersion1Removal(report.Disk, info.Volume, info.Copy)
		}
		return
	}
	volume := t.getVolume(info.Volume)
	if volume == nil || info.Fragment >= cluster.StripeFragments || volume.Job.hasTarget(info.Copy) {
		return
	}
	t.updateVolume(volume, func(volume *Volume) {
		switch stored := volume.FindCopy(info.Copy); {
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
