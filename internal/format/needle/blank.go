package needle

import (
	"bytes"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

const blankMagic = "NDZ\x01"

// Blank is the record that replaces a purged needle in place: a header with the key and the length, and then zeros.
// It never verifies as a needle.
type Blank struct {
	Key cluster.NeedleKey
	// Length is that of the padded record.
	Length int64
}

// Fill overwrites destination with the record's bytes from offset on.
func (b Blank) Fill(destination []byte, offset int64, salt uint32) {
	var header [HeaderSize]byte
	copy(header[:], blankMagic)
	endian.PutUint64(header[8:], uint64(b.Key.Volume))
	endian.PutUint32(header[16:], uint32(b.Key.Sequence))
	endian.PutUint32(header[20:], uint32(b.Length))
	endian.PutUint32(header[headerSumStart:], UpdateChecksum(salt, header[:headerSumStart]))
	clear(destination[copy(destination, header[min(offset, HeaderSize):]):])
}

// Verify checks every byte of record.
func (b Blank) Verify(record []byte, salt uint32) error {
	if found, isBlank := ParseBlank(record, salt); !isBlank || found != b || int64(bytes.Count(record[HeaderSize:], []byte{0})) != b.Length-HeaderSize {
		return fmt.Errorf("%w: %s is purged, but its %d bytes are not a blank record", ErrCorrupt, b.Key, b.Length)
	}
	return nil
}

// ParseBlank verifies and decodes the header of a blank record at the start of data.
func ParseBlank(data []byte, salt uint32) (_ Blank, isBlank bool) {
	if len(data) < HeaderSize || string(data[:len(blankMagic)]) != blankMagic || UpdateChecksum(salt, data[:headerSumStart]) != endian.Uint32(data[headerSumStart:]) {
		return Blank{}, false
	}
	key := cluster.NeedleKey{Volume: cluster.VolumeID(endian.Uint64(data[8:])), Sequence: cluster.Sequence(endian.Uint32(data[16:]))}
	length := int64(endian.Uint32(data[20:]))
	return Blank{Key: key, Length: length}, length > 0 && length%Alignment == 0
}
