package metadata

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
)

// RetryGroupVolume groups the links with a Retry by the checksum of their copies. It sorts before ContentGroupVolume, where
// a leader records the first attempt before it deletes such a link, so a reader in key order misses neither.
const RetryGroupVolume = ContentGroupVolume - 1

// Retry says that a first attempt may have skipped the register into which a later request has stored a needle.
type Retry struct {
	// Key is that of the register.
	Key [16]byte `json:"Key"`
	// Site and Writer name the only process that can have taken the first attempt.
	Site   cluster.Site      `json:"Site"`
	Writer cluster.ProcessID `json:"Writer"`
	// FirstUnixMilli is when the first attempt was sent, by the clock of Writer.
	FirstUnixMilli int64 `json:"FirstUnixMilli"`
}

// EncodeAttribute returns the fields in order, little-endian, as a needle stores them.
func (r Retry) EncodeAttribute() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, r) // all fields have a fixed size
	return encoded
}

// DecodeRetry returns the zero value for an absent attribute.
func DecodeRetry(attribute []byte) (retry Retry) {
	_, _ = binary.Decode(attribute, binary.LittleEndian, &retry) // a short attribute sets no field
	return retry
}

// NewLink returns the record of the retry that has stored the object unsignedID with checksum.
func (r Retry) NewLink(unsignedID string, checksum uint32) CopyLink {
	return CopyLink{Object: NewGroupKey(RetryGroupVolume, checksum), CopyID: unsignedID, Retry: r}
}
