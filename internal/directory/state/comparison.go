package state

import (
	"encoding/binary"
	"hash/fnv"
	"reflect"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// DigestTombstones returns a digest that depends on neither the order of the deletes nor their encoding.
func (v View) DigestTombstones(volume cluster.VolumeID) (_ protocol.TombstoneDigest, tombstoneCount uint64, _ error) {
	tombstones, err := v.GetTombstones(volume, 0)
	digest, encoded := fnv.New64a(), make([]byte, 4)
	for sequence := range roaring.Values(tombstones) {
		binary.BigEndian.PutUint32(encoded, sequence)
		_, _ = digest.Write(encoded)
	}
	return protocol.TombstoneDigest{Volume: volume, Digest: digest.Sum64()}, tombstones.GetCardinality(), err
}

// SelectNewSyncRecords omits the volume sync records, tombstones and takedowns of empty objects that the state has, so that a repeated import does not grow it.
func (v View) SelectNewSyncRecords(syncRecords metadata.SyncRecords) (metadata.SyncRecords, error) {
	selected := syncRecords
	selected.Volumes, selected.Tombstones, selected.DeleteTimes, selected.CopyLinks = nil, nil, nil, nil
	for _, link := range syncRecords.CopyLinks {
		var known *metadata.CopyLink
		if metadata.IsTakedownGroup(link.Object) {
			var err error
			if known, err = getRecord[metadata.CopyLink](v, makeCopyLinkKey(prefixCopyLink, link.Object, link.Object)); err != nil {
				return selected, err
			}
		}
		if known == nil || *known != link {
			selected.CopyLinks = append(selected.CopyLinks, link)
		}
	}
	for _, syncRecord := range syncRecords.Volumes {
		known, err := v.GetVolume(syncRecord.Volume.ID)
		if err != nil {
			return selected, err
		}
		if known == nil || !reflect.DeepEqual(known.VolumeSyncRecord, syncRecord) {
			selected.Volumes = append(selected.Volumes, syncRecord)
		}
	}
	var known *roaring.Bitmap
	for index, set := range syncRecords.Tombstones {
		added, err := metadata.DecodeBitmap(set.Bitmap)
		if err == nil && (index == 0 || set.Volume != syncRecords.Tombstones[index-1].Volume) {
			known, err = v.GetTombstones(set.Volume, 0)
		}
		if err != nil {
			return selected, err
		}
		if added.AndNot(known); !added.IsEmpty() {
			set.Bitmap = metadata.EncodeBitmap(added)
			selected.AddTombstones(set, syncRecords.GetDeleteUnix(index))
		}
	}
	return selected, nil
}
