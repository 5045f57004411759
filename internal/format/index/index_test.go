package index

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

func appendLengths(t require.TestingT, builder *Builder, lengths []int64) *Builder {
	for _, length := range lengths {
		require.NoError(t, builder.Append(length))
	}
	return builder
}

func requireLengths(t require.TestingT, x *Index, first cluster.Sequence, lengths []int64) {
	var offset int64
	var droppedCount uint32
	expectedSequence := first
	for sequence, extent := range x.IterateFrom(0) {
		require.Equal(t, expectedSequence, sequence)
		require.Equal(t, Extent{Offset: offset, Length: lengths[sequence-first]}, extent)
		if extent.Length == 0 {
			droppedCount++
		} else {
			require.Equal(t, sequence, x.FindSequence(offset))
			require.Equal(t, sequence, x.FindSequence(extent.End()-1))
		}
		offset, expectedSequence = extent.End(), sequence+1
	}
	end := first + cluster.Sequence(len(lengths))
	require.Equal(t, []any{first, end, end, end, offset, droppedCount},
		[]any{x.GetFirst(), x.GetEnd(), expectedSequence, x.FindSequence(offset), x.GetAreaBytes(), x.CountDropped()})
	for _, outside := range []cluster.Sequence{first - 1, end} {
		_, isCovered := x.Locate(outside)
		require.False(t, isCovered)
	}
}

// drawLengths returns runs of equal lengths, which make blocks that are empty, dense, or dominated by one record.
func drawLengths(r *rapid.T) (lengths []int64) {
	units := rapid.OneOf(rapid.Int64Range(0, 2), rapid.Int64Range(0, 1000), rapid.Int64Range(0, 1<<21))
	for range rapid.IntRange(0, 12).Draw(r, "runCount") {
		lengths = append(lengths, slices.Repeat([]int64{units.Draw(r, "units") * unitSize}, rapid.IntRange(1, 150).Draw(r, "runLength"))...)
	}
	return lengths
}

func TestIndexMatchesListOfLengths(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		first, lengths := cluster.Sequence(rapid.Uint32Range(0, math.MaxUint32-2000).Draw(r, "first")), drawLengths(r)
		split := rapid.IntRange(0, len(lengths)).Draw(r, "split")
		builder := appendLengths(r, NewBuilder(first), lengths[:split])
		snapshot := builder.TakeSnapshot()
		complete := appendLengths(r, builder, lengths[split:]).Finish()
		requireLengths(r, snapshot, first, lengths[:split])
		requireLengths(r, complete, first, lengths)
		require.Len(r, complete.AppendTo(nil), complete.GetEncodedSize())

		checkpoint, err := Parse(snapshot.AppendTo(nil))
		require.NoError(r, err)
		extended := appendLengths(r, checkpoint.Extend(), lengths[split:]).Finish()
		require.Equal(r, complete.AppendTo(nil), extended.AppendTo(nil))
		requireLengths(r, checkpoint, first, lengths[:split])
	})
}

func TestSnapshotsCanBeReadDuringAppends(t *testing.T) {
	const count = 5000
	builder := NewBuilder(0)
	var latest atomic.Pointer[Index]
	latest.Store(builder.TakeSnapshot())
	var reader sync.WaitGroup
	reader.Go(func() {
		for x := latest.Load(); x.GetEnd() < count; x = latest.Load() {
			for sequence, extent := range x.IterateFrom(max(x.GetEnd(), 200) - 200) {
				assert.EqualValues(t, sequence%7*unitSize, extent.Length)
			}
		}
	})
	for sequence := range int64(count) {
		assert.NoError(t, builder.Append(sequence%7*unitSize))
		latest.Store(builder.TakeSnapshot())
	}
	reader.Wait()
}

func TestAppendEnforcesLimits(t *testing.T) {
	builder := NewBuilder(math.MaxUint32 - 2)
	require.Error(t, builder.Append(-unitSize))
	require.Error(t, builder.Append(unitSize+1))
	require.NoError(t, builder.Append(maxUnits*unitSize))
	require.Error(t, builder.Append(unitSize))
	require.NoError(t, builder.Append(0))
	require.Error(t, builder.Append(0))
	parsed, err := Parse(builder.Finish().AppendTo(nil))
	require.NoError(t, err)
	requireLengths(t, parsed, math.MaxUint32-2, []int64{maxUnits * unitSize, 0})
}

// drawImageLength returns the record length of an image whose size is log-normal with a mean of 150 KB.
func drawImageLength(random *rand.Rand) int64 {
	const sigma = 0.8
	size := 150_000 * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)
	return int64(needle.Layout{ContentLength: min(int(size), needle.MaxContentLength)}.GetRecordLength())
}

func TestImagesTakeUnderOneAndAHalfBytesEach(t *testing.T) {
	const count = 2000
	random, builder := rand.New(rand.NewPCG(1, 2)), NewBuilder(0)
	for range count {
		require.NoError(t, builder.Append(drawImageLength(random)))
	}
	require.Less(t, builder.Finish().GetEncodedSize(), count*3/2)
}

// buildGoldenIndex has two blocks: one of needles with 0 to 3 units, and one with 300, 0 and 9000.
func buildGoldenIndex(t require.TestingT) *Index {
	lengths := slices.Repeat([]int64{512, 0, 1536, 1024}, blockLength/4)
	return appendLengths(t, NewBuilder(5), append(lengths, 300*512, 0, 9000*512)).Finish()
}

func TestFormatIsPinned(t *testing.T) {
	// These bytes are on users' disks. A change needs a new format version.
	const golden = "48535801050000008800000021000000142500000000000000000000000000002800000030000000461a69a491461a69a491461a69a491461a69a491461a69a491461a69a491461a69a491461a69a4912c61091501430000000000000066cfd27b"
	require.Equal(t, golden, hex.EncodeToString(buildGoldenIndex(t).AppendTo(nil)))
}

func appendChecksum(body []byte) []byte {
	return endian.AppendUint32(slices.Clone(body), needle.UpdateChecksum(0, body))
}

func TestParseRefusesDamageAndUnknownVersion(t *testing.T) {
	encoded := buildGoldenIndex(t).AppendTo(nil)
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := Parse(damaged)
		require.ErrorIs(t, err, ErrCorrupt)
		_, err = Parse(encoded[:bit/8])
		require.ErrorIs(t, err, ErrCorrupt)
	}
	encoded[3] = byte(BlockAligned) + 1
	_, err := Parse(appendChecksum(encoded[:len(encoded)-checksumSize]))
	require.ErrorIs(t, err, ErrUnknownVersion)
}

// FuzzParse supplies a valid checksum, so that it reaches the checks behind it.
func FuzzParse(f *testing.F) {
	for _, x := range []*Index{buildGoldenIndex(f), NewBuilder(0).Finish()} {
		f.Add(x.AppendTo(nil)[:x.GetEncodedSize()-checksumSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		x, err := Parse(appendChecksum(body))
		if err != nil {
			return
		}
		require.Equal(t, appendChecksum(body), x.AppendTo(nil))
		for _, extent := range x.IterateFrom(0) {
			require.True(t, extent.Offset >= 0 && extent.Length >= 0 && extent.End() <= x.GetAreaBytes())
		}
		extended := x.Extend()
		_ = extended.Append(unitSize)
		extended.Finish()
	})
}
