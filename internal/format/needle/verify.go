package needle

import (
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// mediaTypeIndex takes the place of a chunk index in the binding of the media type's sum.
const mediaTypeIndex = -1

// computeBinding hashes a chunk's identity with the SplitMix64 finalizer.
func computeBinding(key cluster.NeedleKey, chunkIndex int) uint32 {
	mix := func(x uint64) uint64 {
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	position := uint64(key.Sequence)<<32 | uint64(uint32(chunkIndex))
	return uint32(mix(mix(uint64(key.Volume)+0x9e3779b97f4a7c15) ^ position))
}

// VerifyContent verifies a range of the content. data must start at l.LocateContent(content).Offset in the
// record and cover that span. It appends the pieces of the range, which alias data, to pieces. checksum is the
// CRC32C of the content up to the end of the range's last chunk.
func (l Layout) VerifyContent(key cluster.NeedleKey, content Span, data []byte, pieces [][]byte) (_ [][]byte, checksum uint32, err error) {
	span := l.LocateContent(content)
	if len(data) < span.Length {
		return pieces, 0, fmt.Errorf("%w: %s has %d bytes at offset %d, expected %d", ErrCorrupt, key, len(data), span.Offset, span.Length)
	}
	first, last := l.findChunks(content)
	if first > 0 {
		checksum = endian.Uint32(data) ^ computeBinding(key, first-1)
	}
	verified := pieces
	for index := first; index <= last; index++ {
		chunk := l.LocateChunk(index)
		stored := data[chunk.Offset-span.Offset:]
		checksum = UpdateChecksum(checksum, stored[:chunk.Length])
		if endian.Uint32(stored[chunk.Length:]) != checksum^computeBinding(key, index) {
			return pieces, 0, fmt.Errorf("%w: %s has a checksum mismatch in chunk %d", ErrCorrupt, key, index)
		}
		start := index * ChunkSize
		verified = append(verified, stored[max(content.Offset-start, 0):min(content.End()-start, chunk.Length)])
	}
	return verified, checksum, nil
}

// VerifyMediaType verifies and returns the media type. data must start at l.LocateMediaType().Offset.
func (l Layout) VerifyMediaType(key cluster.NeedleKey, data []byte) ([]byte, error) {
	return verifySection(key, data, l.MediaTypeLength, mediaTypeIndex, "media type")
}

// verifySection verifies and returns the first length bytes of data, which their sum follows.
func verifySection(key cluster.NeedleKey, data []byte, length, bindingIndex int, name string) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	if len(data) < length+SumSize ||
		endian.Uint32(data[length:]) != UpdateChecksum(0, data[:length])^computeBinding(key, bindingIndex) {
		return nil, fmt.Errorf("%w: %s has a checksum mismatch in its %s", ErrCorrupt, key, name)
	}
	return data[:length], nil
}

// VerifyRecord verifies every byte of the padded record at the start of data, and that it is the needle key.
func VerifyRecord(data []byte, key cluster.NeedleKey, salt uint32) (Header, error) {
	header, err := ParseHeader(data, salt)
	if err != nil {
		return Header{}, err
	}
	layout := header.Layout
	if header.Key != key || len(data) < layout.GetRecordLength() {
		return Header{}, fmt.Errorf("%w: found %d of the %d bytes of %s, expected %s", ErrCorrupt, len(data), layout.GetRecordLength(), header.Key, key)
	}
	var pieces [MaxContentLength / ChunkSize][]byte
	_, checksum, err := layout.VerifyContent(key, Span{Length: layout.ContentLength}, data[HeaderSize:], pieces[:0])
	if err != nil {
		return Header{}, err
	}
	if header.Kind != KindManifest && checksum != header.ObjectChecksum {
		return Header{}, fmt.Errorf("%w: %s has content checksum %08x, its header says %08x", ErrCorrupt, key, checksum, header.ObjectChecksum)
	}
	if _, err := layout.VerifyMediaType(key, data[layout.LocateMediaType().Offset:]); err != nil {
		return Header{}, err
	}
	if _, err := layout.VerifyAttributes(key, data[layout.LocateAttributes().Offset:]); err != nil {
		return Header{}, err
	}
	if slices.ContainsFunc(data[layout.GetUnpaddedLength():layout.GetRecordLength()], func(b byte) bool { return b != 0 }) {
		return Header{}, fmt.Errorf("%w: %s has nonzero padding", ErrCorrupt, key)
	}
	return header, nil
}
