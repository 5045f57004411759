package state

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// A volume's tombstones are the union of its entries. A delete adds one small entry without reading anything.
// One in 2^foldBits of them makes the volume due for a fold; see journal/decisions/directory/directory-tombstones.md.
const foldBits = 6

func isFoldDue(version uint64) bool { return mixBits(version)>>(64-foldBits) == 0 }

// mixBits is the finalizer of SplitMix64. Without it, a periodic workload could leave one volume never folded.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	return (value ^ value>>27) * 0x94d049bb133111eb
}

// Fold replaces a run of one volume's entries of similar age by their union, under the last of Keys. A subscriber that is
// current has a cursor at or above that version, so the fold sends it nothing.
type Fold struct {
	_      struct{} `cbor:",toarray"`
	Keys   [][]byte
	Bitmap []byte
}

// FoldTombstones applies the result of View.PlanFolds.
type FoldTombstones struct {
	// Revision is the Meta.FoldRevision of the plan. A stale fold could overwrite a larger union.
	Revision uint64 `cbor:"Revision"`
	Folds    []Fold `cbor:"Folds"`
}

func (c FoldTombstones) applyTo(t *transaction) error {
	if c.Revision != t.meta.FoldRevision {
		return newConflict("the folds were planned at revision %d, expected %d", c.Revision, t.meta.FoldRevision)
	}
	t.meta.FoldRevision, t.keepsVersion = c.Revision+1, true
	t.applyFolds(c.Folds)
	return nil
}

func (t *transaction) applyFolds(folds []Fold) {
	for _, fold := range folds {
		for _, key := range fold.Keys[:len(fold.Keys)-1] {
			t.deleteKey(key)
		}
		t.setValue(fold.Keys[len(fold.Keys)-1], fold.Bitmap)
	}
}

// requestFold leaves the fold to the leader from cluster version 6.
func (t *transaction) requestFold(volume cluster.VolumeID) {
	if t.meta.ClusterVersion >= cluster.Version6 {
		t.changes.FoldableVolumes = append(t.changes.FoldableVolumes, volume)
		return
	}
	folds, err := t.view.planVolumeFolds(volume, math.MaxUint64, t.nowUnix, t.meta.ClusterVersion)
	t.recordError(err)
	t.applyFolds(folds)
}

// PlanFolds covers the first volumes, up to about maxBytes of the command, and returns the others. It leaves out the entries
// whose deletes are uncounted, because a fold raises the versions by which a repeated delete is recognized.
func (v View) PlanFolds(volumes []cluster.VolumeID, nowUnix int64, maxBytes int) (command FoldTombstones, remaining []cluster.VolumeID, _ error) {
	meta, err := v.GetMeta()
	if err != nil {
		return command, volumes, err
	}
	endVersion, err := v.GetFirstUncountedVersion()
	for command.Revision = meta.FoldRevision; err == nil && maxBytes > 0 && len(volumes) > 0; volumes = volumes[1:] {
		var folds []Fold
		folds, err = v.planVolumeFolds(volumes[0], endVersion, nowUnix, meta.ClusterVersion)
		for _, fold := range folds {
			command.Folds, maxBytes = append(command.Folds, fold), maxBytes-len(fold.Keys)*len(fold.Keys[0])-len(fold.Bitmap)
		}
	}
	return command, volumes, err
}

func (v View) planVolumeFolds(volume cluster.VolumeID, endVersion uint64, nowUnix int64, version cluster.Version) (folds []Fold, _ error) {
	var keys, values [][]byte
	endRun := func() error {
		if len(keys) > 1 {
			union := roaring.New()
			for _, value := range values {
				if err := mergeBitmap(union, value); err != nil {
					return err
				}
			}
			folds = append(folds, Fold{Keys: keys, Bitmap: metadata.EncodeBitmap(union)})
		}
		keys, values = nil, nil
		return nil
	}
	prefix := makeKey(prefixTombstone, uint64(volume))
	err := v.scanKeys(prefix, prefix, func(key, value []byte) (_ bool, err error) {
		if getKeyPart(key, 1) >= endVersion {
			return false, nil
		}
		if len(keys) > 0 && !canExtendRun(keys, key, nowUnix, version) {
			err = endRun()
		}
		keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
		return true, err
	})
	if err == nil {
		err = endRun()
	}
	return folds, err
}

// canExtendRun keeps an imported entry, which may be older than its predecessor, from ending the trash of that one early.
func canExtendRun(keys [][]byte, key []byte, nowUnix int64, version cluster.Version) bool {
	previousUnix := getDeleteUnix(keys[len(keys)-1])
	isOutOfOrder := version >= cluster.Version3 && getDeleteUnix(key) < previousUnix && nowUnix-previousUnix <= int64(MaxTrashRetention.Seconds())
	return !isOutOfOrder && canFoldTogether(getDeleteUnix(keys[0]), getDeleteUnix(key), nowUnix)
}
