package admission

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/limiter"
)

// The CPU times of the model: a unit of Cost, and the receipt and refusal of a request.
const (
	serviceTime = time.Millisecond
	arrivalTime = 10 * time.Microsecond
)

// model is one core that does its work in order, on virtual time.
type model struct {
	*Scheduler
	// diskTime is a wait after the service that takes no CPU.
	diskTime time.Duration
	// delayedTime is CPU time that a batch request needs after diskTime, as the appends of an upload do.
	delayedTime time.Duration
	// retryCount refusals are repeated at once.
	retryCount int
	// clientTimeout, unless zero, is how long a client waits for its answer.
	clientTimeout time.Duration

	requests  sync.WaitGroup
	mutex     sync.Mutex
	busyUntil time.Time
	outcome   outcome
}

type outcome struct {
	// goodput is the share of the capacity that served requests.
	goodput      float64
	refusalCount int
	latencies    [classCount][]time.Duration
}

func runModel(t *testing.T, scenario func(*testing.T, *model)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		m := &model{diskTime: 5 * time.Millisecond}
		m.Scheduler = New(Options{MaxWait: time.Second, WaitUntilIdle: func() {
			time.Sleep(time.Nanosecond) // the granted requests add their work
			time.Sleep(m.addWork(0))
		}})
		m.grantCount = warmGrantsPerCore
		defer m.requests.Wait()
		scenario(t, m)
	})
}

// addWork returns the time until the core has finished the work.
func (m *model) addWork(duration time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := max(time.Until(m.busyUntil), 0) + duration
	m.busyUntil = time.Now().Add(delay)
	return delay
}

func (m *model) sendRequest(class Class) {
	start := time.Now()
	for range 1 + m.retryCount {
		isServed := m.sendAttempt(class)
		m.mutex.Lock()
		if isServed {
			m.outcome.latencies[class] = append(m.outcome.latencies[class], time.Since(start))
		} else {
			m.outcome.refusalCount++
		}
		if m.mutex.Unlock(); isServed {
			return
		}
	}
}

func (m *model) sendAttempt(class Class) bool {
	start := time.Now()
	hasTimedOut := func() bool { return m.clientTimeout > 0 && time.Since(start) > m.clientTimeout }
	time.Sleep(m.addWork(arrivalTime))
	ticket, err := m.Admit(class, ReadCost, time.Since(start))
	if err != nil {
		m.PaceRefusal(time.Since(start), class == Writes)
		return false
	}
	if hasTimedOut() {
		ticket.ReportClientTimeout()
		return false
	}
	time.Sleep(m.addWork(serviceTime) + m.diskTime)
	if class == Batch && m.delayedTime > 0 {
		time.Sleep(m.addWork(m.delayedTime))
	}
	return !hasTimedOut()
}

// offerLoad takes load as a multiple of the capacity, and returns what ended within duration.
func (m *model) offerLoad(load float64, duration time.Duration) (result outcome) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(float64(serviceTime) / load)) {
		m.requests.Go(func() { m.sendRequest(ImageReads) })
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result, m.outcome = m.outcome, outcome{}
	result.goodput = float64(len(slices.Concat(result.latencies[:]...))) * float64(serviceTime) / float64(duration)
	return result
}

func (m *model) startClosedLoop(class Class, clientCount int, duration time.Duration) {
	for end := time.Now().Add(duration); clientCount > 0; clientCount-- {
		m.requests.Go(func() {
			for time.Now().Before(end) {
				m.sendRequest(class)
			}
		})
	}
}

func TestOverloadKeepsGoodputAndShortLatency(t *testing.T) {
	for _, load := range []float64{3, 10} {
		runModel(t, func(t *testing.T, m *model) {
			m.offerLoad(load, 2*time.Second)
			overloaded := m.offerLoad(load, 3*time.Second)
			require.Greater(t, overloaded.goodput, 0.99-load*float64(arrivalTime)/float64(serviceTime))
			require.Less(t, slices.Max(overloaded.latencies[ImageReads]), 25*time.Millisecond)
			require.Less(t, m.addWork(0), 25*time.Millisecond, "the wait of a heartbeat")
			m.offerLoad(0.7, 3*time.Second)
			recovered := m.offerLoad(0.7, time.Second)
			require.Zero(t, recovered.refusalCount)
			require.Less(t, slices.Max(recovered.latencies[ImageReads]), 2*serviceTime+m.diskTime)
		})
	}
}

func TestOverloadIsRefusedBeforeAnyWaitExpires(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		require.NotZero(t, m.offerLoad(10, 300*time.Millisecond).refusalCount)
	})
}

