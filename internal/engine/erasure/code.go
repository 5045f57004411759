// Package erasure plans 4+2 stripes, and encodes and decodes ranges of them. It performs no I/O.
//
// A stripe's data fragments are four contiguous runs of whole needles, so a healthy read touches one fragment.
// Reed-Solomon covers the fragments' record areas, zero-extended to the longest:
//
//	fragment 0  | needle 0 | needle 1    | needle 3 |000|
//	fragment 1  | needle 4          | needle 5 |00000000|
//	fragment 2  | needle 6 | needle 8 | needle 9        |
//	fragment 3  | needle 10     | needle 11       |00000|
//	fragment 4  | parity                                |
//	fragment 5  | parity                                |
//
// Each parity byte depends only on the four data bytes at its own offset, so any range of a fragment is decoded
// from the same range of any four others. The coding matrix (klauspost/reedsolomon's default, a systematic
// Vandermonde matrix over GF(2^8)) is part of the on-disk format and is pinned by a test.
package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/mipic/haystore/internal/cluster"
)

// Ranges holds the same byte range of each fragment, zero-extended where a data fragment ends early.
type Ranges [cluster.StripeFragments][]byte

var getCodec = sync.OnceValues(func() (reedsolomon.Encoder, error) {
	// One core codes faster than a disk transfers, so further goroutines would only disturb foreground work.
	return reedsolomon.New(cluster.DataFragments, cluster.ParityFragments, reedsolomon.WithMaxGoroutines(1))
})

// Encode overwrites the two parity ranges. All six ranges must have the same nonzero length.
func Encode(ranges Ranges) error {
	codec, err := getCodec()
	if err == nil {
		err = codec.Encode(ranges[:])
	}
	if err != nil {
		return fmt.Errorf("encode parity: %w", err)
	}
	return nil
}

// Decode computes a range of a data fragment into output. At least four of the other ranges must be present, with
// output's length; the rest are nil. Corrupt input gives corrupt output, so the caller verifies the result.
func Decode(ranges Ranges, fragment int, output []byte) error {
	if fragment < 0 || fragment >= cluster.DataFragments {
		return fmt.Errorf("decode fragment %d: expected a data fragment, 0 to %d", fragment, cluster.DataFragments-1)
	}
	for index, input := range ranges {
		if input != nil && len(input) != len(output) {
			return fmt.Errorf("decode fragment %d: fragment %d has %d bytes, expected %d", fragment, index, len(input), len(output))
		}
	}
	ranges[fragment] = output[:0]
	var required [cluster.DataFragments]bool
	required[fragment] = true
	codec, err := getCodec()
	if err == nil {
		err = codec.ReconstructSome(ranges[:], required[:])
	}
	if err != nil {
		return fmt.Errorf("decode fragment %d: %w", fragment, err)
	}
	return nil
}

// ListCombinations returns every choice of four of the available fragments, as alternatives for decoding when
// one of them may be corrupt. Choices that use the earlier entries come first.
func ListCombinations(available []int) [][cluster.DataFragments]int {
	var combinations [][cluster.DataFragments]int
	for d := range available {
		for c := range d {
			for b := range c {
				for a := range b {
					combinations = append(combinations, [...]int{available[a], available[b], available[c], available[d]})
				}
			}
		}
	}
	return combinations
}
