package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
)

const gatewaysPerSite = 20

// cutFleet answers for the hosts a-N and b-N in virtual time. While isCut is set, site a refuses writes and site b is dark.
type cutFleet struct {
	isCut atomic.Bool
	// The delays are added to each read, and to each write that succeeds.
	readDelay, writeDelay atomic.Int64
	store                 *client.Client
	// callTimeout is that of each call of offerDeletes.
	callTimeout time.Duration

	mutex       sync.Mutex
	writeCounts map[string]int
}

func (f *cutFleet) RoundTrip(r *http.Request) (*http.Response, error) {
	isWrite := r.Method == http.MethodDelete
	if f.mutex.Lock(); isWrite {
		f.writeCounts[r.Host]++
	}
	if f.mutex.Unlock(); f.isCut.Load() && r.Host[0] == 'b' {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(20 * time.Millisecond)
	recorder := httptest.NewRecorder()
	switch {
	case f.isCut.Load() && (isWrite || r.URL.Path == "/readyz/uploads"):
		recorder.Header().Set("Retry-After", "1")
		recorder.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(recorder, `{"code":"link_down"}`)
	case isWrite:
		time.Sleep(time.Duration(f.writeDelay.Load()))
		recorder.WriteHeader(http.StatusNoContent)
	case !strings.HasPrefix(r.URL.Path, "/readyz"):
		time.Sleep(time.Duration(f.readDelay.Load()))
		recorder.Header().Set("Content-Length", "0")
	}
	return recorder.Result(), nil
}

func runOnCutFleet(t *testing.T, test func(*testing.T, *cutFleet)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // probes have to end within the test
		fleet := &cutFleet{writeCounts: map[string]int{}, callTimeout: time.Minute}
		options := listFleetURLs(gatewaysPerSite)
		options.Transport, options.MaxRequestsInFlight = fleet, 256
		var err error
		fleet.store, err = client.New(options)
		require.NoError(t, err)
		test(t, fleet)
	})
}

// offerDeletes starts rate deletes a second. Its result waits for them, and returns the number of failures.
func (f *cutFleet) offerDeletes(t *testing.T, ctx context.Context, rate int, duration time.Duration) func() int64 {
	var calls sync.WaitGroup
	var failureCount atomic.Int64
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, f.callTimeout)
			defer cancel()
			if err := f.store.Delete(ctx, acceptedID); err != nil && assert.ErrorIs(t, err, client.ErrUnavailable) {
				failureCount.Add(1)
			}
		})
	}
	return func() int64 { calls.Wait(); return failureCount.Load() }
}

// takeWriteCounts returns the attempts since the previous call: in site a, in site b, and at the busiest gateway.
func (f *cutFleet) takeWriteCounts() (nearestCount, fallbackCount, maxCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for host, count := range f.writeCounts {
		if maxCount = max(maxCount, count); host[0] == 'a' {
			nearestCount += count
		} else {
			fallbackCount += count
		}
	}
	clear(f.writeCounts)
	return nearestCount, fallbackCount, maxCount
}

func TestLastingOutageBoundsTheWritesAndLeavesNoBacklog(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		fleet.isCut.Store(true)
		defer fleet.offerDeletes(t, t.Context(), 500, 20*time.Second)()
		fleet.takeWriteCounts()
		defer fleet.offerDeletes(t, t.Context(), 500, 10*time.Second)()
		nearestCount, fallbackCount, _ := fleet.takeWriteCounts()
		require.Less(t, nearestCount, 1000, "attempts for 5,000 calls")
		require.Zero(t, fallbackCount)

		fleet.writeDelay.Store(int64(3 * time.Second))
		fleet.isCut.Store(false)
		defer fleet.offerDeletes(t, t.Context(), 500, 2*time.Second)()
		nearestCount, fallbackCount, _ = fleet.takeWriteCounts()
		require.Less(t, nearestCount+fallbackCount, 100, "attempts for 1,000 calls while the other site starts")

		fleet.writeDelay.Store(0)
		defer fleet.offerDeletes(t, t.Context(), 500, 5*time.Second)()
		fleet.takeWriteCounts()
		require.Zero(t, fleet.offerDeletes(t, t.Context(), 500, 2*time.Second)())
		nearestCount, _, maxCount := fleet.takeWriteCounts()
		require.Less(t, nearestCount, 1100, "attempts for 1,000 calls")
		require.Less(t, maxCount, 4*nearestCount/gatewaysPerSite)
	})
}

