package cluster

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// A stripe's width is its number of data fragments, which is also the number of inputs of a decode. Directories choose
// one of these two. Stores and gateways support those in between too.
const (
	NarrowWidth = 4
	// WideWidth needs cluster version 6.
	WideWidth = 10
	// ParityFragments is the same for every width.
	ParityFragments = 2
	NarrowFragments = NarrowWidth + ParityFragments
	WideFragments   = WideWidth + ParityFragments
)

// Stripe describes one Reed-Solomon encoding of a sealed volume in one site.
type Stripe struct {
	// ID is the job that first built the stripe. Fragments with different IDs never decode together.
	ID     JobID        `cbor:"ID"`
	Bounds StripeBounds `cbor:"Bounds"`
}

// GetWidth returns the number of data fragments.
func (s Stripe) GetWidth() int { return s.Bounds.getWidth() }

// CountFragments includes the parity fragments.
func (s Stripe) CountFragments() int { return s.GetWidth() + ParityFragments }

// GetLength returns the end of the last data fragment.
func (s Stripe) GetLength() Sequence { return s.Bounds[s.GetWidth()] }

// ListBounds returns one bound more than the width.
func (s Stripe) ListBounds() []Sequence { return s.Bounds[:s.GetWidth()+1] }

// GetForm returns the form of the fragment with the given index.
func (s Stripe) GetForm(fragment uint8) Form {
	if int(fragment) < s.GetWidth() {
		return DataFragment
	}
	return ParityFragment
}

// FindFragment returns the index of the data fragment whose range includes sequence.
func (s Stripe) FindFragment(sequence Sequence) int {
	fragment := 0
	for last := s.GetWidth() - 1; fragment < last && sequence >= s.Bounds[fragment+1]; {
		fragment++
	}
	return fragment
}

// StripeBounds divides a volume: data fragment i holds the sequence numbers from bound i up to, and excluding, bound i+1.
// The elements after the last bound are zero. No empty volume gets a wide stripe, so they determine the width.
type StripeBounds [WideWidth + 1]Sequence

func (b StripeBounds) getWidth() int {
	width := WideWidth
	for width > NarrowWidth && b[width] == 0 {
		width--
	}
	return width
}

// MarshalCBOR omits the unused elements. A build of cluster version 5 accepts only the five of a narrow stripe.
func (b StripeBounds) MarshalCBOR() ([]byte, error) { return cbor.Marshal(b[:b.getWidth()+1]) }

// UnmarshalCBOR refuses a width that this build does not support.
func (b *StripeBounds) UnmarshalCBOR(encoded []byte) error {
	*b = StripeBounds{}
	bounds := b[:0]
	if err := cbor.Unmarshal(encoded, &bounds); err != nil {
		return err
	}
	if copy(b[:], bounds); len(bounds) != b.getWidth()+1 {
		return fmt.Errorf("stripe has %d bounds, expected %d, or up to %d of which the last is not zero", len(bounds), NarrowWidth+1, WideWidth+1)
	}
	return nil
}
