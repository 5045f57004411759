package replication

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

func newCountingBatcher(roundTrip time.Duration) (_ *localBatcher, flushCount *atomic.Int32) {
	flushCount = &atomic.Int32{}
	return &localBatcher{getRoundTrip: func() (time.Duration, bool) { return roundTrip, true }, notifySenders: func() { flushCount.Add(1) }}, flushCount
}

func addRecords(b *localBatcher, count, byteCount int, gap time.Duration) {
	for range count {
		b.addRecord(byteCount)
		time.Sleep(gap)
	}
}

func TestFrequentRecordsWaitForHalfARoundTrip(t *testing.T) {
	const recordCount = 120
	for name, test := range map[string]struct {
		roundTrip, gap, maxDelay time.Duration
		byteCount, batchLength   int
	}{
		"frequent":      {20 * time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 1000, 4},
		"long link":     {200 * time.Millisecond, 2 * time.Millisecond, maxBatchDelay, 1000, 8},
		"rare":          {20 * time.Millisecond, 50 * time.Millisecond, 0, 1000, 1},
		"short link":    {3 * time.Millisecond, time.Millisecond, 0, 1000, 1},
		"no round trip": {0, time.Millisecond, 0, 1000, 1},
		"large":         {20 * time.Millisecond, time.Millisecond, 10 * time.Millisecond, maxDelayedBytes / 2, 2},
		"clips":         {20 * time.Millisecond, time.Millisecond, 0, maxDelayedBytes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, flushCount := newCountingBatcher(test.roundTrip)
				addRecords(b, recordCount, test.byteCount, test.gap)
				b.flushRecords()
				flushCount.Store(0)
				addRecords(b, recordCount, test.byteCount, test.gap)
				b.flushRecords()
				require.EqualValues(t, recordCount/test.batchLength, flushCount.Swap(0))

				addRecords(b, 1, test.byteCount, test.maxDelay)
				synctest.Wait()
				require.EqualValues(t, 1, flushCount.Load())
			})
		})
	}
}

func TestWatchedEntryWaitsForNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, flushCount := newCountingBatcher(20 * time.Millisecond)
		addRecords(b, 100, 1000, 0)
		flushCount.Store(0)
		log := NewLog(cluster.Volume{}, 1<<20, wakeup.NewSignal(), func(*Log) Replicas { return discardingReplicas{} })
		log.flushRecords = b.flushRecords
		appendContent(log, 1000).WatchProgress()
		require.EqualValues(t, 1, flushCount.Load())
	})
}
