package reconstruction

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// fakeDisks serve one fragment each, in virtual time. Their latencies are in milliseconds.
type fakeDisks struct {
	predicted, actual []time.Duration
	hedges            hedge.Policy
	diskLatency       time.Duration
	readCount         atomic.Int64
}

func (f *fakeDisks) fetchRanges(t *testing.T, maxWait time.Duration) (time.Duration, error) {
	var candidates []spare
	for fragment := range f.predicted {
		candidates = append(candidates, spare{fragment: fragment})
	}
	fetch := newFragmentFetch(candidates, maxWait, &f.hedges, func(fragment int, maxWait time.Duration) (buffer.Ref, error) {
		if predicted := f.predicted[fragment] * time.Millisecond; predicted > maxWait {
			return buffer.Ref{}, errcode.BusyError(predicted)
		}
		f.readCount.Add(1)
		select {
		case <-time.After(f.actual[fragment] * time.Millisecond):
		case <-t.Context().Done():
		}
		return buffer.Ref{}, nil
	})
	fetch.diskLatency = f.diskLatency
	err := fetch.awaitRanges(t.Context(), cluster.NarrowWidth)
	return time.Since(fetch.start), err
}

func TestFetchReadsFromTheFourShortestQueues(t *testing.T) {
	for expected, latencies := range map[time.Duration][]time.Duration{
		13: {13, 13, 130, 13, 13},
		25: {25, 13, 13, 13, 60},
		30: {13, 70, 30, 13, 13},
		70: {20, 70, 30, 25},
	} {
		synctest.Test(t, func(t *testing.T) {
			disks := &fakeDisks{predicted: latencies, actual: latencies}
			latency, err := disks.fetchRanges(t, time.Second)
			require.NoError(t, err)
			require.Equal(t, expected*time.Millisecond, latency)
			require.EqualValues(t, cluster.NarrowWidth, disks.readCount.Load())
		})
	}
}

func TestFetchIsRefusedIfTwoQueuesExceedMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := []time.Duration{13, 200, 13, 300, 13}
		_, err := (&fakeDisks{predicted: latencies, actual: latencies}).fetchRanges(t, 100*time.Millisecond)
		require.ErrorIs(t, err, errcode.ErrBusy)
	})
}

func TestPausedHolderIsHedgedWithinTheBudgetAndLaterWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := &fakeDisks{
			predicted: make([]time.Duration, 5), actual: []time.Duration{0, 0, 60_000, 0, 0},
			hedges: hedge.Policy{MinDelay: 10 * time.Millisecond, Burst: 1},
		}
		for _, expected := range []time.Duration{disks.hedges.MinDelay, unbudgetedHedgeDelay} {
			latency, err := disks.fetchRanges(t, time.Second)
			require.NoError(t, err)
			require.Equal(t, expected, latency)
		}
	})
}

func TestFirstDecodesOnHardDisksReadNoFifthRange(t *testing.T) {
	for lastLatency, expectedCount := range map[time.Duration]int64{30: cluster.NarrowWidth, 100: cluster.NarrowWidth + 1} {
		synctest.Test(t, func(t *testing.T) {
			disks := &fakeDisks{predicted: make([]time.Duration, 5), actual: []time.Duration{13, 13, 13, lastLatency, 13}, diskLatency: 13 * time.Millisecond}
			disks.hedges = hedge.Policy{MinDelay: 10 * time.Millisecond, Burst: hedgeBurst}
			_, err := disks.fetchRanges(t, time.Second)
			require.NoError(t, err)
			require.Equal(t, expectedCount, disks.readCount.Load())
		})
	}
}
