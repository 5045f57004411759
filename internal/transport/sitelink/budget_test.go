package sitelink

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const bottleneckBytesPerSecond = 25e6

// bottleneck is a link with one endless queue.
type bottleneck struct {
	mutex  sync.Mutex
	idleAt time.Time
}

func (b *bottleneck) transferBytes(byteCount int) (queueDelay time.Duration) {
	b.mutex.Lock()
	queueDelay = max(time.Until(b.idleAt), 0)
	delay := queueDelay + time.Duration(byteCount)*time.Second/bottleneckBytesPerSecond
	b.idleAt = time.Now().Add(delay)
	b.mutex.Unlock()
	time.Sleep(delay + testRoundTrip)
	return queueDelay
}

// startRepairs makes four nodes fetch pieces until the test ends. A piece takes roundCount windows of windowBytes.
// Its short sleeps fix the order in which pings and pieces enter the link.
func (b *bottleneck) startRepairs(t *testing.T, roundCount, windowBytes int) (workers *sync.WaitGroup, repairedBytes *atomic.Int64) {
	workers, repairedBytes = &sync.WaitGroup{}, &atomic.Int64{}
	t.Cleanup(func() {
		workers.Wait()
		time.Sleep(2 * epochLength)
	})
	for nodeIndex := range 4 {
		budget := NewBudget(func(context.Context, cluster.Endpoint) error { b.transferBytes(0); return nil })
		for range 48 {
			workers.Go(func() {
				time.Sleep(time.Duration(nodeIndex) * time.Microsecond)
				for t.Context().Err() == nil {
					if permit, err := budget.Acquire(t.Context(), cluster.Endpoint{}, roundCount*windowBytes, Bulk); err == nil {
						time.Sleep(time.Nanosecond)
						for range roundCount {
							b.transferBytes(windowBytes)
							repairedBytes.Add(int64(windowBytes))
						}
						permit.Release()
					}
				}
			})
		}
	}
	return workers, repairedBytes
}

func TestPiecesOfManyRoundTripsFillTheLinkWithoutALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link bottleneck
		_, repairedBytes := link.startRepairs(t, 8, 64<<10)
		var longestDelay time.Duration
		for start := time.Now(); time.Since(start) < time.Minute; {
			longestDelay = max(longestDelay, link.transferBytes(0))
		}
		require.Greater(t, float64(repairedBytes.Load()), 0.9*bottleneckBytesPerSecond*time.Minute.Seconds())
		require.Less(t, longestDelay, 2*testRoundTrip)
	})
}

func TestRepairsUseOnlyWhatUploadsLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phase = 30 * time.Second
		var link bottleneck
		workers, repairedBytes := link.startRepairs(t, 1, 256<<10)
		measurePhase := func() (repairShare float64, meanQueueDelay time.Duration) {
			time.Sleep(epochLength)
			repairedBytes.Store(0)
			var totalDelay, sampleCount time.Duration
			for start := time.Now(); time.Since(start) < phase; sampleCount++ {
				totalDelay += link.transferBytes(0)
			}
			return float64(repairedBytes.Load()) / bottleneckBytesPerSecond / phase.Seconds(), totalDelay / sampleCount
		}
		share, delay := measurePhase()
		require.Greater(t, share, 0.85)
		require.Less(t, delay, testRoundTrip*2/3)

		// The uploads keep a queue of one round trip, and let it drain at the start of each epoch, as a Sender does.
		for range 30 {
			workers.Go(func() {
				for t.Context().Err() == nil {
					time.Sleep(2*testRoundTrip - time.Duration(time.Now().UnixNano())%epochLength)
					link.transferBytes(100_000)
				}
			})
		}
		share, _ = measurePhase()
		require.InDelta(t, 0.08, share, 0.06)
	})
}

func TestReadsWaitBrieflyAndTakeTurnsWithRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * epochLength)
		budget := NewBudget(func(context.Context, cluster.Endpoint) error { return context.Canceled })
		acquirePermit := func(class Class) (*Permit, error) {
			return budget.Acquire(t.Context(), cluster.Endpoint{}, initialBudgetBytes, class)
		}
		first, _ := acquirePermit(Bulk)
		_, err := acquirePermit(Interactive)
		require.Same(t, ErrBudgetExhausted, err)

		granted := make(chan Class, 4)
		for _, class := range []Class{Interactive, Interactive, Bulk, Bulk} {
			go func() {
				permit, _ := acquirePermit(class)
				granted <- class
				permit.Release()
			}()
		}
		synctest.Wait()
		first.Release()
		require.Equal(t, []Class{Interactive, Bulk, Interactive, Bulk}, []Class{<-granted, <-granted, <-granted, <-granted})
	})
}
