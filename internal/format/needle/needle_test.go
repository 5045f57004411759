package needle_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

const testSalt = 0x5a175a17

var testKey = cluster.NeedleKey{Volume: 0x0123456789abcdef, Sequence: 7}

func TestFormatIsPinned(t *testing.T) {
	// These bytes are on users' disks. A change needs a new format version.
	const (
		goldenRecord    = "4e444c0100000300efcdab896745230107000000090000000900000000000000839206e300505c18a30100002c6b645f31323334353637383908be9260612f6259630347"
		goldenSecondSum = "312e1691"
	)
	builder := needletest.NewRecordBuilder([]byte("123456789"), "a/b")
	builder.Header.UploadUnixMilli = 1_800_000_000_000
	record := builder.Bind(testKey, testSalt).Bytes
	require.Len(t, record, 512)
	require.Equal(t, goldenRecord, hex.EncodeToString(bytes.TrimRight(record, "\x00")))
	record = needletest.BuildRecord(testKey, testSalt, make([]byte, 65_537))
	require.Equal(t, goldenSecondSum, hex.EncodeToString(record[48+65_536+4+1:][:4]))
}

func TestOverheadOfImagesIsUnderThreePerMille(t *testing.T) {
	contentBytes, recordBytes := 0, 0
	for length := 100_000; length <= 200_000; length++ {
		contentBytes += length
		recordBytes += needle.Layout{ContentLength: length}.GetRecordLength()
	}
	require.Less(t, float64(recordBytes)/float64(contentBytes), 1.003)
}

// drawLength favors the boundaries of chunks.
func drawLength(r *rapid.T, label string, limit int) int {
	length := rapid.IntRange(0, 3).Draw(r, label+"Chunks")*needle.ChunkSize +
		rapid.OneOf(rapid.IntRange(-1, 1), rapid.IntRange(0, needle.ChunkSize)).Draw(r, label+"Bytes")
	return min(max(length, 0), limit)
}

func TestEveryRangeVerifiesFromItsSpanAlone(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		content := needletest.GenerateContent(1, drawLength(r, "content", needle.MaxContentLength))
		mediaType := string(needletest.GenerateContent(2, rapid.IntRange(0, needle.MaxMediaTypeLength).Draw(r, "mediaTypeLength")))
		builder := needle.NewRecordBuilder(drawLength(r, "capacity", len(content)), mediaType)
		defer builder.Release()
		reader := iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(content)))
		require.NoError(r, builder.FillContent(reader, drawLength(r, "firstFill", len(content))))
		require.NoError(r, builder.FillContent(reader, len(content)))
		require.Equal(r, io.EOF, builder.FillContent(reader, len(content)+1000))
		record := builder.Bind(testKey, testSalt)
		defer record.Release()

		header, err := needle.VerifyRecord(record.Bytes, testKey, testSalt)
		require.NoError(r, err)
		layout := needle.Layout{ContentLength: len(content), MediaTypeLength: len(mediaType)}
		checksum := crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))
		require.Equal(r, needle.Header{Key: testKey, Layout: layout, ObjectSize: int64(len(content)), ObjectChecksum: checksum}, header)
		require.Len(r, record.Bytes, layout.GetRecordLength())
		storedType, err := layout.VerifyMediaType(testKey, record.Bytes[layout.LocateMediaType().Offset:])
		require.NoError(r, err)
		require.Equal(r, mediaType, string(storedType))

		requested := needle.Span{Offset: drawLength(r, "offset", len(content))}
		requested.Length = drawLength(r, "length", len(content)-requested.Offset)
		span := layout.LocateContent(requested)
		require.LessOrEqual(r, span.Length, requested.Length+2*needle.ChunkSize+6*needle.SumSize)
		data := slices.Clone(record.Bytes[span.Offset:span.End()])
		pieces, _, err := layout.VerifyContent(testKey, requested, data, nil)
		require.NoError(r, err)
		require.True(r, bytes.Equal(content[requested.Offset:requested.End()], bytes.Join(pieces, nil)))

		_, _, err = layout.VerifyContent(testKey, requested, data[:len(data)-1], nil)
		require.ErrorIs(r, err, needle.ErrCorrupt)
		for _, otherKey := range []cluster.NeedleKey{{Volume: testKey.Volume, Sequence: 8}, {Volume: 1, Sequence: testKey.Sequence}} {
			_, _, err = layout.VerifyContent(otherKey, requested, data, nil)
			require.ErrorIs(r, err, needle.ErrCorrupt)
		}
		data[rapid.IntRange(0, len(data)-1).Draw(r, "damagedOffset")] ^= 4
		pieces, _, err = layout.VerifyContent(testKey, requested, data, nil)
		require.ErrorIs(r, err, needle.ErrCorrupt)
		require.Empty(r, pieces)
	})
}

