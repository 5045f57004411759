// Package manifest defines the content of the needle that lists the parts of a large object.
//
// The process that appends a manifest must have appended all of its parts, since the directory's collector looks for a
// part's manifest only in the volumes of the part's writer.
//
// Every part but the last has PartSize bytes, so the object's size, which its ID holds, gives the number of parts
// and the manifest's length. Integers are little-endian. The needle's chunk sums cover all of it.
//
//	offset size
//	  0     3   magic "MAN"
//	  3     1   format version (1)
//	  4     8   object size
//	 12    16   for each part: volume ID (8), sequence number (4), CRC32C of the part (4)
package manifest

import (
	"encoding/binary"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

const (
	// PartSize is part of the format.
	PartSize = 16 << 20

	magic         = "MAN"
	formatVersion = 1
	headerSize    = 12
	entrySize     = 16
)

var endian = binary.LittleEndian

// Part is one needle of an object.
type Part struct {
	Needle   cluster.NeedleKey
	Checksum uint32
}

// Manifest lists an object's parts in order.
type Manifest struct {
	Size  int64
	Parts []Part
}

// CountParts returns the number of parts of an object of size bytes.
func CountParts(size int64) int { return int((size + PartSize - 1) / PartSize) }

// GetEncodedLength returns the length of the manifest of an object of size bytes.
func GetEncodedLength(size int64) int { return headerSize + CountParts(size)*entrySize }

// GetPartLength returns the length of the part at index.
func (m Manifest) GetPartLength(index int) int {
	return int(min(PartSize, m.Size-int64(index)*PartSize))
}

// ComputeChecksum returns the CRC32C of the whole object from those of its parts.
func (m Manifest) ComputeChecksum() uint32 {
	var checksum uint32
	for index, part := range m.Parts {
		checksum = concatenateChecksums(checksum, part.Checksum, m.GetPartLength(index))
	}
	return checksum
}

// Encode returns the manifest as a needle's content.
func (m Manifest) Encode() []byte {
	encoded := append(append(make([]byte, 0, GetEncodedLength(m.Size)), magic...), formatVersion)
	encoded = endian.AppendUint64(encoded, uint64(m.Size))
	for _, part := range m.Parts {
		encoded = endian.AppendUint64(encoded, uint64(part.Needle.Volume))
		encoded = endian.AppendUint32(encoded, uint32(part.Needle.Sequence))
		encoded = endian.AppendUint32(encoded, part.Checksum)
	}
	return encoded
}

// Decode parses the manifest of the object with the given size and checksum.
func Decode(encoded []byte, size int64, checksum uint32) (Manifest, error) {
	if len(encoded) < headerSize || string(encoded[:len(magic)]) != magic {
		return Manifest{}, fmt.Errorf("%w: no manifest magic", needle.ErrCorrupt)
	}
	if encoded[3] != formatVersion {
		return Manifest{}, fmt.Errorf("manifest has format version %d, this build reads version %d", encoded[3], formatVersion)
	}
	decoded := Manifest{Size: int64(endian.Uint64(encoded[4:]))}
	if decoded.Size != size || len(encoded) != GetEncodedLength(size) {
		return Manifest{}, fmt.Errorf("%w: manifest of %d bytes has object size %d, expected %d", needle.ErrCorrupt, len(encoded), decoded.Size, size)
	}
	decoded.Parts = make([]Part, 0, CountParts(size))
	for entry := encoded[headerSize:]; len(entry) > 0; entry = entry[entrySize:] {
		key := cluster.NeedleKey{Volume: cluster.VolumeID(endian.Uint64(entry)), Sequence: cluster.Sequence(endian.Uint32(entry[8:]))}
		decoded.Parts = append(decoded.Parts, Part{Needle: key, Checksum: endian.Uint32(entry[12:])})
	}
	if actual := decoded.ComputeChecksum(); actual != checksum {
		return Manifest{}, fmt.Errorf("%w: manifest's parts have checksum %08x, expected %08x", needle.ErrCorrupt, actual, checksum)
	}
	return decoded, nil
}
