package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// A volume that will never need a shard again is dropped: a summary replaces its record and route. The summary lets the
// site remove a file that an old disk brings back, and recognize a reissued ID. It permits nothing that the record did
// not: a removal still needs its proof, and not-found still needs a tombstone. See journal/decisions/directory/dropped-volumes.md.

// volumeSummary is stored as its fields in order, big-endian.
type volumeSummary struct {
	Salt        uint32
	FinalLength cluster.Sequence
	// These three lead the check of an erasure to the volumes that may have a duplicate of the object.
	WriterProcess           cluster.ProcessID
	CreatedUnix, SealedUnix uint32
}

// CanBeDropped reports whether the site holds nothing of the volume, and no returning shard can add a live needle to it.
func (v *Volume) CanBeDropped() bool {
	return v.IsExact && v.Empty && len(v.Shards) == 0 && v.Job == nil
}

// IsDropped reports whether the state stores only the volume's summary. A returning shard ends that until it is removed.
func (v *Volume) IsDropped() bool { return v.IsSummary && len(v.Shards) == 0 && v.Job == nil }

// ReduceToSummary clears the fields that a summary lacks.
func (v *Volume) ReduceToSummary() { *v = *v.getSummary().toVolume(v.Volume.ID) }

func (v *Volume) getSummary() volumeSummary {
	return volumeSummary{
		Salt: v.Volume.Salt, FinalLength: v.FinalLength, WriterProcess: v.Volume.GetWriter(),
		CreatedUnix: uint32(v.GetCreatedUnix()), SealedUnix: uint32(v.SealedUnix),
	}
}

func (s volumeSummary) toVolume(id cluster.VolumeID) *Volume {
	created := cluster.Volume{ID: id, Salt: s.Salt, WriterProcess: s.WriterProcess, CreatedUnix: int64(s.CreatedUnix)}
	if s.CreatedUnix == 0 { // adopted
		created.WriterProcess, created.StoredWriter = 0, s.WriterProcess
	}
	return &Volume{
		VolumeSyncRecord: metadata.VolumeSyncRecord{Volume: created, IsSummary: true, Sealed: true, IsExact: true, FinalLength: s.FinalLength},
		SealedUnix:       int64(s.SealedUnix), Empty: true,
	}
}

func (t *transaction) putSummary(previous, volume *Volume) {
	id := uint64(volume.Volume.ID)
	if previous != nil {
		t.deleteKey(makeKey(prefixVolume, id))
		t.deleteKey(makeKey(prefixPendingWork, id))
		t.deleteKey(makeKey(prefixFeed, previous.FeedVersion))
	}
	if previous != nil && previous.IsExpired() {
		t.deleteCopyLinks(volume.Volume.ID)
	}
	encoded, err := binary.Append(nil, binary.BigEndian, volume.getSummary())
	t.recordError(err)
	t.setValue(makeKey(prefixSummary, id), encoded)
	t.editDroppedRoutes(volume.Volume.ID, (*metadata.VolumeSet).AddVolume)
}

// droppedRoutes lets neighbouring volumes share one entry of the feed, so that a gateway learns of every drop, however
// long it has been down, for one bit of state each.
type droppedRoutes struct {
	Volumes     metadata.VolumeSet `cbor:"Volumes"`
	FeedVersion uint64             `cbor:"FeedVersion"`
}

func (t *transaction) editDroppedRoutes(id cluster.VolumeID, edit func(*metadata.VolumeSet, cluster.VolumeID)) {
	first := id - id%metadata.VolumeSetSize
	key := makeKey(prefixDropped, uint64(first))
	dropped, err := getRecord[droppedRoutes](t.view, key)
	t.recordError(err)
	if dropped == nil {
		dropped = &droppedRoutes{Volumes: metadata.VolumeSet{First: first}}
	}
	edit(&dropped.Volumes, id)
	dropped.FeedVersion = t.replaceFeedEntry(dropped.FeedVersion, FeedEntry{Dropped: &dropped.Volumes})
	t.setRecord(key, dropped)
}

// getDroppedVolume returns nil if the volume has no summary.
func (v View) getDroppedVolume(id cluster.VolumeID) (*Volume, error) {
	encoded, closer, err := v.Reader.Get(makeKey(prefixSummary, uint64(id)))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	var summary volumeSummary
	if err == nil {
		defer closer.Close()
		_, err = binary.Decode(encoded, binary.BigEndian, &summary)
	}
	if err != nil {
		return nil, fmt.Errorf("read the summary of volume %s: %w", id, err)
	}
	return summary.toVolume(id), nil
}

// ListKnownVolumeIDs is ListVolumeIDs including the dropped volumes.
func (v View) ListKnownVolumeIDs(start cluster.VolumeID, limit int) ([]cluster.VolumeID, error) {
	recorded, recordErr := v.listIndex(prefixVolume, start, limit)
	dropped, summaryErr := v.listIndex(prefixSummary, start, limit)
	ids := slices.Concat(recorded, dropped)
	slices.Sort(ids)
	return ids[:min(len(ids), limit)], errors.Join(recordErr, summaryErr)
}
