package cluster

import (
	"encoding/hex"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestStripeBoundsEncodeTheirWidth(t *testing.T) {
	for expected, bounds := range map[string]StripeBounds{
		"850000000000":             {},
		"850001010203":             {0, 1, 1, 2, 3},
		"8b0001020303030303030303": {0, 1, 2, 3, 3, 3, 3, 3, 3, 3, 3},
	} {
		encoded, err := cbor.Marshal(bounds)
		require.NoError(t, err)
		require.Equal(t, expected, hex.EncodeToString(encoded))
		decoded := StripeBounds{WideWidth: 1}
		require.NoError(t, cbor.Unmarshal(encoded, &decoded))
		require.Equal(t, bounds, decoded)
		require.Equal(t, len(encoded)-2, Stripe{Bounds: decoded}.GetWidth())
	}
}

func TestStripeBoundsOfAnUnsupportedWidthAreRefused(t *testing.T) {
	for _, bounds := range [][]Sequence{{}, {0, 1, 2, 3}, {0, 1, 2, 3, 4, 0}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}} {
		encoded, err := cbor.Marshal(bounds)
		require.NoError(t, err)
		require.Error(t, cbor.Unmarshal(encoded, new(StripeBounds)), "%v", bounds)
	}
}

func TestFindFragmentSkipsEmptyFragments(t *testing.T) {
	stripe := Stripe{Bounds: StripeBounds{0, 2, 2, 3, 4, 5, 6, 7, 8, 9, 11}}
	for sequence, expected := range []int{0, 0, 2, 3, 4, 5, 6, 7, 8, 9, 9, 9} {
		require.Equal(t, expected, stripe.FindFragment(Sequence(sequence)))
	}
}
