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

func TestRepairsUseOnlyWhatUploadsLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceBytes, phase = 256 << 10, 30 * time.Second
		var link bottleneck
		var repairedBytes atomic.Int64
		var workers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(2 * epochLength)
		defer workers.Wait()
		defer cancel()
		for range 4 {
			budget := NewBudget(func(context.Context, cluster.Endpoint) error { link.transferBytes(0); return nil })
			for range 48 {
				workers.Go(func() {
					for ctx.Err() == nil {
						if permit, err := budget.Acquire(ctx, cluster.Endpoint{}, pieceBytes, Bulk); err == nil {
							link.transferBytes(pieceBytes)
							repairedBytes.Add(pieceBytes)
							permit.Release()
						}
					}
				})
			}
		}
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
				for ctx.Err() == nil {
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
