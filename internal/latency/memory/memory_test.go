package memory

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

func newBatchContext(t *testing.T) context.Context {
	trace := &requesttrace.Trace{}
	trace.IsBatch.Store(true)
	ctx, cancel := context.WithCancel(trace)
	t.Cleanup(cancel)
	return ctx
}

// fillPool takes single bytes until the pool refuses one.
func fillPool(p *Pool) (grants []Grant) {
	for grant, isGranted := p.TryAcquire(1, 0); isGranted; grant, isGranted = p.TryAcquire(1, 0) {
		grants = append(grants, grant)
	}
	return grants
}

// startClients runs clients that each hold byteCount bytes for a millisecond at a time, and counts their grants.
func startClients(ctx context.Context, p *Pool, clientCount, byteCount int) *atomic.Int64 {
	var grantCount atomic.Int64
	for range clientCount {
		go func() {
			for ctx.Err() == nil {
				if grant, err := p.Acquire(ctx, byteCount, time.Minute); err == nil {
					grantCount.Add(1)
					select {
					case <-time.After(time.Millisecond/2 + rand.N(time.Millisecond)):
					case <-ctx.Done():
					}
					grant.Release()
				}
			}
		}()
	}
	return &grantCount
}

func TestFullPoolsStayWithinTheBudgetAndLeaveEachReserve(t *testing.T) {
	budget := NewBudget(1000, nil)
	var pools []*Pool
	for range 20 {
		pools = append(pools, budget.AddPool(Options{Limit: 500, Reserve: 10}))
	}
	var sizes []int
	totalBytes := 0
	for _, p := range pools {
		sizes = append(sizes, len(fillPool(p)))
		totalBytes += sizes[len(sizes)-1]
	}
	require.Equal(t, []int{410, 210, 110}, sizes[:3])
	require.Equal(t, 10, sizes[19])
	require.LessOrEqual(t, totalBytes, 1000)
	require.EqualValues(t, totalBytes, budget.GetStatus().Used)
}

func TestRequestAboveTheLimitIsGrantedAlone(t *testing.T) {
	p := NewBudget(100, nil).AddPool(Options{Limit: 10})
	grant, isGranted := p.TryAcquire(50, 0)
	require.True(t, isGranted)
	require.Empty(t, fillPool(p))
	grant.Release()
	grant.Release()
	require.Len(t, fillPool(p), 10)
}

func TestSmallRequestsDoNotStarveALargeOneInAnotherPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(110, nil)
		busy, jobs := budget.AddPool(Options{Limit: 100, Reserve: 10}), budget.AddPool(Options{Limit: Unlimited})
		grantCount := startClients(t.Context(), busy, 100, 1)
		time.Sleep(10 * time.Millisecond)
		_, err := jobs.Acquire(t.Context(), 100, time.Second)
		require.NoError(t, err)
		grantCount.Store(0)
		time.Sleep(10 * time.Millisecond)
		require.Positive(t, grantCount.Load())
		require.EqualValues(t, 10, busy.GetStatus().Limit)
	})
}

func TestRequestsThatPassThroughSeveralPoolsAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes, maxRequest = 70, 16
		budget, options := NewBudget(totalBytes, nil), Options{Limit: 60, Reserve: maxRequest}
		stages := []*Pool{budget.AddPool(options), budget.AddPool(options), budget.AddPool(options)}
		var heldBytes atomic.Int64
		var requests sync.WaitGroup
		for index := range 500 {
			requests.Go(func() {
				ctx, byteCount := t.Context(), 1+rand.N(maxRequest)
				if index%3 == 0 {
					ctx = newBatchContext(t)
				}
				for _, stage := range stages {
					grant, err := stage.Acquire(ctx, byteCount, 0)
					assert.NoError(t, err)
					defer grant.Release()
					assert.LessOrEqual(t, heldBytes.Add(int64(byteCount)), int64(totalBytes))
					defer heldBytes.Add(-int64(byteCount))
					time.Sleep(rand.N(time.Millisecond))
				}
			})
		}
		requests.Wait()
		require.EqualValues(t, len(stages)*maxRequest, budget.GetStatus().Used)
	})
}

func TestBatchLeavesThreeQuartersOfAPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(Options{Limit: 100})
		startClients(newBatchContext(t), p, 1000, 1)
		synctest.Wait()
		require.Len(t, fillPool(p), 75)
	})
}

func TestNeitherPriorityStarves(t *testing.T) {
	for byteCount, expectedShare := range map[int]float64{1: 0.1, 100: 0.5} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPool(Options{Limit: 100})
			ordinary, low := startClients(t.Context(), p, 200, byteCount), startClients(newBatchContext(t), p, 200, byteCount)
			time.Sleep(100 * time.Millisecond)
			require.InDelta(t, expectedShare, float64(low.Load())/float64(low.Load()+ordinary.Load()), 0.02)
		})
	}
}

func TestRefusingQueueServesTheNewestWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(Options{Limit: 1})
		held := fillPool(p)[0]
		for range 2 {
			go func() {
				_, err := p.Acquire(t.Context(), 1, time.Second)
				assert.ErrorIs(t, err, limiter.ErrOverloaded)
			}()
			time.Sleep(400 * time.Millisecond)
		}
		time.AfterFunc(300*time.Millisecond, held.Release)
		_, err := p.Acquire(t.Context(), 1, time.Second)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.EqualValues(t, 2, p.GetStatus().RefusalCount)
	})
}

func TestOnlyALongQueueRefusesClientsAfterMaxWait(t *testing.T) {
	for waiterCount, expectedWait := range map[int]time.Duration{limiter.MaxShortQueueLength: time.Minute, limiter.MaxShortQueueLength + 1: BurstTimeout} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPool(Options{Limit: 1})
			fillPool(p)
			var requests sync.WaitGroup
			for range waiterCount {
				requests.Go(func() {
					start := time.Now()
					_, err := p.AcquireForClient(t.Context(), 1, BurstTimeout)
					assert.ErrorIs(t, err, limiter.ErrOverloaded)
					assert.Equal(t, expectedWait, time.Since(start))
				})
				time.Sleep(time.Millisecond)
			}
			requests.Wait()
		})
	}
}

func TestReadsWithoutAnotherSourceQueueBesideRefusedHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(Options{Name: "memory", Limit: 1})
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() {
				if grant, err := p.AcquireForRead(t.Context(), 1, lastSourceWait); assert.NoError(t, err) {
					time.Sleep(BurstTimeout / 25)
					grant.Release()
				}
			})
			synctest.Wait()
			_, err := p.AcquireForRead(t.Context(), 1, 50*time.Millisecond)
			assert.ErrorIs(t, err, errcode.ErrBusy)
		}
		reads.Wait()
		require.Len(t, fillPool(p), 1)
		_, err := p.AcquireForRead(t.Context(), 1, 0)
		require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
	})
}

func TestBurstOfClipsWaitsAndLeavesAQuarterToImages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clipBytes, imageBytes = 4 << 20, 1 << 20
		classes := NewBudget(1<<30, nil).AddSizeClasses(Options{Limit: 8 * clipBytes})
		startClients(t.Context(), classes.SelectForContent(clipBytes), 64, clipBytes)
		startClients(t.Context(), classes.SelectForContent(imageBytes), 64, imageBytes)
		synctest.Wait()
		require.EqualValues(t, 6*clipBytes, classes.Clips.GetStatus().Used)
		require.EqualValues(t, 2*clipBytes, classes.Images.GetStatus().Used)
	})
}

func TestRecordOfTheLargestImageIsAnImage(t *testing.T) {
	classes := (*Budget)(nil).AddSizeClasses(Options{Limit: 1 << 30})
	layout := needle.Layout{ContentLength: needle.MaxImageLength, MediaTypeLength: needle.MaxMediaTypeLength}
	require.Same(t, classes.Images, classes.SelectForRecord(layout.GetRecordLength()))
	require.Same(t, classes.Clips, classes.SelectForContent(needle.MaxImageLength+1))
}

func BenchmarkAcquireAndRelease(b *testing.B) {
	p := NewBudget(1<<30, nil).AddPool(Options{Limit: 1 << 28, Reserve: imageReserve})
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			grant, _ := p.Acquire(context.Background(), 150_000, time.Second)
			grant.Release()
		}
	})
}
