package limiter

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/requesttrace"
)

// model is a resource that serves one request at a time, behind an adaptive limiter.
type model struct {
	*Limiter
	// serviceTime is the work of a request, and arrivalTime that of receiving one, even if it is then refused.
	serviceTime, arrivalTime time.Duration
	// latency is a delay after the service that does not occupy the resource.
	latency time.Duration
	// retryCount refusals are repeated at once.
	retryCount int

	requests  sync.WaitGroup
	mutex     sync.Mutex
	busyUntil time.Time
	outcome   outcome
}

type outcome struct {
	// goodput is the share of the capacity that served requests.
	goodput      float64
	refusalCount int
	latencies    []time.Duration
}

func (o outcome) getLatency(quantile float64) time.Duration {
	slices.Sort(o.latencies)
	return o.latencies[int(quantile*float64(len(o.latencies)-1))]
}

func runModel(t *testing.T, m *model, options Options, scenario func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m.Limiter = New(options)
		defer m.requests.Wait()
		scenario(t, m)
	})
}

func runFlashModel(t *testing.T, scenario func(*testing.T, *model)) {
	m := &model{serviceTime: time.Millisecond, arrivalTime: 10 * time.Microsecond, latency: 5 * time.Millisecond}
	runModel(t, m, Options{TargetDelay: 10 * time.Millisecond, GetMinLimit: func() int64 { return 16 }}, scenario)
}

func runLinkModel(t *testing.T, scenario func(*testing.T, *model)) {
	runModel(t, &model{serviceTime: 20 * time.Millisecond, latency: 60 * time.Millisecond}, Options{TargetDelay: 500 * time.Millisecond, GetMinLimit: func() int64 { return 1 }}, scenario)
}

// addWork returns the time until the resource has finished the work.
func (m *model) addWork(duration time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := max(time.Until(m.busyUntil), 0) + duration
	m.busyUntil = time.Now().Add(delay)
	return delay
}

func (m *model) sendRequest() {
	start := time.Now()
	for range 1 + m.retryCount {
		m.RecordDelay(m.addWork(m.arrivalTime))
		err := m.Acquire(context.Background(), 1, time.Second)
		if err == nil {
			time.Sleep(m.addWork(m.serviceTime) + m.latency)
			m.Release(1)
		} else {
			time.Sleep(m.addWork(0))
		}
		m.mutex.Lock()
		if err == nil {
			m.outcome.latencies = append(m.outcome.latencies, time.Since(start))
		} else {
			m.outcome.refusalCount++
		}
		if m.mutex.Unlock(); err == nil {
			return
		}
	}
}

// offerLoad takes load as a multiple of the capacity, and returns what ended within duration.
func (m *model) offerLoad(load float64, duration time.Duration) (result outcome) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(float64(m.serviceTime) / load)) {
		m.requests.Go(m.sendRequest)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result, m.outcome = m.outcome, outcome{}
	result.goodput = float64(len(result.latencies)) * float64(m.serviceTime) / float64(duration)
	return result
}

func TestOverloadKeepsGoodputAndShortLatency(t *testing.T) {
	scenario := func(t *testing.T, m *model) {
		m.offerLoad(3, 5*time.Second)
		overloaded := m.offerLoad(3, 10*time.Second)
		require.Greater(t, overloaded.goodput, 0.95)
		require.Less(t, overloaded.getLatency(1), 4*m.options.TargetDelay)
		m.offerLoad(0.7, 5*time.Second)
		recovered := m.offerLoad(0.7, time.Second)
		require.Zero(t, recovered.refusalCount)
		require.Less(t, recovered.getLatency(1), 2*m.serviceTime+m.latency)
	}
	runFlashModel(t, scenario)
	runLinkModel(t, scenario)
}

func TestImmediateRetriesDoNotProlongAnOverload(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		m.retryCount = 3
		require.Greater(t, m.offerLoad(3, 15*time.Second).goodput, 0.89)
		m.offerLoad(0.7, 10*time.Second)
		require.Zero(t, m.offerLoad(0.7, time.Second).refusalCount)
	})
}

func TestRetriesLeaveNoBacklog(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		m.retryCount = 5
		m.offerLoad(3, 10*time.Second)
		require.Less(t, m.GetStatus().WaitingCount, 100)
		m.offerLoad(0.7, time.Second)
		require.Zero(t, m.offerLoad(0.7, time.Second).refusalCount)
	})
}

func TestPausesAtNormalLoadCauseNoRefusal(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		for range 5 {
			m.addWork(300 * time.Millisecond)
			require.Zero(t, m.offerLoad(0.7, 2*time.Second).refusalCount)
		}
	})
}

func TestBacklogOfOneLongPauseCausesAlmostNoRefusal(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		m.offerLoad(0.7, time.Second)
		m.addWork(900 * time.Millisecond)
		requestCount := 0.7 * float64(5*time.Second/m.serviceTime)
		require.LessOrEqual(t, float64(m.offerLoad(0.7, 5*time.Second).refusalCount)/requestCount, 0.002)
	})
}

func TestClosedLoopIsNotRefused(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		for range 400 {
			m.requests.Go(func() {
				for range 20 {
					m.sendRequest()
				}
			})
		}
		m.requests.Wait()
		require.Zero(t, m.outcome.refusalCount)
	})
}

// recordWindows reports delay in each of count windows.
func (m *model) recordWindows(count int, delay time.Duration) int64 {
	for range count {
		time.Sleep(Window)
		m.RecordDelay(delay)
	}
	return m.GetStatus().Limit
}

