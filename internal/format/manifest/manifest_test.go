package manifest

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

var example = Manifest{Size: PartSize + 1, Parts: []Part{
	{Needle: cluster.NeedleKey{Volume: 0x0102030405060708, Sequence: 9}, Checksum: 0xaabbccdd},
	{Needle: cluster.NeedleKey{Volume: 10, Sequence: 11}, Checksum: 12},
}}

func TestFormatIsPinned(t *testing.T) {
	const expected = "4d414e01" + "0100000100000000" + "080706050403020109000000ddccbbaa" + "0a000000000000000b0000000c000000"
	require.Equal(t, expected, hex.EncodeToString(example.Encode()))
	require.LessOrEqual(t, PartSize, needle.MaxContentLength)
	decoded, err := Decode(example.Encode(), example.Size, example.ComputeChecksum())
	require.NoError(t, err)
	require.Equal(t, example, decoded)
}

func TestDecodeRefusesAnotherObjectOrVersion(t *testing.T) {
	encoded, checksum := example.Encode(), example.ComputeChecksum()
	_, err := Decode(encoded, example.Size+1, checksum)
	require.ErrorIs(t, err, needle.ErrCorrupt)
	_, err = Decode(encoded, example.Size, checksum+1)
	require.ErrorIs(t, err, needle.ErrCorrupt)
	encoded[3]++
	_, err = Decode(encoded, example.Size, checksum)
	require.ErrorContains(t, err, "format version 2")
}

func TestConcatenateChecksums(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.SliceOf(rapid.Byte()).Draw(t, "first")
		second := append(rapid.SliceOf(rapid.Byte()).Draw(t, "second"), make([]byte, rapid.IntRange(0, 1<<18).Draw(t, "padding"))...)
		firstSum := needle.UpdateChecksum(0, first)
		require.Equal(t, needle.UpdateChecksum(firstSum, second), concatenateChecksums(firstSum, needle.UpdateChecksum(0, second), len(second)))
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(example.Encode(), uint32(example.Size), example.ComputeChecksum())
	f.Fuzz(func(t *testing.T, encoded []byte, size, checksum uint32) {
		if decoded, err := Decode(encoded, int64(size), checksum); err == nil {
			require.Equal(t, encoded, decoded.Encode())
		}
	})
}
