package state

import (
	"cmp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// GetOldestGarbageUnix returns since when any shard of the site has held a deleted needle, or zero.
func (v *Volume) GetOldestGarbageUnix() int64 {
	return cmp.Or(min(v.GarbageSinceUnix, v.RetiredGarbageSinceUnix), v.GarbageSinceUnix, v.RetiredGarbageSinceUnix)
}

// RecordGarbage records what the stores have measured.
type RecordGarbage struct {
	Volume   cluster.VolumeID            `cbor:"Volume"`
	Revision uint64                      `cbor:"Revision"`
	Garbage  metadata.GarbageMeasurement `cbor:"Garbage"`
}

func (c RecordGarbage) applyTo(t *transaction) error {
	volume, err := t.requireIdleVolume(c.Volume, c.Revision)
	if err == nil {
		t.updateVolume(volume, func(volume *Volume) { volume.Garbage = c.Garbage })
	}
	return err
}
