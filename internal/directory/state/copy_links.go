package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

func makeCopyLinkKey(prefix byte, first, second cluster.NeedleKey) []byte {
	return makeKey(prefix, uint64(first.Volume), uint64(first.Sequence), uint64(second.Volume), uint64(second.Sequence))
}

// mergeCopyLinks ignores a link whose CopyID is malformed.
func (t *transaction) mergeCopyLinks(links []metadata.CopyLink) {
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			continue
		}
		key := makeCopyLinkKey(prefixCopyLink, link.Object, id.Needle)
		t.setRecord(key, link)
		t.logEmptyTakedown(link.Object, id.Needle)
		if id.ExpiresUnix != 0 && !id.IsManifest { // the parts of a manifest may outlast its volume
			t.setValue(makeCopyLinkKey(prefixExpiringCopy, id.Needle, link.Object), key)
		}
	}
}

// deleteCopyLinks deletes the links to an expired volume. The other site keeps its own until it has removed its shards too.
func (t *transaction) deleteCopyLinks(volume cluster.VolumeID) {
	prefix := makeKey(prefixExpiringCopy, uint64(volume))
	t.recordError(t.view.scanKeys(prefix, prefix, func(key, linkKey []byte) (bool, error) {
		t.deleteKey(linkKey)
		t.deleteKey(key)
		return true, nil
	}))
}

// HasExpiringCopies reports whether the drop of an expired volume would delete a link.
func (v View) HasExpiringCopies(volume cluster.VolumeID) (hasCopies bool, err error) {
	prefix := makeKey(prefixExpiringCopy, uint64(volume))
	err = v.scanKeys(prefix, prefix, func(_, _ []byte) (bool, error) {
		hasCopies = true
		return false, nil
	})
	return hasCopies, err
}

// ListCopyLinks returns the links of some objects of one volume.
func (v View) ListCopyLinks(volume cluster.VolumeID, sequences *roaring.Bitmap) (links []metadata.CopyLink, _ error) {
	for sequence := range roaring.Values(sequences) {
		prefix := makeKey(prefixCopyLink, uint64(volume), uint64(sequence))
		if err := v.scanKeys(prefix, prefix, func(_, value []byte) (bool, error) { return true, appendDecoded(&links, value) }); err != nil {
			return nil, err
		}
	}
	return links, nil
}

// FollowCopyLinks returns the links of the deleted copies that links name, and so on. It reads no further object's links
// once it has maxCount, or has visited that many objects.
func (v View) FollowCopyLinks(links []metadata.CopyLink, maxCount int) (indirect []metadata.CopyLink, _ error) {
	isVisited, tombstones := map[cluster.NeedleKey]bool{}, map[cluster.VolumeID]*roaring.Bitmap{}
	for queue := slices.Clone(links); len(queue) > 0 && max(len(indirect), len(isVisited)) < maxCount; queue = queue[1:] {
		id, err := objectid.Parse(queue[0].CopyID)
		key := id.Needle
		if err != nil || isVisited[key] || key.Volume == metadata.ChunkGroupVolume {
			continue
		}
		if isVisited[key] = true; tombstones[key.Volume] == nil {
			if tombstones[key.Volume], err = v.GetTombstones(key.Volume, 0); err != nil {
				return nil, err
			}
		}
		if tombstones[key.Volume].Contains(uint32(key.Sequence)) {
			next, err := v.ListCopyLinks(key.Volume, roaring.BitmapOf(uint32(key.Sequence)))
			if err != nil {
				return nil, err
			}
			indirect, queue = append(indirect, next...), append(queue, next...)
		}
	}
	return indirect, nil
}

func appendDecoded[Record any](records *[]Record, encoded []byte) error {
	record, err := decodeValue[Record](encoded)
	*records = append(*records, record)
	return err
}
