package metadata

import (
	"encoding/base64"

	"github.com/RoaringBitmap/roaring/v2"
)

// NeedleSet is an immutable set of sequence numbers in the portable Roaring format. Its zero value is the empty set.
// Decoding validates it, so a malformed set never reaches a record.
type NeedleSet struct {
	encoded string
}

// NewNeedleSet encodes bitmap.
func NewNeedleSet(bitmap *roaring.Bitmap) NeedleSet {
	if bitmap.IsEmpty() {
		return NeedleSet{}
	}
	return NeedleSet{encoded: string(EncodeBitmap(bitmap))}
}

// IsZero reports whether the set is empty.
func (s NeedleSet) IsZero() bool { return s.encoded == "" }

// GetEncodedLength returns the set's size in bytes.
func (s NeedleSet) GetEncodedLength() int { return len(s.encoded) }

// ToBitmap returns a bitmap that the caller may change.
func (s NeedleSet) ToBitmap() *roaring.Bitmap {
	bitmap, _ := DecodeBitmap([]byte(s.encoded)) // every constructor validates
	return bitmap
}

// Union returns s itself if other adds nothing, so that == detects a change.
func (s NeedleSet) Union(other NeedleSet) NeedleSet {
	if other.IsZero() || other == s {
		return s
	}
	union := s.ToBitmap()
	previousCount := union.GetCardinality()
	if union.Or(other.ToBitmap()); union.GetCardinality() == previousCount {
		return s
	}
	return NewNeedleSet(union)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s NeedleSet) MarshalBinary() ([]byte, error) { return []byte(s.encoded), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *NeedleSet) UnmarshalBinary(encoded []byte) error {
	bitmap, err := DecodeBitmap(encoded)
	if s.encoded = ""; err == nil && !bitmap.IsEmpty() {
		s.encoded = string(encoded)
	}
	return err
}

// MarshalText encodes the set as Base64, for backups.
func (s NeedleSet) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(s.encoded)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *NeedleSet) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return s.UnmarshalBinary(encoded)
}
