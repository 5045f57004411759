// Package erasure plans stripes, and encodes and decodes ranges of them. It performs no I/O.
//
// A stripe's data fragments are contiguous runs of whole needles, so a healthy read touches one fragment.
// Reed-Solomon covers the fragments' record areas, zero-extended to the longest. With a width of four:
//
//	fragment 0  | needle 0 | needle 1    | needle 3 |000|
//	fragment 1  | needle 4          | needle 5 |00000000|
//	fragment 2  | needle 6 | needle 8 | needle 9        |
//	fragment 3  | needle 10     | needle 11       |00000|
//	fragment 4  | parity                                |
//	fragment 5  | parity                                |
//
// Each parity byte depends only on the data bytes at its own offset, so any range of a fragment is decoded from the same
// range of as many others as the stripe has data fragments. The coding matrix (klauspost/reedsolomon's default, a
// systematic Vandermonde matrix over GF(2^8)) is part of the on-disk format and is pinned by a test.
package erasure

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/mipic/haystore/internal/cluster"
)

// Ranges holds the same byte range of each fragment of a stripe, zero-extended where a data fragment ends early.
type Ranges [][]byte

// NewRanges returns empty ranges for a stripe with width data fragments.
func NewRanges(width int) Ranges { return make(Ranges, width+cluster.ParityFragments) }

func (r Ranges) getWidth() int { return len(r) - cluster.ParityFragments }

// codecs is indexed by width.
var codecs = func() (getters [cluster.WideWidth + 1]func() (reedsolomon.Encoder, error)) {
	for width := range getters {
		getters[width] = sync.OnceValues(func() (reedsolomon.Encoder, error) {
			// One core codes faster than a disk transfers, so further goroutines would only disturb foreground work.
			return reedsolomon.New(width, cluster.ParityFragments, reedsolomon.WithMaxGoroutines(1))
		})
	}
	return getters
}()

func getCodec(width int) (reedsolomon.Encoder, error) {
	if width < cluster.NarrowWidth || width > cluster.WideWidth {
		return nil, fmt.Errorf("width is %d, expected %d to %d", width, cluster.NarrowWidth, cluster.WideWidth)
	}
	return codecs[width]()
}

// Encode overwrites the two parity ranges. All ranges must have the same nonzero length.
func Encode(ranges Ranges) error {
	codec, err := getCodec(ranges.getWidth())
	if err == nil {
		err = codec.Encode(ranges)
	}
	if err != nil {
		return fmt.Errorf("encode parity: %w", err)
	}
	return nil
}

// Decode computes a range of a data fragment into output. At most one of the other ranges may be nil, and the rest must have
// output's length. Corrupt input gives corrupt output, so the caller verifies the result.
func Decode(ranges Ranges, fragment int, output []byte) error {
	width := ranges.getWidth()
	if fragment < 0 || fragment >= width {
		return fmt.Errorf("decode fragment %d: expected a data fragment, 0 to %d", fragment, width-1)
	}
	for index, input := range ranges {
		if input != nil && len(input) != len(output) {
			return fmt.Errorf("decode fragment %d: fragment %d has %d bytes, expected %d", fragment, index, len(input), len(output))
		}
	}
	ranges, required := slices.Clone(ranges), make([]bool, width)
	ranges[fragment], required[fragment] = output[:0], true
	codec, err := getCodec(width)
	if err == nil {
		err = codec.ReconstructSome(ranges, required)
	}
	if err != nil {
		return fmt.Errorf("decode fragment %d: %w", fragment, err)
	}
	return nil
}

// ListCombinations returns every choice of count of the available fragments, as alternatives for decoding when
// one of them may be corrupt. Choices that use the earlier entries come first.
func ListCombinations(available []int, count int) (combinations [][]int) {
	if count == 0 {
		return [][]int{nil}
	}
	for last := count - 1; last < len(available); last++ {
		for _, earlier := range ListCombinations(available[:last], count-1) {
			combinations = append(combinations, append(earlier, available[last]))
		}
	}
	return combinations
}
