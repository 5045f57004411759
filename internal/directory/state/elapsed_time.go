package state

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sitetime"
)

// RecordTime commits the leader's elapsed time.
type RecordTime struct {
	Count   sitetime.Count  `cbor:"Count"`
	OpenGap time.Duration   `cbor:"OpenGap,omitempty"`
	Anchor  sitetime.Anchor `cbor:"Anchor,omitzero" since:"5"`
}

func (c RecordTime) applyTo(t *transaction) error {
	t.meta.Time, t.keepsVersion = t.meta.Time.AddCount(c.Count), true
	t.meta.Time.OpenGap, t.meta.Time.Anchor = c.OpenGap, c.Anchor
	return nil
}

// recordDeleteTime follows each command.
func (t *transaction) recordDeleteTime() {
	if len(t.changes.Tombstones) > 0 && t.meta.ClusterVersion >= cluster.Version4 {
		t.meta.Time = t.meta.Time.AddDelete(1000 * t.nowUnix)
	}
}

// CorrectBackdating returns an upper bound of the wall time for a Volume.SealedUnix or for RebuiltUnix. Under cluster
// version 4, an import with a tombstone set those to the elapsed time.
func (m Meta) CorrectBackdating(dateUnix int64) int64 {
	if m.ClusterVersion < cluster.Version5 {
		return m.Time.GetLatestWallUnix(dateUnix)
	}
	return m.Version4Time.GetLatestWallUnix(dateUnix)
}

// RedateTombstones moves the dates of a volume's tombstones from the future to NowUnix, where their trash retention starts.
type RedateTombstones struct {
	Volume  cluster.VolumeID `cbor:"Volume"`
	NowUnix int64            `cbor:"NowUnix"`
}

func (c RedateTombstones) applyTo(t *transaction) error {
	var keys, values [][]byte
	prefix := makeKey(prefixTombstone, uint64(c.Volume))
	t.recordError(t.view.scanKeys(prefix, prefix, func(key, value []byte) (bool, error) {
		if getDeleteUnix(key) > c.NowUnix {
			keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
		}
		return true, nil
	}))
	if t.meta.ClusterVersion >= cluster.Version6 && len(keys) > 0 {
		t.meta.FoldRevision++
	}
	for index, key := range keys {
		t.deleteKey(key)
		t.setValue(makeKey(prefixTombstone, uint64(c.Volume), getKeyPart(key, 1), uint64(c.NowUnix)), values[index])
	}
	return nil
}

// GetLatestDeleteUnix returns the latest date of a volume's tombstones, or zero.
func (v View) GetLatestDeleteUnix(volume cluster.VolumeID) (latestUnix int64, _ error) {
	prefix := makeKey(prefixTombstone, uint64(volume))
	err := v.scanKeys(prefix, prefix, func(key, _ []byte) (bool, error) {
		latestUnix = max(latestUnix, getDeleteUnix(key))
		return true, nil
	})
	return latestUnix, err
}