func TestLimitFollowsTheDelayInBoundedSteps(t *testing.T) {
	runFlashModel(t, func(t *testing.T, m *model) {
		require.True(t, m.TryAcquire(1000))
		require.EqualValues(t, 500, m.recordWindows(1, time.Minute), "one stall only halves the use")
		require.EqualValues(t, 2000, m.recordWindows(1, 0), "holders that cause no delay must not shut others out")
		require.EqualValues(t, 2500, m.recordWindows(1, 8*time.Millisecond), "near the target the steps are small")
		m.Release(1000)
		require.EqualValues(t, 16, m.recordWindows(10, time.Minute), "a delay with another cause leaves GetMinLimit")
		time.Sleep(time.Minute)
		require.Greater(t, m.recordWindows(1, 0), int64(1e6), "a burst after an idle time meets no old limit")
	})
}

func TestWaitersAreGrantedInOrderUnlessTheyDepart(t *testing.T) {
	runLinkModel(t, func(t *testing.T, m *model) {
		require.EqualValues(t, 1, m.recordWindows(1, time.Minute))
		require.True(t, m.TryAcquire(6), "a request above the limit runs alone")
		departing, cancel := context.WithCancel(t.Context())
		granted := make(chan int, 3)
		for index, ctx := range []context.Context{t.Context(), departing, t.Context()} {
			go func() {
				if m.Acquire(ctx, 6, time.Hour) == nil {
					granted <- index
				}
			}()
			synctest.Wait()
		}
		cancel()
		require.ErrorIs(t, m.Acquire(t.Context(), 1, time.Second), ErrOverloaded)
		m.Release(6)
		for _, expected := range []int{0, 2} {
			require.Equal(t, expected, <-granted)
			m.Release(6)
		}
		require.Equal(t, Status{Limit: 1, RefusalCount: 1}, m.GetStatus())
	})
}

func TestShortQueueOutlastsAStall(t *testing.T) {
	runLinkModel(t, func(t *testing.T, m *model) {
		m.addWork(30 * time.Second)
		require.Zero(t, m.offerLoad(0.2, MaxShortQueueLength*100*time.Millisecond).refusalCount)
		m.requests.Wait()
		require.Len(t, m.outcome.latencies, MaxShortQueueLength)
	})
}

func TestClientTimeoutServesTheNewestWaiterAndRefusesNone(t *testing.T) {
	runLinkModel(t, func(t *testing.T, m *model) {
		require.EqualValues(t, 1, m.recordWindows(1, time.Minute))
		require.True(t, m.TryAcquire(1))
		results := [2]chan error{make(chan error), make(chan error)}
		for _, result := range results {
			go func() { result <- m.Acquire(t.Context(), 1, time.Second) }()
			time.Sleep(5 * time.Second)
		}
		m.ReportClientTimeout(10 * time.Second)
		for _, result := range slices.Backward(results[:]) {
			time.Sleep(2 * time.Second)
			m.Release(1)
			require.NoError(t, <-result)
		}
	})
}

func TestSheddingNodeRefusesARequestThatHasSpentItsBudgetInEarlierQueues(t *testing.T) {
	runLinkModel(t, func(t *testing.T, m *model) {
		require.EqualValues(t, 1, m.recordWindows(1, time.Minute))
		require.True(t, m.TryAcquire(1))
		start := time.Now()
		trace := &requesttrace.Trace{IsShedding: func() bool { return time.Since(start) > 5*time.Second }}
		trace.SetQueueBudget(time.Second)
		time.AfterFunc(4*time.Second, func() { m.Release(1) })
		require.NoError(t, m.Acquire(trace, 1, time.Second), "a stall")

		time.Sleep(2 * time.Second)
		require.ErrorIs(t, m.Acquire(trace, 1, time.Second), ErrOverloaded)
		require.Equal(t, 6*time.Second+budgetCheckInterval, time.Since(start))
	})
}

func TestFewLargeRequestsAreRefusedOnlyIfTheirQueueKeepsGrowing(t *testing.T) {
	const clipBytes, serviceTime = 4 << 20, 500 * time.Millisecond
	for arrivalInterval, isRefusalExpected := range map[time.Duration]bool{time.Millisecond: false, serviceTime / 3: true} {
		synctest.Test(t, func(t *testing.T) {
			l := New(Options{TargetDelay: time.Second, GetMinLimit: func() int64 { return 1 }, MaxShortQueueAmount: 8 * clipBytes})
			time.Sleep(Window)
			l.RecordDelay(time.Minute)
			var requests sync.WaitGroup
			for range 60 {
				requests.Go(func() {
					if l.Acquire(t.Context(), clipBytes, time.Second) == nil {
						time.Sleep(serviceTime)
						l.Release(clipBytes)
					}
				})
				time.Sleep(arrivalInterval)
			}
			requests.Wait()
			require.Equal(t, isRefusalExpected, l.GetStatus().RefusalCount > 0)
		})
	}
}

func TestClosedLoopOfLargeRequestsIsNotRefusedWhileItsLimitFalls(t *testing.T) {
	const clipBytes = 4 << 20
	synctest.Test(t, func(t *testing.T) {
		l := New(Options{TargetDelay: time.Second, GetMinLimit: func() int64 { return 1 }, MaxShortQueueAmount: 8 * clipBytes})
		link := make(chan struct{}, 1)
		var clients sync.WaitGroup
		for range 40 {
			clients.Go(func() {
				for range 3 {
					if !assert.NoError(t, l.Acquire(t.Context(), clipBytes, time.Second)) {
						return
					}
					link <- struct{}{}
					time.Sleep(200 * time.Millisecond)
					l.RecordDelay(time.Minute)
					<-link
					l.Release(clipBytes)
				}
			})
		}
		clients.Wait()
	})
}
