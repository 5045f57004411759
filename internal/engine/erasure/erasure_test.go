package erasure

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
)

func encodeRandomRanges(t testing.TB, width, length int) Ranges {
	ranges := NewRanges(width)
	for fragment := range ranges {
		ranges[fragment] = needletest.GenerateContent(uint64(fragment), length)
	}
	require.NoError(t, Encode(ranges))
	return ranges
}

func TestCodingMatrixIsPinned(t *testing.T) {
	ranges := Ranges{{1, 0, 0, 0, 200}, {0, 1, 0, 0, 201}, {0, 0, 1, 0, 7}, {0, 0, 0, 1, 99}, make([]byte, 5), make([]byte, 5)}
	require.NoError(t, Encode(ranges))
	require.Equal(t, []byte{27, 28, 18, 20, 207}, ranges[4])
	require.Equal(t, []byte{28, 27, 20, 18, 141}, ranges[5])
}

func TestWideCodingMatrixIsPinned(t *testing.T) {
	ranges := NewRanges(cluster.WideWidth)
	for fragment := range ranges {
		ranges[fragment] = make([]byte, cluster.WideFragments)
		ranges[fragment][fragment] = 1
	}
	require.NoError(t, Encode(ranges))
	require.Equal(t, []byte{129, 150, 175, 184, 210, 196, 254, 232, 3, 2, 0, 0}, ranges[10])
	require.Equal(t, []byte{150, 129, 184, 175, 196, 210, 232, 254, 2, 3, 0, 0}, ranges[11])
}

func TestAnyEnoughFragmentsDecodeAnyRange(t *testing.T) {
	for _, width := range []int{cluster.NarrowWidth, cluster.WideWidth} {
		whole, fragments := encodeRandomRanges(t, width, 70_001), []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}[:width+cluster.ParityFragments]
		for _, span := range []needle.Span{{Length: 70_001}, {Offset: 48, Length: 1}, {Offset: 513, Length: 65_599}} {
			for lost := range width {
				combinations := ListCombinations(slices.Delete(slices.Clone(fragments), lost, lost+1), width)
				require.Len(t, combinations, width+1)
				for _, combination := range combinations {
					inputs := NewRanges(width)
					for _, fragment := range combination {
						inputs[fragment] = whole[fragment][span.Offset:span.End()]
					}
					output := make([]byte, span.Length)
					require.NoError(t, Decode(inputs, lost, output))
					require.Equal(t, whole[lost][span.Offset:span.End()], output)
				}
			}
		}
	}
}

func TestCombinationsOfEarlierEntriesComeFirst(t *testing.T) {
	require.Equal(t, [][]int{{5, 0, 1, 2}, {5, 0, 1, 4}, {5, 0, 2, 4}, {5, 1, 2, 4}, {0, 1, 2, 4}}, ListCombinations([]int{5, 0, 1, 2, 4}, 4))
}

func TestDecodeRefusesInvalidInput(t *testing.T) {
	whole := encodeRandomRanges(t, cluster.NarrowWidth, 8)
	require.Error(t, Decode(Ranges{nil, nil, nil, whole[3], whole[4], whole[5]}, 0, make([]byte, 8)))
	require.Error(t, Decode(whole, 4, make([]byte, 8)))
	require.Error(t, Decode(whole, 0, make([]byte, 7)))
	require.Empty(t, ListCombinations([]int{0, 1, 2}, cluster.NarrowWidth))
	require.Error(t, Decode(NewRanges(cluster.WideWidth+1), 0, make([]byte, 8)))
}

func measureRuns(lengths []uint32, width int) (total, longest int) {
	bounds := PlanBounds(lengths, width)
	for fragment := range width {
		size := 0
		for _, length := range lengths[bounds[fragment]:bounds[fragment+1]] {
			size += int(length)
		}
		total, longest = total+size, max(longest, size)
	}
	return total, longest
}

func TestPlanCoversEveryNeedleWithNearEqualRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lengths := rapid.SliceOf(rapid.OneOf(rapid.Just[uint32](0), rapid.Uint32Range(512, 16<<20))).Draw(t, "lengths")
		width := rapid.IntRange(cluster.NarrowWidth, cluster.WideWidth).Draw(t, "width")
		bounds := PlanBounds(lengths, width)
		require.True(t, slices.IsSorted(bounds[:width+1]))
		require.Zero(t, bounds[0])
		require.EqualValues(t, len(lengths), bounds[width])
		total, longest := measureRuns(lengths, width)
		require.LessOrEqual(t, longest, total/width+int(slices.Max(append(lengths, 0))))
	})
}

func TestGibibyteStripeHasLittlePadding(t *testing.T) {
	worst := 0.0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		meanLength := []float64{150e3, 4e6}[seed%2]
		var lengths []uint32
		for size := 0; size < 1<<30; size += int(lengths[len(lengths)-1]) {
			content := min(int(meanLength*math.Exp(random.NormFloat64()*0.8-0.32)), needle.MaxContentLength)
			lengths = append(lengths, uint32(needle.Layout{ContentLength: content}.GetRecordLength()))
		}
		total, longest := measureRuns(lengths, cluster.NarrowWidth)
		worst = max(worst, float64(total+cluster.ParityFragments*longest)/float64(total))
	}
	t.Logf("worst ratio of stored to live bytes: %.4f", worst)
	require.LessOrEqual(t, worst, 1.52)
}

func BenchmarkEncode(b *testing.B) {
	ranges := encodeRandomRanges(b, cluster.NarrowWidth, 1<<20)
	b.SetBytes(cluster.NarrowWidth << 20)
	for b.Loop() {
		require.NoError(b, Encode(ranges))
	}
}

func BenchmarkDecodeImage(b *testing.B) {
	ranges := encodeRandomRanges(b, cluster.NarrowWidth, 150_000)
	output := ranges[0]
	ranges[0], ranges[5] = nil, nil
	b.SetBytes(int64(len(output)))
	for b.Loop() {
		require.NoError(b, Decode(ranges, 0, output))
	}
}
