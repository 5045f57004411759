package state

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// DeleteNeedles adds tombstones as one record and sends them to the other site, even if they exist.
type DeleteNeedles struct {
	Tombstones []metadata.TombstoneSet `cbor:"Tombstones"`
	CopyLinks  []metadata.CopyLink     `cbor:"CopyLinks,omitempty" since:"3"`
	// Requests enter the delete history. LacksRequests is set if a client's delete is not among them.
	Requests      []metadata.DeleteRequest `cbor:"Requests,omitempty" since:"4"`
	LacksRequests bool                     `cbor:"LacksRequests,omitempty" since:"4"`
	WallUnixMilli int64                    `cbor:"WallUnixMilli,omitempty" since:"4"`
}

// NewDeleteNeedles groups needles by volume.
func NewDeleteNeedles(needles []cluster.NeedleKey) DeleteNeedles {
	sequences := map[cluster.VolumeID][]uint32{}
	for _, key := range needles {
		sequences[key.Volume] = append(sequences[key.Volume], uint32(key.Sequence))
	}
	var command DeleteNeedles
	for _, volume := range slices.Sorted(maps.Keys(sequences)) {
		bitmap := metadata.EncodeBitmap(roaring.BitmapOf(sequences[volume]...))
		command.Tombstones = append(command.Tombstones, metadata.TombstoneSet{Volume: volume, Bitmap: bitmap})
	}
	return command
}

func (c DeleteNeedles) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	syncRecords := metadata.SyncRecords{Tombstones: c.Tombstones, CopyLinks: c.CopyLinks}
	syncRecords.DeleteRecords, syncRecords.HistoryStartUnixMilli = t.newHistoryRecords(c)
	t.numberHistoryRecords(&syncRecords)
	t.mergeHistory(syncRecords)
	t.mergeCopyLinks(c.CopyLinks)
	t.countDeletes(syncRecords.DeleteRecords)
	t.mergeTombstones(syncRecords)
	t.appendOutbox(syncRecords)
	return nil
}

func (t *transaction) mergeTombstones(syncRecords metadata.SyncRecords) {
	for index, set := range syncRecords.Tombstones {
		t.addTombstones(set, cmp.Or(syncRecords.GetDeleteUnix(index), t.nowUnix))
	}
}

func (t *transaction) addTombstones(set metadata.TombstoneSet, deleteUnix int64) {
	version := t.advanceVersion()
	if isFoldDue(version) {
		t.requestFold(set.Volume)
	}
	key := makeKey(prefixTombstone, uint64(set.Volume), version, uint64(deleteUnix))
	if t.isVersion1() {
		key = key[:undatedTombstoneKeyLength]
	}
	t.setValue(key, set.Bitmap)
	t.changes.Tombstones = append(t.changes.Tombstones, set)
	t.logTakedownMarks(set)
}

// GetTombstones returns at least the volume's tombstones that were committed after a version.
func (v View) GetTombstones(volume cluster.VolumeID, afterVersion uint64) (*roaring.Bitmap, error) {
	return v.getTombstonesBetween(volume, afterVersion+1, math.MaxUint64)
}

func (v View) getTombstonesBetween(volume cluster.VolumeID, startVersion, endVersion uint64) (*roaring.Bitmap, error) {
	union := roaring.New()
	err := v.scanKeys(makeKey(prefixTombstone, uint64(volume)), makeKey(prefixTombstone, uint64(volume), startVersion), func(key, value []byte) (bool, error) {
		if getKeyPart(key, 1) >= endVersion {
			return false, nil
		}
		return true, mergeBitmap(union, value)
	})
	return union, err
}

// TombstoneReader reads the tombstones of many volumes with one iterator. It is fastest in ascending order.
type TombstoneReader struct {
	iterator *pebble.Iterator
}

// OpenTombstones returns a reader, which the caller must close. No read may ask for versions up to afterVersion.
func (v View) OpenTombstones(afterVersion uint64) (TombstoneReader, error) {
	prefix := makeKey(prefixTombstone)
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{
		LowerBound: prefix, UpperBound: getUpperBound(prefix),
		// Pebble appends to the slice for each table.
		PointKeyFilters: append(make([]pebble.BlockPropertyFilter, 0, 2), newVersionFilter(afterVersion)),
	})
	return TombstoneReader{iterator}, err
}

// ReadEncoded is GetTombstones in the format of metadata.EncodeBitmap. It returns nil if there are none.
func (r TombstoneReader) ReadEncoded(volume cluster.VolumeID, afterVersion uint64) ([]byte, error) {
	var entries [][]byte
	for r.seekVolume(volume, afterVersion); r.iterator.Valid(); r.iterator.Next() {
		entries = append(entries, slices.Clone(r.iterator.Value()))
	}
	if err := r.iterator.Error(); err != nil || len(entries) == 0 {
		return nil, err
	}
	if len(entries) == 1 {
		return entries[0], nil
	}
	union := roaring.New()
	for _, entry := range entries {
		if err := mergeBitmap(union, entry); err != nil {
			return nil, err
		}
	}
	return metadata.EncodeBitmap(union), nil
}

func (r TombstoneReader) seekVolume(volume cluster.VolumeID, afterVersion uint64) {
	// The bounds keep a seek from loading the next volume's entry, which may be large.
	r.iterator.SetBounds(makeKey(prefixTombstone, uint64(volume), afterVersion+1), getUpperBound(makeKey(prefixTombstone, uint64(volume))))
	r.iterator.First()
}

// selectDeleted returns those of sequences that have a tombstone. It copies and merges no entry.
func (r TombstoneReader) selectDeleted(volume cluster.VolumeID, sequences []uint32) (*roaring.Bitmap, error) {
	deleted, entry := roaring.New(), roaring.New()
	for r.seekVolume(volume, 0); r.iterator.Valid(); r.iterator.Next() {
		if _, err := entry.FromBuffer(r.iterator.Value()); err != nil {
			return nil, fmt.Errorf("decode tombstones: %w", err)
		}
		for _, sequence := range sequences {
			if entry.Contains(sequence) {
				deleted.Add(sequence)
			}
		}
	}
	return deleted, r.iterator.Error()
}

// Close releases the iterator.
func (r TombstoneReader) Close() error { return r.iterator.Close() }

func mergeBitmap(union *roaring.Bitmap, encoded []byte) error {
	bitmap := roaring.New()
	if err := bitmap.UnmarshalBinary(encoded); err != nil {
		return fmt.Errorf("decode tombstones: %w", err)
	}
	union.Or(bitmap)
	return nil
}

// ValidateTombstones checks bitmaps from the network, because a committed one that is malformed would stop
// every member at its next fold.
func ValidateTombstones(sets []metadata.TombstoneSet) error {
	for _, set := range sets {
		bitmap := roaring.New()
		err := bitmap.UnmarshalBinary(set.Bitmap)
		if err == nil {
			err = bitmap.Validate()
		}
		if err != nil {
			return errcode.Errorf(errcode.Invalid, "tombstones of volume %s: %v", set.Volume, err)
		}
	}
	return nil
}
