package erasure

import (
	"crypto/subtle"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
)

// PurgedStripe decodes a stripe in which a purge has replaced needles by blank records, or is doing so.
//
// A purge patches the parity fragments first, and then the data fragment. So every fragment that lags can be brought
// up to date in memory, and a decode needs no more inputs at any step. The exception is stale parity, which still encodes a
// needle that its data fragment has lost. It gives wrong bytes in that range, which fail verification.
type PurgedStripe struct {
	Volume cluster.VolumeID
	Salt   uint32
	// Indexes is needed only if HasPurgedNeedles.
	Indexes []*index.Index
	// Purged has the needles that each parity fragment encodes as blank records. An entry may be nil.
	Purged [cluster.ParityFragments]*roaring.Bitmap
}

// blankRange is the intersection of a purged needle with the decoded range.
type blankRange struct {
	fragment, start int
	bytes           []byte
	// laggingParities lists the input fragments that still encode the needle.
	laggingParities []int
}

// HasPurgedNeedles reports whether Decode differs from the package's.
func (s PurgedStripe) HasPurgedNeedles() bool {
	return slices.ContainsFunc(s.Purged[:], func(purged *roaring.Bitmap) bool { return purged != nil && !purged.IsEmpty() })
}

// Decode is the package's Decode for as many ranges as the width, which start at offset. It does not change them. The output for a
// purged needle is undefined.
func (s PurgedStripe) Decode(ranges Ranges, offset int64, fragment int, output []byte) error {
	if !s.HasPurgedNeedles() {
		return Decode(ranges, fragment, output)
	}
	blanks := s.listBlankRanges(ranges, index.Extent{Offset: offset, Length: int64(len(output))}, fragment)
	if len(blanks) == 0 || slices.ContainsFunc(ranges[:], func(input []byte) bool { return input != nil && len(input) != len(output) }) {
		return Decode(ranges, fragment, output)
	}
	ranges = slices.Clone(ranges)
	for input := range ranges {
		ranges[input] = slices.Clone(ranges[input])
	}
	for _, blank := range blanks {
		if err := blank.updateInputs(ranges); err != nil {
			return err
		}
	}
	err := Decode(ranges, fragment, output)
	for _, blank := range blanks {
		// The lagging parity depends on an absent needle. The blank record replaces it as an input.
		if err == nil && ranges[blank.fragment] == nil && len(blank.laggingParities) > 0 {
			inputs := blank.sliceRanges(ranges)
			inputs[blank.fragment] = blank.bytes
			for _, parity := range blank.laggingParities {
				inputs[parity] = nil
			}
			err = Decode(inputs, fragment, output[blank.start:][:len(blank.bytes)])
		}
	}
	return err
}

// listBlankRanges returns the needles of fragments other than target that an input parity has purged.
func (s PurgedStripe) listBlankRanges(ranges Ranges, extent index.Extent, target int) (blanks []blankRange) {
	for fragment, needles := range s.Indexes {
		for sequence, record := range needles.IterateFrom(needles.FindSequence(extent.Offset)) {
			if fragment == target || record.Offset >= extent.End() {
				break
			}
			start, end := max(record.Offset, extent.Offset), min(record.End(), extent.End())
			blank, isPurged := blankRange{fragment: fragment, start: int(start - extent.Offset)}, false
			for parity, purged := range s.Purged {
				switch {
				case ranges[ranges.getWidth()+parity] == nil:
				case purged != nil && purged.Contains(uint32(sequence)):
					isPurged = true
				default:
					blank.laggingParities = append(blank.laggingParities, ranges.getWidth()+parity)
				}
			}
			if isPurged && start < end {
				blank.bytes = make([]byte, end-start)
				needle.Blank{Key: cluster.NeedleKey{Volume: s.Volume, Sequence: sequence}, Length: record.Length}.Fill(blank.bytes, start-record.Offset, s.Salt)
				blanks = append(blanks, blank)
			}
		}
	}
	return blanks
}

func (b blankRange) sliceRanges(ranges Ranges) Ranges {
	sliced := make(Ranges, len(ranges))
	for fragment, input := range ranges {
		if input != nil {
			sliced[fragment] = input[b.start:][:len(b.bytes)]
		}
	}
	return sliced
}

// updateInputs purges the needle from ranges, if its data fragment is among them.
func (b blankRange) updateInputs(ranges Ranges) error {
	sliced := b.sliceRanges(ranges)
	if sliced[b.fragment] != nil && len(b.laggingParities) > 0 {
		deltas := make(Ranges, len(ranges))
		for fragment := range deltas {
			deltas[fragment] = make([]byte, len(b.bytes))
		}
		subtle.XORBytes(deltas[b.fragment], sliced[b.fragment], b.bytes)
		if err := Encode(deltas); err != nil {
			return err
		}
		for _, parity := range b.laggingParities {
			subtle.XORBytes(sliced[parity], sliced[parity], deltas[parity])
		}
	}
	copy(sliced[b.fragment], b.bytes)
	return nil
}