func TestBacklogOfRetriesKeepsGoodputAndDrains(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.retryCount = 3
		require.Greater(t, m.offerLoad(3, 15*time.Second).goodput, 0.89)
		require.Greater(t, m.offerLoad(0.7, 10*time.Second).goodput, 0.9)
		require.Greater(t, m.offerLoad(0.7, 8*time.Second).goodput, 0.95, "only the capacity may delay the drain")
		m.offerLoad(0.7, 2*time.Second)
		require.Zero(t, m.offerLoad(0.7, time.Second).refusalCount)
	})
}

func TestEndlessRetriesKeepGoodput(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startClosedLoop(ImageReads, 3000, 6*time.Second)
		require.Greater(t, m.offerLoad(0.1, 6*time.Second).goodput, 0.95)
	})
}

func TestShortClientTimeoutsKeepGoodput(t *testing.T) {
	for _, load := range []float64{1.5, 3} {
		runModel(t, func(t *testing.T, m *model) {
			m.clientTimeout = 400 * time.Millisecond
			m.offerLoad(load, 2*time.Second)
			require.Greater(t, m.offerLoad(load, 3*time.Second).goodput, 0.95)
		})
	}
}

func TestPausesAtNormalLoadCauseNoRefusal(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		for _, pause := range []time.Duration{300, 300, 300, 900} {
			m.addWork(pause * time.Millisecond)
			require.Zero(t, m.offerLoad(0.7, 6*pause*time.Millisecond).refusalCount)
		}
	})
}

func TestStallsOfTheProcessExpireNoShortQueue(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.options.WaitUntilIdle = func() { time.Sleep(3 * time.Second) }
		for range 100 {
			m.requests.Go(func() { m.sendRequest(ImageReads) })
		}
		m.requests.Wait()
		require.Zero(t, m.outcome.refusalCount)
	})
}

func TestClosedLoopIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startClosedLoop(ImageReads, 400, 12*time.Second)
		require.Zero(t, m.offerLoad(0.01, 4*time.Second).refusalCount)
		require.NotZero(t, m.offerLoad(3, 2*time.Second).refusalCount)
		m.offerLoad(0.01, 4*time.Second)
		require.Zero(t, m.offerLoad(0.01, 2*time.Second).refusalCount, "the order of an overload ends with it")
	})
}

func TestSaturatedClassesGetTheirShares(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		expectedShares := map[Class]float64{ImageReads: 0.44, ClipReads: 0.14, Writes: 0.3, Batch: 0.12}
		for index, class := range slices.Sorted(maps.Keys(expectedShares)) {
			m.startClosedLoop(class, 100+500*index, 4*time.Second)
		}
		result := m.offerLoad(0.01, 4*time.Second)
		for class, expected := range expectedShares {
			require.InDelta(t, expected, float64(len(result.latencies[class]))/(4000*result.goodput), 0.01, classes[class].name)
		}
	})
}

func TestBatchTrafficTakesOnlyTheSpareCapacity(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startClosedLoop(Batch, 3000, 4*time.Second)
		m.offerLoad(0.7, time.Second)
		result := m.offerLoad(0.7, 3*time.Second)
		require.Greater(t, result.goodput, 0.9, "the rest keeps the waits short")
		require.InDelta(t, 2100, len(result.latencies[ImageReads]), 40)
		require.Less(t, slices.Max(result.latencies[ImageReads]), 30*time.Millisecond)
	})
}

func TestBatchWorkAfterAdmissionKeepsOrdinaryLatencyShort(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.diskTime, m.delayedTime = 20*time.Millisecond, 4*serviceTime
		m.offerLoad(0.3, time.Second)
		m.startClosedLoop(Batch, 3000, 20*time.Second)
		result := m.offerLoad(0.3, 20*time.Second)
		latencies := slices.Sorted(slices.Values(result.latencies[ImageReads]))
		require.Less(t, latencies[len(latencies)*99/100]-m.diskTime, 40*time.Millisecond)
		require.Greater(t, len(result.latencies[Batch]), 2200, "of 2,800 for which there is room")
	})
}

func TestBatchTrafficAloneIsNotPaced(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startClosedLoop(Batch, 100, time.Second)
		m.requests.Wait()
		require.Greater(t, len(m.outcome.latencies[Batch]), 950)
	})
}

func TestBatchTrafficWaitsInsteadOfRetrying(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startClosedLoop(Batch, 1000, 6*time.Second)
		require.Zero(t, m.offerLoad(0.7, 6*time.Second).refusalCount)
	})
}

func TestRequestsThatWaitForADiskDelayNoOthers(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.diskTime = 3 * time.Second
		m.offerLoad(3, m.diskTime)
		require.Greater(t, m.offerLoad(3, time.Second).goodput, 0.95)
	})
}

