package bench

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildResult returns one second of reads with the same latency, and of misses.
func buildResult(latency time.Duration, goodCount, missCount int64) *Result {
	result := newResult(Config{Duration: time.Second}, time.Unix(1000, 0))
	result.Seconds[0] = Second{OfferedCount: goodCount + missCount, GoodCount: goodCount, MissCount: missCount}
	result.getClass(ImageRead).MissCount = missCount
	for range goodCount {
		result.getClass(ImageRead).Latency.RecordLatency(latency)
	}
	return result
}

func TestSavedResultsMergeWithMissesInTheTail(t *testing.T) {
	var loaded []*Result
	for _, result := range []*Result{buildResult(time.Millisecond, 900, 0), buildResult(2*time.Millisecond, 95, 5)} {
		result.CPU = CPUUsage{ProcessSeconds: map[string]float64{"node": 0.5}, GeneratorSeconds: 0.1}
		result.WrongAnswerCount = 1
		path := filepath.Join(t.TempDir(), "result.json")
		require.NoError(t, result.Save(path))
		result, err := LoadResult(path)
		require.NoError(t, err)
		loaded = append(loaded, result)
	}
	merged, err := MergeResults(loaded)
	require.NoError(t, err)
	summary := merged.ComputeSummary()
	reads := summary.Classes[ImageRead]
	require.Equal(t, []string{"1.00", "2.00", "miss"}, []string{reads.P50.String(), reads.P99.String(), reads.P999.String()})
	require.Equal(t, 0.995, summary.WorstSecondRatio)
	require.Equal(t, 0.5, summary.ServerCores, "both generators measured the same server")
	require.EqualValues(t, 2, merged.WrongAnswerCount)

	loaded[1].StartTime = loaded[1].StartTime.Add(time.Second)
	_, err = MergeResults(loaded)
	require.ErrorContains(t, err, "--start-at")
}

func TestLoadResultRefusesOtherFiles(t *testing.T) {
	for content, expected := range map[string]string{`{"version": 2}`: "version 2", `{"version": 1}`: "lacks", `[`: "parse"} {
		path := filepath.Join(t.TempDir(), "result.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		_, err := LoadResult(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestSearchFindsTheCapacity(t *testing.T) {
	search := func(capacity float64, overloaded *Result) (*Result, error) {
		return SearchRate(1000, 0, io.Discard, func(rate float64) (*Result, error) {
			if rate > capacity {
				return overloaded, nil
			}
			result := buildResult(time.Millisecond, 100, 0)
			result.Rate = rate
			return result, nil
		})
	}
	slow, failing := buildResult(26*time.Millisecond, 100, 0), buildResult(time.Millisecond, 98, 2)
	for capacity, overloaded := range map[float64]*Result{300: slow, 1000: slow, 37_000: failing} {
		best, err := search(capacity, overloaded)
		require.NoError(t, err)
		require.LessOrEqual(t, best.Rate, capacity)
		require.GreaterOrEqual(t, best.Rate*searchPrecision, capacity)
	}
	_, err := search(0, slow)
	require.ErrorIs(t, err, ErrNoRate)
	slow.WrongAnswerCount = 1
	_, err = search(5000, slow)
	require.ErrorIs(t, err, ErrWrongAnswer)
}

func TestShareAboveALimitCountsMisses(t *testing.T) {
	result := newResult(DefaultConfig(), time.Now())
	reads := result.getClass(ImageRead)
	for _, milliseconds := range []time.Duration{1, 24, 25, 26} {
		reads.Latency.RecordLatency(milliseconds * time.Millisecond)
	}
	reads.MissCount = 1
	require.InDelta(t, 0.4, result.GetShareAbove(ImageRead, 25*time.Millisecond), 1e-9)
	require.Zero(t, result.GetShareAbove(ClipRead, time.Millisecond))
}