func TestChunkDoesNotVerifyAtAnotherOffset(t *testing.T) {
	layout := needle.Layout{ContentLength: 3 * needle.ChunkSize}
	record := needletest.BuildRecord(testKey, testSalt, make([]byte, layout.ContentLength))
	second, third := needle.Span{Offset: needle.ChunkSize, Length: 1}, needle.Span{Offset: 2 * needle.ChunkSize, Length: 1}
	_, _, err := layout.VerifyContent(testKey, third, record[layout.LocateContent(second).Offset:], nil)
	require.ErrorIs(t, err, needle.ErrCorrupt)
}

func TestEveryBitOfRecordIsVerified(t *testing.T) {
	record := needletest.NewRecordBuilder([]byte("content"), "a/b").Bind(testKey, testSalt).Bytes
	for bit := range 8 * len(record) {
		record[bit/8] ^= 1 << (bit % 8)
		_, err := needle.VerifyRecord(record, testKey, testSalt)
		require.ErrorIs(t, err, needle.ErrCorrupt, "bit %d", bit)
		record[bit/8] ^= 1 << (bit % 8)
		_, err = needle.VerifyRecord(record[:bit/8], testKey, testSalt)
		require.ErrorIs(t, err, needle.ErrCorrupt)
	}
	_, err := needle.VerifyRecord(record, testKey, testSalt+1)
	require.ErrorIs(t, err, needle.ErrCorrupt)
}

func TestBindingAgainLeavesFirstRecordIntact(t *testing.T) {
	builder := needletest.NewRecordBuilder(needletest.GenerateContent(1, needle.MaxContentLength), "a/b")
	otherKey := cluster.NeedleKey{Volume: 2, Sequence: 3}
	first, second := builder.Bind(testKey, testSalt), builder.Bind(otherKey, 4)
	builder.Release()
	_, err := needle.VerifyRecord(first.Bytes, testKey, testSalt)
	require.NoError(t, err)
	_, err = needle.VerifyRecord(second.Bytes, otherKey, 4)
	require.NoError(t, err)
}

func repairHeaderChecksum(record []byte) {
	const end = needle.HeaderSize - needle.SumSize
	binary.LittleEndian.PutUint32(record[end:], needle.UpdateChecksum(testSalt, record[:end]))
}

func TestUnknownVersionIsRefusedButNotAsCorruption(t *testing.T) {
	record := needletest.BuildRecord(testKey, testSalt, nil)
	record[3] = 5
	repairHeaderChecksum(record)
	_, err := needle.ParseHeader(record, testSalt)
	require.ErrorContains(t, err, "version 5")
	require.NotErrorIs(t, err, needle.ErrCorrupt)
}

// FuzzVerifyRecord supplies a valid header checksum, so that it reaches the checks behind it.
func FuzzVerifyRecord(f *testing.F) {
	f.Add(needletest.NewRecordBuilder([]byte("content"), "a/b").Bind(testKey, testSalt).Bytes)
	f.Fuzz(func(t *testing.T, input []byte) {
		record := slices.Clone(input)
		if len(record) >= needle.HeaderSize {
			repairHeaderChecksum(record)
		}
		if header, err := needle.VerifyRecord(record, testKey, testSalt); err == nil {
			require.LessOrEqual(t, header.Layout.GetRecordLength(), len(record))
		}
	})
}
