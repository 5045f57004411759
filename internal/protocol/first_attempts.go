package protocol

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls that find the first attempts of retried uploads. They need cluster version 6. See docs/design/upload-tokens.md.
var (
	// FindFirstAttempts has the directory of the writer's site ask the writer, or search its volumes.
	FindFirstAttempts = NewDirectoryMethod[FirstAttemptsRequest, FirstAttempts]("FindFirstAttempts", AllowRemoteDirectory|LeaderOnly)
	// ListFirstAttempts asks the writer, which afterwards takes no first attempt with any of the keys.
	ListFirstAttempts = NewNodeMethod[FirstAttemptsRequest, FirstAttempts]("ListFirstAttempts", AllowLocalDirectory)
)

// FirstAttemptsRequest has at most MaxOutcomeBatch queries.
type FirstAttemptsRequest struct {
	Writer  cluster.ProcessID   `cbor:"Writer"`
	Queries []FirstAttemptQuery `cbor:"Queries"`
	// IsWriterFenced is set once Writer has been gone for so long that it acknowledges none of these attempts any more.
	IsWriterFenced bool `cbor:"IsWriterFenced,omitempty"`
}

// FirstAttemptQuery has fields of a metadata.Retry.
type FirstAttemptQuery struct {
	Key            RegisterKey `cbor:"Key"`
	FirstUnixMilli int64       `cbor:"FirstUnixMilli"`
}

// EncodeAttribute returns the fields in order, little-endian, as a needle stores them.
func (q FirstAttemptQuery) EncodeAttribute() []byte {
	return binary.LittleEndian.AppendUint64(q.Key[:], uint64(q.FirstUnixMilli))
}

// DecodeFirstAttempt returns the zero value for an absent attribute.
func DecodeFirstAttempt(attribute []byte) (query FirstAttemptQuery) {
	_, _ = binary.Decode(attribute, binary.LittleEndian, &query) // a short attribute sets no field
	return query
}

// FirstAttempts answers a FirstAttemptsRequest.
type FirstAttempts struct {
	// Results parallels the queries, unless IsWriterGone is set.
	Results []FirstAttempt `cbor:"Results,omitempty"`
	// IsWriterGone asks for a repeat, in the end with IsWriterFenced.
	IsWriterGone bool `cbor:"IsWriterGone,omitempty"`
}

// FirstAttempt is undecided if it is zero.
type FirstAttempt struct {
	// IsComplete means that UnsignedIDs has each needle that the attempt has acknowledged or ever will.
	IsComplete  bool     `cbor:"IsComplete,omitempty"`
	UnsignedIDs []string `cbor:"UnsignedIDs,omitempty"`
	// HasOtherTime means that the needles are from a request with the key and another FirstUnixMilli, which the retry does not supersede.
	HasOtherTime bool `cbor:"HasOtherTime,omitempty"`
	// IsEvicted means that only a search of the writer's volumes can decide the attempt.
	IsEvicted bool `cbor:"IsEvicted,omitempty"`
}
