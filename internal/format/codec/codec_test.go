package codec

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

type object = map[string]any

type Embedded struct {
	Secret [4]byte `cbor:"Secret"`
}

type tuple struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Matrix [2][2]int
}

type sample struct {
	Pairs map[string]*[2]int `cbor:"Pairs,omitempty"`
	Embedded
	Count   int                        `cbor:"Count"`
	Stripes map[string]*cluster.Stripe `cbor:"Stripes"`
	Tuples  []tuple                    `json:"tuples"`
}

func mustEncode(t testing.TB, value any) []byte {
	encoded, err := cbor.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func TestArrayOfAnotherLengthIsRefused(t *testing.T) {
	for expected, input := range map[string]object{
		"11 bounds, expected 5":  {"Stripes": object{"a": object{"Bounds": make([]int, 11)}}},
		"0 bounds, expected 5":   {"Stripes": object{"a": object{"Bounds": []int{}}}},
		"3 elements, expected 2": {"Pairs": object{"a": []int{1, 2, 3}}},
		"0 elements, expected 2": {"Pairs": object{"a": []int{}}},
		"3 elements, expected 4": {"Secret": []byte{1, 2, 3}},
		"1 elements, expected 2": {"tuples": []any{[]any{"name", [][]int{{1, 2}, {3}}}}},
	} {
		require.ErrorContains(t, DecodeMessage(mustEncode(t, input), &sample{}), expected)
		require.ErrorContains(t, DecodeCommand(mustEncode(t, input), &sample{}), expected)
	}
	valid := sample{Count: 1, Stripes: map[string]*cluster.Stripe{"a": {ID: 2}, "b": nil}, Tuples: []tuple{{Name: "name"}}}
	var decoded sample
	require.NoError(t, DecodeCommand(mustEncode(t, valid), &decoded))
	require.Equal(t, valid, decoded)
}

func TestOnlyCommandsRefuseUnknownFields(t *testing.T) {
	for _, name := range []string{"Added", "count"} {
		encoded := mustEncode(t, object{name: 1})
		require.NoError(t, DecodeMessage(encoded, &sample{}))
		require.ErrorContains(t, DecodeCommand(encoded, &sample{}), "unknown field")
	}
}

func TestEncodeAtVersionOmitsNewerFieldsAndKeepsItsArgument(t *testing.T) {
	type item struct {
		Old int `cbor:"Old"`
		New int `cbor:"New,omitempty" since:"2"`
	}
	value := []map[string]item{{"a": {Old: 1, New: 2}}}
	for index, expected := range []string{`[{"a": {"Old": 1}}]`, `[{"a": {"Old": 1, "New": 2}}]`} {
		encoded, err := EncodeAtVersion(value, cluster.Version(index+1))
		require.NoError(t, err)
		actual, err := cbor.Diagnose(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(mustEncode(f, sample{Stripes: map[string]*cluster.Stripe{"a": {}}, Tuples: []tuple{{}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second sample
		if DecodeCommand(encoded, &first) == nil {
			require.NoError(t, DecodeCommand(mustEncode(t, first), &second))
			require.Equal(t, first, second)
		}
	})
}
