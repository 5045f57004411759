package needle

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// AttemptSize is the length of an encoded Attempt: volume ID (8), sequence number (4) and header checksum (4).
	AttemptSize = 16
	// MaxEarlierAttempts is the number for which SetAttribute leaves room.
	MaxEarlierAttempts       = 7
	maxEarlierAttemptsLength = attributePrefixSize + MaxEarlierAttempts*AttemptSize
)

// Attempt is one append of an upload.
type Attempt struct {
	Key cluster.NeedleKey `cbor:"Key"`
	// HeaderChecksum distinguishes the record from another under the same Key, which a writer reuses after a rollback of its memory.
	HeaderChecksum uint32 `cbor:"HeaderChecksum"`
}

// GetAttempt identifies the record that has the header h in a volume with salt.
func (h Header) GetAttempt(salt uint32) Attempt {
	var encoded [HeaderSize]byte
	h.encode(encoded[:], salt)
	return Attempt{Key: h.Key, HeaderChecksum: endian.Uint32(encoded[headerSumStart:])}
}

// GetHeaderChecksum returns the Attempt.HeaderChecksum of an unverified record, or zero if that is truncated.
func GetHeaderChecksum(record []byte) uint32 {
	if len(record) < HeaderSize {
		return 0
	}
	return endian.Uint32(record[headerSumStart:])
}

// EncodeAttempts appends attempts to encoded.
func EncodeAttempts(encoded []byte, attempts ...Attempt) []byte {
	for _, attempt := range attempts {
		encoded = endian.AppendUint64(encoded, uint64(attempt.Key.Volume))
		encoded = endian.AppendUint32(endian.AppendUint32(encoded, uint32(attempt.Key.Sequence)), attempt.HeaderChecksum)
	}
	return encoded
}

// ParseAttempts decodes the result of EncodeAttempts. It ignores a truncated last element.
func ParseAttempts(encoded []byte) (attempts []Attempt) {
	for element := range slices.Chunk(encoded[:len(encoded)/AttemptSize*AttemptSize], AttemptSize) {
		key := cluster.NeedleKey{Volume: cluster.VolumeID(endian.Uint64(element)), Sequence: cluster.Sequence(endian.Uint32(element[8:]))}
		attempts = append(attempts, Attempt{Key: key, HeaderChecksum: endian.Uint32(element[12:])})
	}
	return attempts
}

// SetEarlierAttempts makes the next records name attempts, of which there are at most MaxEarlierAttempts.
func (b *RecordBuilder) SetEarlierAttempts(attempts []Attempt) {
	b.setAttributes(b.attributes.replaceValue(AttributeEarlierAttempts, EncodeAttempts(nil, attempts...)))
}

// ListEarlierAttempts returns the attempts that a verified record supersedes. None of them has an ID.
func (l Layout) ListEarlierAttempts(record []byte) []Attempt {
	if l.AttributeLength == 0 {
		return nil
	}
	return ParseAttempts(Attributes(record[l.LocateAttributes().Offset:][:l.AttributeLength]).FindValue(AttributeEarlierAttempts))
}
