package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

// countingGateway answers every read and upload of the content "x" after latency, in virtual time.
type countingGateway struct {
	latency time.Duration

	mutex                                                 sync.Mutex
	requestCount, canceledCount, inFlightCount, peakCount int
}

var oneByteID = client.ID(fakegateway.FormatID(0, []byte("x")))

func (g *countingGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	if isProbe(r) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	g.mutex.Lock()
	g.requestCount++
	g.inFlightCount++
	g.peakCount = max(g.peakCount, g.inFlightCount)
	g.mutex.Unlock()
	select {
	case <-time.After(g.latency):
	case <-r.Context().Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inFlightCount--; r.Context().Err() != nil {
		g.canceledCount++
		return nil, r.Context().Err()
	}
	if r.Method == http.MethodPost {
		_, _ = io.Copy(io.Discard, r.Body)
		return &http.Response{StatusCode: http.StatusCreated, Body: io.NopCloser(strings.NewReader(`{"id":"` + string(oneByteID) + `"}`))}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: 1, Body: io.NopCloser(strings.NewReader("x"))}, nil
}

func runOnCountingGateway(t *testing.T, latency time.Duration, options client.Options, test func(*testing.T, *client.Client, *countingGateway)) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &countingGateway{latency: latency}
		options.URLs, options.Transport = append(options.URLs, "http://gateway"), gateway
		store, err := client.New(options)
		require.NoError(t, err)
		test(t, store, gateway)
	})
}

func readConcurrently(t *testing.T, store *client.Client, readCount int) {
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() { requireContent(t, store, oneByteID, []byte("x")) })
	}
	reads.Wait()
}

func TestQueuedReadsAreNeitherSentNorHedged(t *testing.T) {
	runOnCountingGateway(t, 20*time.Millisecond, client.Options{MaxRequestsInFlight: 4}, func(t *testing.T, store *client.Client, gateway *countingGateway) {
		readConcurrently(t, store, 200)
		require.Equal(t, []int{4, 200}, []int{gateway.peakCount, gateway.requestCount})
	})
}

func TestGatewayLimitGrowsWhileReadsWaitAndThenShrinks(t *testing.T) {
	runOnCountingGateway(t, 20*time.Millisecond, client.Options{}, func(t *testing.T, store *client.Client, gateway *countingGateway) {
		for range 2 {
			gateway.peakCount, gateway.requestCount = 0, 0
			readConcurrently(t, store, 64)
			require.Equal(t, []int{16, 64}, []int{gateway.peakCount, gateway.requestCount})
			readConcurrently(t, store, 2750) // takes 2 s
			require.InDelta(t, 2.72*16, gateway.peakCount, 3)
			time.Sleep(time.Minute)
		}
	})
}

func TestGatewayLimitDelaysNoOtherGatewayAndNoWrite(t *testing.T) {
	const latency = 20 * time.Millisecond
	runOnCountingGateway(t, latency, client.Options{URLs: []string{"http://other"}}, func(t *testing.T, store *client.Client, gateway *countingGateway) {
		var calls sync.WaitGroup
		calls.Go(func() { readConcurrently(t, store, 900) })
		synctest.Wait()
		require.Equal(t, 2*16, gateway.inFlightCount)

		start := time.Now()
		_, err := store.Put(t.Context(), strings.NewReader("x"), "")
		require.NoError(t, err)
		require.Equal(t, latency, time.Since(start))
		calls.Wait()
	})
}

func TestOpenReadersHoldNoSlot(t *testing.T) {
	runOnCountingGateway(t, time.Millisecond, client.Options{MaxRequestsInFlight: 1}, func(t *testing.T, store *client.Client, _ *countingGateway) {
		start := time.Now()
		for range 200 {
			reader, err := store.Get(t.Context(), oneByteID)
			require.NoError(t, err)
			t.Cleanup(func() { reader.Close() })
		}
		require.Equal(t, 200*time.Millisecond, time.Since(start))
	})
}

func TestGoodputStaysConstantBeyondSaturation(t *testing.T) {
	// The capacity is 400 reads/s, and the queue holds the arrivals of 80 ms.
	for timeout, expected := range map[time.Duration]error{75 * time.Millisecond: context.DeadlineExceeded, time.Second: client.ErrUnavailable} {
		runOnCountingGateway(t, 10*time.Millisecond, client.Options{MaxRequestsInFlight: 4}, func(t *testing.T, store *client.Client, gateway *countingGateway) {
			var reads sync.WaitGroup
			var successCount atomic.Int64
			for range 1600 {
				reads.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					if _, err := store.Head(ctx, oneByteID); err == nil {
						successCount.Add(1)
					} else {
						assert.ErrorIs(t, err, expected)
					}
				})
				time.Sleep(2 * time.Second / 1600)
			}
			reads.Wait()
			require.GreaterOrEqual(t, successCount.Load(), int64(800))
			require.Zero(t, gateway.canceledCount)
		})
	}
}

func TestReadHedgeDelayFollowsTheLatency(t *testing.T) {
	runOnCountingGateway(t, 0, client.Options{}, func(t *testing.T, store *client.Client, gateway *countingGateway) {
		for index := range 400 {
			if index == 200 {
				gateway.requestCount = 0
			}
			gateway.latency = time.Duration(1+index%2*99) * time.Millisecond
			readConcurrently(t, store, 1)
			synctest.Wait()
		}
		require.Equal(t, 200, gateway.requestCount)
	})
}
