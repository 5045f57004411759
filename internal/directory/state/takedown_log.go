package state

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// The takedown log orders the takedown marks among all tombstones, and the takedowns of empty objects among all links.
// Each directory derives its own from what it merges, so a needle may be in it several times.

func (t *transaction) appendTakedowns(volume cluster.VolumeID, sequences *roaring.Bitmap) {
	t.meta.TakedownVersion = t.advanceVersion()
	t.setRecord(makeKey(prefixTakedown, t.meta.TakedownVersion), metadata.TombstoneSet{Volume: volume, Bitmap: metadata.EncodeBitmap(sequences)})
}

func (t *transaction) logTakedownMarks(set metadata.TombstoneSet) {
	if t.meta.ClusterVersion < cluster.Version6 {
		return
	}
	const firstMark = uint64(cluster.TakedownMark)
	tombstones := &t.scratchBitmap
	if _, err := tombstones.FromBuffer(set.Bitmap); err != nil || tombstones.IsEmpty() || uint64(tombstones.Maximum()) < firstMark || !tombstones.IntersectsWithInterval(firstMark, firstMark+cluster.MaxNeedleCount) {
		return // ValidateTombstones precedes the commit
	}
	marked := roaring.AddOffset64(tombstones, -int64(firstMark))
	marked.RemoveRange(cluster.MaxNeedleCount, roaring.MaxRange)
	t.appendTakedowns(set.Volume, marked)
}

func (t *transaction) logEmptyTakedown(object, linked cluster.NeedleKey) {
	if object == linked && metadata.IsTakedownGroup(object) && t.meta.ClusterVersion >= cluster.Version6 {
		t.appendTakedowns(object.Volume, roaring.BitmapOf(uint32(object.Sequence)))
	}
}

// logEarlierTakedowns runs once, with the commit of cluster version 6.
func (t *transaction) logEarlierTakedowns() {
	prefix := makeKey(prefixTombstone)
	t.recordError(t.view.scanKeys(prefix, prefix, func(key, bitmap []byte) (bool, error) {
		t.logTakedownMarks(metadata.TombstoneSet{Volume: cluster.VolumeID(getKeyPart(key, 0)), Bitmap: bitmap})
		return true, nil
	}))
	getNeedle := func(key []byte, index int) cluster.NeedleKey {
		return cluster.NeedleKey{Volume: cluster.VolumeID(getKeyPart(key, index)), Sequence: cluster.Sequence(getKeyPart(key, index+1))}
	}
	t.recordError(t.view.scanKeys(makeKey(prefixCopyLink), makeKey(prefixCopyLink, uint64(metadata.NewTakedownGroupKey(0).Volume)), func(key, _ []byte) (bool, error) {
		t.logEmptyTakedown(getNeedle(key, 0), getNeedle(key, 2))
		return metadata.IsTakedownGroup(getNeedle(key, 0)), nil
	}))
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
	page.HasMore = page.Cursor.Version < meta.TakedownVersion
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
