package metadata

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"github.com/mipic/haystore/internal/cluster"
)

// The Object of a CopyLink with one of these volumes, which no directory issues, names a group of needles.
const (
	// ContentGroupVolume groups the unacknowledged objects by their checksum, and their parts by HashPartGroup.
	ContentGroupVolume cluster.VolumeID = 1<<32 + iota
	// InUseGroupVolume does the same for those whose IDs an administrator has found in the application.
	InUseGroupVolume
	// ChunkGroupVolume groups the unacknowledged chunks by their resumable upload.
	ChunkGroupVolume
)

// NewGroupKey returns the key of one group of groupVolume.
func NewGroupKey(groupVolume cluster.VolumeID, hash uint32) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: groupVolume, Sequence: cluster.Sequence(hash)}
}

// firstTakedownGroupVolume and the next 2^32 volumes have the groups of NewTakedownGroupKey. No directory issues them.
const firstTakedownGroupVolume cluster.VolumeID = 1 << 33

// NewTakedownGroupKey returns the key of the objects that were taken down under the name with nameHash.
func NewTakedownGroupKey(nameHash uint64) cluster.NeedleKey {
	return NewGroupKey(firstTakedownGroupVolume+cluster.VolumeID(nameHash>>32), uint32(nameHash))
}

// IsTakedownGroup reports whether key is a result of NewTakedownGroupKey.
func IsTakedownGroup(key cluster.NeedleKey) bool {
	return key.Volume >= firstTakedownGroupVolume && key.Volume < firstTakedownGroupVolume+1<<32
}

// SettledCount raises VolumeSyncRecord.SettledCount.
type SettledCount struct {
	Volume      cluster.VolumeID `cbor:"Volume"`
	NeedleCount cluster.Sequence `cbor:"NeedleCount"`
	// IsTail makes NeedleCount cover only the needles beyond the volume's exact length, and only in the committing site.
	IsTail bool `cbor:"IsTail,omitempty"`
	// IsFromHeaders is set if a leader has read the needles, because their writer is gone.
	IsFromHeaders bool `cbor:"IsFromHeaders,omitempty"`
	// Usage has the acknowledged objects that no confirmed report has covered.
	Usage []UsageRange `cbor:"Usage,omitempty"`
}

// UnacknowledgedNeedle is an object or a chunk whose ID may have reached no client, or one of its parts.
type UnacknowledgedNeedle struct {
	// ID is unsigned.
	ID     string       `cbor:"ID"`
	Origin UploadOrigin `cbor:"Origin,omitzero"`
	// Binding is the needle's needle.AttributeBinding, if its writer is gone. A running writer resolves its own writes of names.
	Binding []byte `cbor:"Binding,omitempty" since:"6"`
}

// UploadOrigin names the idempotency record for which a needle was stored. It is zero for an upload without one.
// That of a part has only PartGroup.
type UploadOrigin struct {
	Site            cluster.Site `cbor:"Site" json:"Site"`
	Key             [16]byte     `cbor:"Key" json:"Key"`
	LifetimeSeconds uint32       `cbor:"LifetimeSeconds" json:"LifetimeSeconds"`
	// StoredUnix is a confirmed time, or zero.
	StoredUnix uint32 `cbor:"StoredUnix" json:"StoredUnix"`
	// ChunkOwner, unless zero, is the resumable upload of which the needle is a chunk.
	ChunkOwner uint64 `cbor:"ChunkOwner,omitempty" json:"ChunkOwner,omitempty"`
	// PartGroup is a result of HashPartGroup, or the group of a tus completion's marker.
	PartGroup uint32 `cbor:"PartGroup,omitempty" json:"PartGroup,omitempty"`
}

// UnknownObjectSize is the size of an upload that has declared none.
const UnknownObjectSize = -1

// HashPartGroup returns the nonzero group of the parts of objects with objectSize bytes. A failed upload has no checksum.
func HashPartGroup(objectSize int64) uint32 {
	return max(crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64(nil, uint64(objectSize))), 1)
}

// GetGroupKey returns the group of an unacknowledged needle with this origin and checksum.
func (o UploadOrigin) GetGroupKey(checksum uint32) cluster.NeedleKey {
	if o.ChunkOwner != 0 {
		return NewGroupKey(ChunkGroupVolume, uint32(o.ChunkOwner))
	}
	return NewGroupKey(ContentGroupVolume, cmp.Or(o.PartGroup, checksum))
}

// EncodeAttribute returns the fields in order, little-endian, as a needle stores them.
func (o UploadOrigin) EncodeAttribute() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, o) // all fields have a fixed size
	return encoded
}

// DecodeUploadOrigin returns the zero value for an absent attribute.
func DecodeUploadOrigin(attribute []byte) (origin UploadOrigin) {
	_, _ = binary.Decode(attribute, binary.LittleEndian, &origin) // a short attribute sets no field
	return origin
}

// Duplicate is a needle whose idempotency record has irrevocably chosen the object Winner.
type Duplicate struct {
	Needle cluster.NeedleKey `cbor:"Needle"`
	// Winner is zero if the record can prove nothing about Needle.
	Winner cluster.NeedleKey `cbor:"Winner,omitzero"`
	// NeedsRequest is set if Winner may be unacknowledged. Its tombstone then counts only with a client's request in the delete history.
	NeedsRequest bool `cbor:"NeedsRequest,omitempty" since:"5"`
}