func TestOutageFailsNoWriteThatIsFewOrEarlyOrBatch(t *testing.T) {
	for name, test := range map[string]struct {
		isBatch  bool
		rate     int
		duration time.Duration
	}{
		"few writes":    {false, 15, 4 * time.Second},
		"short outage":  {false, 500, 900 * time.Millisecond},
		"batch traffic": {true, 100, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
				ctx := t.Context()
				if fleet.isCut.Store(true); test.isBatch {
					ctx = client.WithBatchPriority(ctx)
				}
				countFailures := fleet.offerDeletes(t, ctx, test.rate, test.duration)
				fleet.isCut.Store(false)
				require.Zero(t, countFailures())
			})
		})
	}
}

func TestWritesWithoutAShortTimeoutOutlastACut(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		fleet.isCut.Store(true)
		var workers sync.WaitGroup
		for range 300 {
			workers.Go(func() { assert.NoError(t, fleet.store.Delete(t.Context(), acceptedID)) })
		}
		time.Sleep(4 * time.Second)
		fleet.isCut.Store(false)
		workers.Wait()

		fleet.isCut.Store(true)
		fleet.callTimeout = time.Hour
		countFailures := fleet.offerDeletes(t, t.Context(), 500, 4*time.Second)
		fleet.isCut.Store(false)
		require.EqualValues(t, 2000-1024, countFailures())
	})
}

func TestSlowWritesDoNotProlongAnOutageUntilTheyEnd(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		fleet.isCut.Store(true)
		defer fleet.offerDeletes(t, t.Context(), 100, 3*time.Second)()
		fleet.writeDelay.Store(int64(50 * time.Second))
		fleet.isCut.Store(false)
		defer fleet.offerDeletes(t, t.Context(), 10, 5*time.Second)()
		fleet.writeDelay.Store(0)
		defer fleet.offerDeletes(t, t.Context(), 10, 17*time.Second)()
		require.Zero(t, fleet.offerDeletes(t, t.Context(), 10, time.Second)())
	})
}

func TestOutageIsForgottenWhileNoWriteIsRefused(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		fleet.isCut.Store(true)
		require.Positive(t, fleet.offerDeletes(t, t.Context(), 100, 5*time.Second)())
		fleet.isCut.Store(false)
		time.Sleep(time.Second)
		require.Zero(t, fleet.offerDeletes(t, t.Context(), 100_000, 2*time.Millisecond)())
	})
}

func TestShortOutageIsNotPartOfAnEarlierOne(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		fleet.isCut.Store(true)
		require.Positive(t, fleet.offerDeletes(t, t.Context(), 100, 5*time.Second)())
		time.Sleep(time.Minute)
		countFailures := fleet.offerDeletes(t, t.Context(), 500, 900*time.Millisecond)
		fleet.isCut.Store(false)
		require.Zero(t, countFailures())
	})
}

func TestResumingWritesYieldToQueuedReads(t *testing.T) {
	runOnCutFleet(t, func(t *testing.T, fleet *cutFleet) {
		countFailuresBesideQueuedReads := func() int64 {
			var reads sync.WaitGroup
			defer reads.Wait()
			fleet.readDelay.Store(int64(time.Second))
			for range 300 {
				reads.Go(func() {
					_, err := fleet.store.Head(t.Context(), acceptedID)
					assert.NoError(t, err)
				})
			}
			time.Sleep(100 * time.Millisecond)
			return fleet.offerDeletes(t, t.Context(), 10_000, 10*time.Millisecond)()
		}
		fleet.isCut.Store(true)
		countFailures := fleet.offerDeletes(t, t.Context(), 10, 3*time.Second)
		fleet.isCut.Store(false)
		require.Zero(t, countFailures())
		require.Zero(t, fleet.offerDeletes(t, t.Context(), 10_000, 10*time.Millisecond)())
		require.EqualValues(t, 100-64, countFailuresBesideQueuedReads())
		time.Sleep(20 * time.Second)
		require.Zero(t, countFailuresBesideQueuedReads())
	})
}
