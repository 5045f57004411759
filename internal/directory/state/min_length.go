package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// RaiseMinLengths records the writers' counts of durable needles. It skips those that fail Volume.CheckDurableCount.
type RaiseMinLengths struct {
	Counts []metadata.DurableCount `cbor:"Counts"`
}

func (c RaiseMinLengths) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	for _, count := range c.Counts {
		if volume := t.getVolume(count.Volume); volume.CheckDurableCount(count) == nil {
			t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
				volume.MergeSyncRecord(metadata.VolumeSyncRecord{MinLength: count.NeedleCount}, t.nowUnix)
			})
		}
	}
	return nil
}

// CheckDurableCount returns an error unless count is about v, which may be nil.
func (v *Volume) CheckDurableCount(count metadata.DurableCount) error {
	if v == nil || v.IsSummary || v.Volume.Salt != count.Salt || count.NeedleCount > cluster.MaxNeedleCount {
		return errcode.Errorf(errcode.Conflict, "volume %s is unknown or dropped, or NeedleCount %d exceeds %d", count.Volume, count.NeedleCount, cluster.MaxNeedleCount)
	}
	return nil
}
