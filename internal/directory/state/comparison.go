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

// SelectNewFacts omits the volume facts and tombstones that the state has, so that a repeated import does not grow it.
func (v View) SelectNewFacts(facts metadata.Facts) (metadata.Facts, error) {
	selected := facts
	selected.Volumes, selected.Tombstones = nil, nil
	for _, fact := range facts.Volumes {
		known, err := v.GetVolume(fact.Volume.ID)
		if err != nil {
			return selected, err
		}
		if known == nil || !reflect.DeepEqual(known.VolumeFact, fact) {
			selected.Volumes = append(selected.Volumes, fact)
		}
	}
	var known *roaring.Bitmap
	for index, set := range facts.Tombstones {
		added, err := metadata.DecodeBitmap(set.Bitmap)
		if err == nil && (index == 0 || set.Volume != facts.Tombstones[index-1].Volume) {
			known, err = v.GetTombstones(set.Volume, 0)
		}
		if err != nil {
			return selected, err
		}
		if added.AndNot(known); !added.IsEmpty() {
			set.Bitmap = metadata.EncodeBitmap(added)
			selected.Tombstones = append(selected.Tombstones, set)
		}
	}
	return selected, nil
}