func TestLargeBodiesKeepToTheShareOfTheirClass(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		for range 200 {
			ticket, err := m.Admit(ClipReads, ReadCost, 0)
			require.NoError(t, err)
			m.requests.Go(func() {
				time.Sleep(time.Millisecond)
				ticket.ChargeBytes(4 * bytesPerRequest)
				for range 5 {
					ticket.WaitForShare()
					time.Sleep(m.addWork(4 * serviceTime))
					ticket.ChargeBytes(4 * bytesPerRequest)
				}
			})
		}
		require.Less(t, slices.Max(m.offerLoad(0.5, 3*time.Second).latencies[ImageReads]), 70*time.Millisecond)
	})
}

func TestNewNodeTakesTrafficGradually(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.grantCount = 0
		require.Less(t, m.offerLoad(3, 100*time.Millisecond).goodput, 0.6)
		require.Greater(t, m.offerLoad(3, 2*time.Second).goodput, 0.9)
	})
}

func TestNodeWithoutALeaseStartsFewReadsUnlessTheyAreAnswered(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		hasLease := false
		m.startGate = newStartGate(func() bool { return hasLease })
		m.requests.Go(func() { m.offerLoad(0.5, time.Second) }) // the model reports no answers
		time.Sleep(time.Second + probeInterval/2)
		require.LessOrEqual(t, m.getGrantCount(), uint64(initialTokens+time.Second/probeInterval))
		m.requests.Wait()

		start := time.Now()
		for range 100 {
			ticket, err := m.Admit(ImageReads, ReadCost, 0)
			require.NoError(t, err)
			ticket.ReportAnswer()
		}
		require.Less(t, time.Since(start), 2*probeInterval)
		hasLease = true
		require.Greater(t, m.offerLoad(0.9, 3*time.Second).goodput, 0.89)
	})
}

func TestAbandonedReadsDoNotOpenTheStartGate(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.startGate = newStartGate(func() bool { return false })
		start := time.Now()
		for range initialTokens + 20 {
			ticket, err := m.Admit(ImageReads, ReadCost, 0)
			require.NoError(t, err)
			ticket.ReportClientTimeout()
			ticket.ReportAnswer()
		}
		require.GreaterOrEqual(t, time.Since(start), 20*probeInterval)
	})
}

func (m *model) getGrantCount() uint64 {
	m.Scheduler.mutex.Lock()
	defer m.Scheduler.mutex.Unlock()
	return m.queues[ImageReads].grantCount
}

func TestRefusalsBeyondTheBurstAreHeld(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		start := time.Now()
		for range immediateRefusalBurst {
			m.PaceRefusal(0, false)
		}
		m.PaceRefusal(MinRefusalDelay, false)
		require.Zero(t, time.Since(start))
		m.PaceRefusal(300*time.Millisecond, false)
		require.Equal(t, MinRefusalDelay-300*time.Millisecond, time.Since(start))
		for range 5000 {
			m.requests.Go(func() { m.PaceRefusal(0, false) })
		}
		synctest.Wait()
		start = time.Now()
		m.PaceRefusal(0, true)
		require.Equal(t, maxWriteRefusalDelay, time.Since(start))
		m.requests.Wait()
		require.Equal(t, maxRefusalDelay, time.Since(start))
	})
}

func TestOnlyWaitsOfOrdinaryTrafficMakeANodeBusy(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.offerLoad(0.7, time.Second)
		m.startClosedLoop(Batch, 500, time.Second)
		m.requests.Wait()
		require.Zero(t, m.GetStatus())
		m.offerLoad(3, time.Second)
		require.GreaterOrEqual(t, m.GetStatus().BusyPeriodCount, uint64(8))
	})
}

func TestOverloadOfOneClassBoundsTheWaitsOfAShortQueue(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.requests.Go(func() { m.offerLoad(3, 8*time.Second) })
		time.Sleep(2 * time.Second)
		require.True(t, m.IsShedding())
		for range 50 { // about 12 s of the share of their class
			m.requests.Go(func() {
				start := time.Now()
				_, _ = m.Admit(ClipWrites, 64, 0)
				assert.Less(t, time.Since(start), 1200*time.Millisecond)
			})
		}
		m.requests.Wait()
		time.Sleep(time.Second)
		require.False(t, m.IsShedding())
	})
}

func TestStarvedNodeRefusesNoShortQueue(t *testing.T) {
	for _, class := range []Class{ImageReads, Writes} {
		runModel(t, func(t *testing.T, m *model) {
			m.startGate = newStartGate(func() bool { return false })
			m.options.WaitUntilIdle = func() { time.Sleep(500 * time.Millisecond) }
			for range limiter.MaxShortQueueLength {
				m.requests.Go(func() {
					_, err := m.Admit(class, WriteCost, 0)
					assert.NoError(t, err)
					assert.False(t, m.IsOverloaded())
				})
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}
