package metadata

import (
	"iter"

	"github.com/mipic/haystore/internal/cluster"
)

// VolumeSetSize is the number of consecutive IDs that a VolumeSet covers.
const VolumeSetSize = 1024

// VolumeSet is a set of volume IDs from First up to, and excluding, First + VolumeSetSize.
type VolumeSet struct {
	First cluster.VolumeID        `cbor:"First"`
	Bits  [VolumeSetSize / 8]byte `cbor:"Bits"`
}

// AddVolume adds an ID, which must lie in the set's range.
func (s *VolumeSet) AddVolume(id cluster.VolumeID) {
	offset := id - s.First
	s.Bits[offset/8] |= 1 << (offset % 8)
}

// RemoveVolume is the inverse of AddVolume.
func (s *VolumeSet) RemoveVolume(id cluster.VolumeID) {
	offset := id - s.First
	s.Bits[offset/8] &^= 1 << (offset % 8)
}

// IterateVolumes yields the IDs in order.
func (s *VolumeSet) IterateVolumes() iter.Seq[cluster.VolumeID] {
	return func(yield func(cluster.VolumeID) bool) {
		for offset := range cluster.VolumeID(VolumeSetSize) {
			if s.Bits[offset/8]&(1<<(offset%8)) != 0 && !yield(s.First+offset) {
				return
			}
		}
	}
}
