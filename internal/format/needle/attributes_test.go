package needle_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

const unknownAttribute needle.AttributeType = 200

var earlierAttempts = []needle.Attempt{{Key: cluster.NeedleKey{Volume: 3, Sequence: 4}, HeaderChecksum: 5}}

func TestAttributesArePinnedAndEveryBitIsVerified(t *testing.T) {
	key, builder := cluster.NeedleKey{Volume: 1, Sequence: 2}, needletest.NewRecordBuilder([]byte("hay"), "a/b")
	builder.Header.UploadUnixMilli, builder.Header.ExpiresUnix = 1_800_000_000_000, 1_900_000_000
	require.NoError(t, builder.SetAttribute(unknownAttribute, []byte("x")))
	builder.SetEarlierAttempts(earlierAttempts)
	record := builder.Bind(key, 7).Bytes
	header, err := needle.VerifyRecord(record, key, 7)
	require.NoError(t, err)
	builder.Header.Key = key
	require.Equal(t, builder.Header, header)
	require.Equal(t, earlierAttempts, header.Layout.ListEarlierAttempts(record))
	require.Equal(t, "4e444c0300000300010000000000000002000000030000000300000000b33f71c2d400e400505c18a3011700c99b20da", hex.EncodeToString(record[:needle.HeaderSize]))
	require.Equal(t, "686179d9fc8eef612f62d1a2a07dc8010078011000030000000000000004000000050000007445b7d3", hex.EncodeToString(record[needle.HeaderSize:header.Layout.GetUnpaddedLength()]))
	for bit := range 8 * len(record) {
		damaged := bytes.Clone(record)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := needle.VerifyRecord(damaged, key, 7)
		require.ErrorIs(t, err, needle.ErrCorrupt)
	}
}

func TestAttributesChangeNoOffsetThatAnIDDetermines(t *testing.T) {
	key, content := cluster.NeedleKey{Volume: 1}, needletest.GenerateContent(1, 70_000)
	for _, length := range []int{1, 2048, 8000} {
		builder := needletest.NewRecordBuilder(content, "a/b")
		idLayout, value := builder.Header.Layout, needletest.GenerateContent(2, length)
		require.NoError(t, builder.SetAttribute(unknownAttribute, []byte("replaced")))
		require.NoError(t, builder.SetAttribute(unknownAttribute, value))
		require.Error(t, builder.SetAttribute(needle.AttributeEarlierAttempts, make([]byte, needle.MaxAttributeLength)))
		layout, record := builder.Header.Layout, builder.Bind(key, 7).Bytes
		attributes, err := layout.VerifyAttributes(key, record[layout.LocateAttributes().Offset:])
		require.NoError(t, err)
		require.Equal(t, value, attributes.FindValue(unknownAttribute))
		plain := needletest.NewRecordBuilder(content, "a/b").Bind(key, 7).Bytes
		require.EqualValues(t, 1, plain[3], "format version")
		require.Equal(t, plain[needle.HeaderSize:idLayout.GetUnpaddedLength()], record[needle.HeaderSize:idLayout.GetUnpaddedLength()])
	}
}

func TestTruncatedAttributeHasNoValue(t *testing.T) {
	encoded := needle.Attributes{1, 2, 0, 'a', 'b'}
	for length := range len(encoded) {
		require.Nil(t, encoded[:length].FindValue(1))
	}
}
