package metadata

// PeerMarks are versions that the other site's directory has been seen to commit.
type PeerMarks struct {
	// Imported is its version when it last sent sync records, and Confirmed its version when it last confirmed some.
	Imported  uint64 `cbor:"Imported,omitempty"`
	Confirmed uint64 `cbor:"Confirmed,omitempty"`
}
