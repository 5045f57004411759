package state

import (
	"bytes"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// The takedown log orders the takedown marks among all tombstones, and the takedowns of empty objects among all links.
// Each directory derives its own from what it merges, so a needle may be in it several times.

func (t *transaction) appendTakedowns(sets ...metadata.TombstoneSet) {
	for _, set := range sets {
		t.meta.TakedownVersion = t.advanceVersion()
		t.setRecord(makeKey(prefixTakedown, t.meta.TakedownVersion), set)
	}
}

// selectMarkedNeedles returns nil unless set has takedown marks. It decodes set into scratch.
func selectMarkedNeedles(set metadata.TombstoneSet, scratch *roaring.Bitmap) []metadata.TombstoneSet {
	const firstMark = uint64(cluster.TakedownMark)
	if _, err := scratch.FromBuffer(set.Bitmap); err != nil || scratch.IsEmpty() || uint64(scratch.Maximum()) < firstMark || !scratch.IntersectsWithInterval(firstMark, firstMark+cluster.MaxNeedleCount) {
		return nil // ValidateTombstones precedes the commit
	}
	marked := roaring.AddOffset64(scratch, -int64(firstMark))
	marked.RemoveRange(cluster.MaxNeedleCount, roaring.MaxRange)
	return []metadata.TombstoneSet{{Volume: set.Volume, Bitmap: metadata.EncodeBitmap(marked)}}
}

func (t *transaction) logTakedownMarks(set metadata.TombstoneSet) {
	if t.meta.ClusterVersion >= cluster.Version6 {
		t.appendTakedowns(selectMarkedNeedles(set, &t.scratchBitmap)...)
	}
}

func (t *transaction) logEmptyTakedown(object, linked cluster.NeedleKey) {
	if object == linked && metadata.IsTakedownGroup(object) && t.meta.ClusterVersion >= cluster.Version6 {
		t.appendTakedowns(NewDeleteNeedles([]cluster.NeedleKey{object}).Tombstones...)
	}
}

// ReadEmptyTakedowns returns the takedowns of empty objects among about maxBytes of the links from the volume start on.
// start is zero for the first page, and next after the last.
func (v View) ReadEmptyTakedowns(start cluster.VolumeID, maxBytes int) (links []metadata.CopyLink, next cluster.VolumeID, err error) {
	var previous cluster.VolumeID
	err = v.scanKeys(makeKey(prefixCopyLink), makeKey(prefixCopyLink, uint64(max(start, metadata.NewTakedownGroupKey(0).Volume))), func(key, value []byte) (bool, error) {
		object := cluster.NeedleKey{Volume: cluster.VolumeID(getKeyPart(key, 0)), Sequence: cluster.Sequence(getKeyPart(key, 1))}
		if !metadata.IsTakedownGroup(object) {
			return false, nil
		} else if maxBytes <= 0 && object.Volume != previous {
			next = object.Volume
			return false, nil
		}
		previous, maxBytes = object.Volume, maxBytes-len(key)-len(value)
		if !bytes.Equal(key, makeCopyLinkKey(prefixCopyLink, object, object)) {
			return true, nil
		}
		return true, appendDecoded(&links, value)
	})
	return links, next, err
}

// ReadTakedowns returns about maxBytes of the log after cursor.
func (v View) ReadTakedowns(cursor metadata.Cursor, maxBytes int) (page protocol.TakedownPage, _ error) {
	meta, err := v.GetMeta()
	if err != nil {
		return page, err
	}
	page.Cursor.Incarnation = meta.Incarnation
	if cursor.Incarnation == meta.Incarnation && 0 < cursor.Version && cursor.Version <= meta.TakedownVersion {
		if isSkipped, err := v.IsVersionSkipped(cursor.Version); err != nil {
			return page, err
		} else if !isSkipped {
			page.Cursor = cursor
		}
	}
	err = v.scanKeys(makeKey(prefixTakedown), makeKey(prefixTakedown, page.Cursor.Version+1), func(key, value []byte) (bool, error) {
		page.Cursor.Version, maxBytes = getKeyPart(key, 0), maxBytes-len(value)
		return maxBytes > 0, appendDecoded(&page.Needles, value)
	})
	page.HasMore = page.Cursor.Version < meta.TakedownVersion || meta.TakedownBackfill != nil
	return page, err
}

// FindDeletedNeedles implements protocol.FindDeletedNeedles.
func (v View) FindDeletedNeedles(needles []cluster.NeedleKey) (deleted []cluster.NeedleKey, _ error) {
	for _, set := range NewDeleteNeedles(needles).Tombstones {
		requested := roaring.New()
		if err := mergeBitmap(requested, set.Bitmap); err != nil {
			return nil, err
		}
		if metadata.IsTakedownGroup(cluster.NeedleKey{Volume: set.Volume}) {
			links, err := v.ListCopyLinks(set.Volume, requested)
			if err != nil {
				return nil, err
			}
			for _, link := range links {
				deleted = append(deleted, link.Object)
			}
			continue
		}
		tombstones, err := v.GetTombstones(set.Volume, 0)
		if err != nil {
			return nil, err
		}
		for sequence := range roaring.Values(roaring.And(tombstones, requested)) {
			deleted = append(deleted, cluster.NeedleKey{Volume: set.Volume, Sequence: cluster.Sequence(sequence)})
		}
	}
	return deleted, nil
}
