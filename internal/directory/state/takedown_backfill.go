package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// maxBackfillCommandBytes bounds how long one command occupies the Raft goroutine.
const maxBackfillCommandBytes = 64 << 10

// BackfillTakedowns logs the takedowns from before cluster version 6 in one page of a scan of all links and tombstones.
// It is the result of View.PlanTakedownBackfill.
type BackfillTakedowns struct {
	Start   metadata.ScanPosition   `cbor:"Start"`
	End     metadata.ScanPosition   `cbor:"End"`
	Needles []metadata.TombstoneSet `cbor:"Needles,omitempty"`
}

func (c BackfillTakedowns) applyTo(t *transaction) error {
	if t.meta.TakedownBackfill == nil || *t.meta.TakedownBackfill != c.Start {
		return newConflict("the page of takedowns starts at %+v, expected %+v", c.Start, t.meta.TakedownBackfill)
	}
	t.appendTakedowns(c.Needles...)
	if t.meta.TakedownBackfill = &c.End; c.End.Complete {
		t.meta.TakedownBackfill = nil
	}
	return nil
}

// beginTakedownBackfill runs with the commit of cluster version 6. Its page is all that a small state needs.
func (t *transaction) beginTakedownBackfill() {
	command, err := t.view.PlanTakedownBackfill(metadata.ScanPosition{}, maxBackfillCommandBytes)
	t.recordError(err)
	t.meta.TakedownBackfill = &command.Start
	t.recordError(command.applyTo(t))
}

// PlanTakedownBackfill reads about maxBytes of the tombstones from start on. The links precede them.
func (v View) PlanTakedownBackfill(start metadata.ScanPosition, maxBytes int) (BackfillTakedowns, error) {
	command := BackfillTakedowns{Start: start, End: metadata.ScanPosition{Complete: true}}
	if !start.InTombstones {
		links, next, err := v.ReadEmptyTakedowns(start.NextVolume, maxBackfillCommandBytes)
		for _, link := range links {
			command.Needles = append(command.Needles, NewDeleteNeedles([]cluster.NeedleKey{link.Object}).Tombstones...)
		}
		if err != nil || next != 0 {
			command.End = metadata.ScanPosition{NextVolume: next}
			return command, err
		}
		start.NextVolume = 0
	}
	scratch, previous, commandBytes := roaring.New(), start.NextVolume, 0
	err := v.scanKeys(makeKey(prefixTombstone), makeKey(prefixTombstone, uint64(start.NextVolume)), func(key, bitmap []byte) (bool, error) {
		volume := cluster.VolumeID(getKeyPart(key, 0))
		// A page ends between volumes, because a fold may move tombstones among the entries of one.
		if (maxBytes <= 0 || commandBytes >= maxBackfillCommandBytes) && volume != previous {
			command.End = metadata.ScanPosition{InTombstones: true, NextVolume: volume}
			return false, nil
		}
		previous, maxBytes = volume, maxBytes-len(key)-len(bitmap)
		for _, set := range selectMarkedNeedles(metadata.TombstoneSet{Volume: volume, Bitmap: bitmap}, scratch) {
			command.Needles, commandBytes = append(command.Needles, set), commandBytes+len(key)+len(set.Bitmap)
		}
		return true, nil
	})
	return command, err
}
