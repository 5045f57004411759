package client_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/latency/backlog"
)

// The CPU times of oneCoreGateway. With 14 reads for each upload, it serves 500 requests a second.
const (
	readCPUTime   = time.Millisecond
	uploadCPUTime = 16 * time.Millisecond
	mixCapacity   = 500
)

// oneCoreGateway serves requests in order on one core, in virtual time, and reports their waits.
type oneCoreGateway struct {
	countingGateway
	store *client.Client
	calls sync.WaitGroup

	busyUntil time.Time
	outcome   loadOutcome
}

// loadOutcome describes the calls that have ended.
type loadOutcome struct {
	readLatencies             []time.Duration
	uploadCount, failureCount int
	longestCall               time.Duration
}

func (g *oneCoreGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	if isProbe(r) {
		return g.countingGateway.RoundTrip(r)
	}
	cpuTime := readCPUTime
	if r.Method == http.MethodPost {
		cpuTime = uploadCPUTime
	}
	g.mutex.Lock()
	delay := max(time.Until(g.busyUntil), 0)
	g.busyUntil = time.Now().Add(delay + cpuTime)
	g.mutex.Unlock()
	time.Sleep(delay + cpuTime)
	response, err := g.countingGateway.RoundTrip(r)
	if err == nil && delay >= backlog.MinReportedDelay {
		response.Header = http.Header{backlog.HeaderServerTiming: {string(backlog.AppendQueueDelay(nil, delay))}}
	}
	return response, err
}

func runOnOneCoreGateway(t *testing.T, test func(*testing.T, *oneCoreGateway)) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &oneCoreGateway{}
		var err error
		gateway.store, err = client.New(client.Options{URLs: []string{"http://gateway"}, Transport: gateway, DisableHedging: true})
		require.NoError(t, err)
		defer gateway.calls.Wait()
		test(t, gateway)
	})
}

func (g *oneCoreGateway) sendCall(t *testing.T, isUpload bool, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	start := time.Now()
	var err error
	if isUpload {
		_, err = g.store.Put(ctx, strings.NewReader("x"), "")
	} else if reader, getErr := g.store.Get(ctx, oneByteID); getErr != nil {
		err = getErr
	} else {
		_, err = io.Copy(io.Discard, reader)
		assert.NoError(t, reader.Close())
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch g.outcome.longestCall = max(g.outcome.longestCall, time.Since(start)); {
	case err != nil:
		g.outcome.failureCount++
	case isUpload:
		g.outcome.uploadCount++
	default:
		g.outcome.readLatencies = append(g.outcome.readLatencies, time.Since(start))
	}
}

// offerMix takes load as a multiple of the capacity, and returns what ended within duration.
func (g *oneCoreGateway) offerMix(t *testing.T, load float64, duration time.Duration) (result loadOutcome) {
	for index, start := 0, time.Now(); time.Since(start) < duration; index++ {
		// Irregular gaps keep the uploads out of phase with the service.
		isUpload := index*7919%15013 < 1001
		g.calls.Go(func() { g.sendCall(t, isUpload, 30*time.Second) })
		time.Sleep(time.Duration(float64(time.Second) / mixCapacity / load))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	result, g.outcome = g.outcome, loadOutcome{}
	slices.Sort(result.readLatencies)
	return result
}

func TestOverloadStaysInTheClientAndKeepsTheMixFast(t *testing.T) {
	runOnOneCoreGateway(t, func(t *testing.T, g *oneCoreGateway) {
		g.offerMix(t, 3, 10*time.Second)
		overloaded := g.offerMix(t, 3, 4*time.Second)
		readCount := len(overloaded.readLatencies)
		usefulTime := time.Duration(readCount)*readCPUTime + time.Duration(overloaded.uploadCount)*uploadCPUTime
		require.Greater(t, usefulTime, 4*time.Second*95/100)
		require.InDelta(t, 14, float64(readCount)/float64(overloaded.uploadCount), 7, "reads for each upload")
		require.Less(t, overloaded.readLatencies[readCount/2], 60*time.Millisecond)
		require.Less(t, overloaded.longestCall, 3*time.Second)

		g.offerMix(t, 0.5, 4*time.Second)
		recovered := g.offerMix(t, 0.5, time.Second)
		require.Zero(t, recovered.failureCount)
		require.Less(t, recovered.longestCall, 100*time.Millisecond)
	})
}

func TestBurstBeyondTheOverloadWaitIsNotRefused(t *testing.T) {
	runOnOneCoreGateway(t, func(t *testing.T, g *oneCoreGateway) {
		burst := g.offerMix(t, 10, 500*time.Millisecond)
		drain := g.offerMix(t, 0.3, 10*time.Second)
		require.Zero(t, burst.failureCount+drain.failureCount)
		require.Greater(t, drain.longestCall, 4*time.Second)
	})
}

func TestClosedLoopIsServedInOrderAfterAnOverload(t *testing.T) {
	runOnOneCoreGateway(t, func(t *testing.T, g *oneCoreGateway) {
		for end, index := time.Now().Add(20*time.Second), 0; index < 500; index++ {
			g.calls.Go(func() {
				for time.Now().Before(end) {
					g.sendCall(t, false, 30*time.Second)
				}
			})
		}
		require.Zero(t, g.offerMix(t, 0.01, 4*time.Second).failureCount)
		require.NotZero(t, g.offerMix(t, 3, 5*time.Second).failureCount)
		g.offerMix(t, 0.01, 6*time.Second)
		result := g.offerMix(t, 0.01, 4*time.Second)
		require.Zero(t, result.failureCount)
		require.Less(t, result.longestCall, time.Second)
	})
}
