package metadata

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// EncodeBitmap returns the portable Roaring format, in which messages and files carry tombstones. It first optimizes
// bitmap, because validation rejects some containers that are larger than necessary.
func EncodeBitmap(bitmap *roaring.Bitmap) []byte {
	bitmap.RunOptimize()
	encoded, _ := bitmap.ToBytes() // writes to memory
	return encoded
}

// DecodeBitmap validates and decodes the portable Roaring format. An empty input decodes to the empty set.
func DecodeBitmap(encoded []byte) (*roaring.Bitmap, error) {
	bitmap := roaring.New()
	if len(encoded) == 0 {
		return bitmap, nil
	}
	// The bitmap refers to its bytes, which must not keep a whole file or message in memory.
	if _, err := bitmap.FromUnsafeBytes(slices.Clone(encoded)); err != nil {
		return nil, fmt.Errorf("decode bitmap: %w", err)
	}
	if err := bitmap.Validate(); err != nil {
		return nil, fmt.Errorf("validate bitmap: %w", err)
	}
	return bitmap, nil
}
