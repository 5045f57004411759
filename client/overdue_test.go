package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

const normalLatency = 30 * time.Millisecond

// writeFleet answers for the hosts a-N and b-N in virtual time. An upload's ID has the number of its request.
type writeFleet struct {
	t     *testing.T
	store *client.Client

	mutex sync.Mutex
	// getLatency is called with the mutex held.
	getLatency func(r *http.Request) time.Duration
	// requestCounts excludes probes, and runningKeys holds the idempotency keys of the attempts in flight.
	requestCounts map[string]int
	requestCount  int
	runningKeys   map[string]bool
}

func isProbe(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/readyz") }

func (f *writeFleet) RoundTrip(r *http.Request) (*http.Response, error) {
	var content []byte
	if r.Body != nil {
		content, _ = io.ReadAll(r.Body)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !isProbe(r) {
		f.requestCounts[r.Host]++
		f.requestCount++
	}
	if key := r.Header.Get("Idempotency-Key"); key != "" {
		assert.False(f.t, f.runningKeys[key], "two attempts of one upload are in flight")
		f.runningKeys[key] = true
		defer delete(f.runningKeys, key)
	}
	latency, requestNumber := f.getLatency(r), f.requestCount
	f.mutex.Unlock()
	defer f.mutex.Lock()
	select {
	case <-time.After(latency):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	response := &http.Response{StatusCode: http.StatusNoContent, Header: http.Header{}, Body: http.NoBody}
	if r.Method == http.MethodPost {
		response.StatusCode, response.Body = http.StatusCreated, io.NopCloser(strings.NewReader(fmt.Sprintf(`{"id":%q}`, fakegateway.FormatID(requestNumber, content))))
	}
	return response, nil
}

// setLatency replaces the latency of the requests for which isAffected is true, and resets the counts.
func (f *writeFleet) setLatency(latency time.Duration, isAffected func(*http.Request) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCounts, f.requestCount = map[string]int{}, 0
	f.getLatency = func(r *http.Request) time.Duration {
		if isAffected != nil && isAffected(r) {
			return latency
		} else if isProbe(r) || r.Method == http.MethodHead {
			return time.Millisecond
		}
		return normalLatency
	}
}

func (f *writeFleet) pauseFirstGateway() {
	f.setLatency(time.Hour, func(r *http.Request) bool { return r.Host == "a-0" })
}

func (f *writeFleet) putImage(ctx context.Context) error {
	_, err := f.store.Put(ctx, strings.NewReader("image"), "")
	return err
}

func (f *writeFleet) deleteObject(ctx context.Context) error { return f.store.Delete(ctx, acceptedID) }

func (f *writeFleet) headObject(ctx context.Context) error {
	_, err := f.store.Head(ctx, acceptedID)
	return err
}

// runCalls starts callCount calls, one every interval, and returns the longest latency.
func (f *writeFleet) runCalls(callCount int, interval time.Duration, call func(context.Context) error) (longest time.Duration) {
	latencies := make(chan time.Duration, callCount)
	for range callCount {
		go func() {
			start := time.Now()
			assert.NoError(f.t, call(f.t.Context()))
			latencies <- time.Since(start)
		}()
		time.Sleep(interval)
	}
	for range callCount {
		longest = max(longest, <-latencies)
	}
	return longest
}

func runOnWriteFleet(t *testing.T, gatewayCount int, test func(*testing.T, *writeFleet)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // probes have to end within the test
		fleet := &writeFleet{t: t, runningKeys: map[string]bool{}}
		options := client.Options{Transport: fleet, DisableDirectReads: true}
		for index := range gatewayCount {
			options.URLs = append(options.URLs, fmt.Sprint("http://a-", index))
			options.FallbackURLs = append(options.FallbackURLs, fmt.Sprint("http://b-", index))
		}
		var err error
		fleet.store, err = client.New(options)
		require.NoError(t, err)
		fleet.setLatency(0, nil)
		test(t, fleet)
	})
}

func TestEveryKindOfCallLeavesAnUnresponsiveGateway(t *testing.T) {
	clip := makeContent(1<<20 + 1)
	for name, call := range map[string]func(*writeFleet, context.Context) error{
		"image":  (*writeFleet).putImage,
		"delete": (*writeFleet).deleteObject,
		"read":   (*writeFleet).headObject,
		"check":  func(f *writeFleet, ctx context.Context) error { return f.store.CheckExistence(ctx, acceptedID) },
		"clip": func(f *writeFleet, ctx context.Context) error {
			_, err := f.store.Put(client.WithBatchPriority(ctx), bytes.NewReader(clip), "")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, gatewayCount := range []int{1, 2} {
				runOnWriteFleet(t, gatewayCount, func(t *testing.T, fleet *writeFleet) {
					fleet.pauseFirstGateway()
					require.Less(t, fleet.runCalls(40, 0, func(ctx context.Context) error { return call(fleet, ctx) }), 250*time.Millisecond)
				})
			}
		})
	}
}

func TestFailedReadsKeepWritesFromAGatewayUntilItPassesAProbe(t *testing.T) {
	runOnWriteFleet(t, 4, func(t *testing.T, fleet *writeFleet) {
		fleet.pauseFirstGateway()
		fleet.runCalls(100, 10*time.Millisecond, fleet.headObject)
		fleet.pauseFirstGateway()
		require.Equal(t, normalLatency, fleet.runCalls(600, 100*time.Millisecond, fleet.putImage))
		fleet.runCalls(600, 100*time.Millisecond, fleet.headObject)
		require.Zero(t, fleet.requestCounts["a-0"])
		fleet.setLatency(0, nil)
		fleet.runCalls(300, 100*time.Millisecond, fleet.putImage)
		require.NotZero(t, fleet.requestCounts["a-0"])
	})
}

func TestSlowWriteBehindABalancerIsReplacedInItsSite(t *testing.T) {
	runOnWriteFleet(t, 1, func(t *testing.T, fleet *writeFleet) {
		fleet.runCalls(20, 0, fleet.putImage)
		fleet.runCalls(20, 0, fleet.deleteObject)
		isFirstAttempt := func(r *http.Request) bool { return !isProbe(r) && fleet.requestCount == 1 }
		fleet.setLatency(5*time.Second, isFirstAttempt)
		require.Less(t, fleet.runCalls(1, 0, fleet.deleteObject), 300*time.Millisecond)

		// The first attempt would be answered before the second.
		fleet.setLatency(220*time.Millisecond, isFirstAttempt)
		info, err := fleet.store.Put(t.Context(), strings.NewReader("image"), "")
		require.NoError(t, err)
		require.EqualValues(t, fakegateway.FormatID(2, []byte("image")), info.ID)
		require.Equal(t, map[string]int{"a-0": 2}, fleet.requestCounts)
	})
}

func TestWriteHedgesAreBudgetedAndFollowTheLatency(t *testing.T) {
	runOnWriteFleet(t, 4, func(t *testing.T, fleet *writeFleet) {
		countRequests := func(call func(context.Context) error) int {
			fleet.setLatency(2*time.Second, func(r *http.Request) bool { return !isProbe(r) })
			fleet.runCalls(200, 0, call)
			return fleet.requestCount
		}
		fleet.runCalls(20, 0, fleet.putImage)
		require.Equal(t, 200, countRequests(func(ctx context.Context) error { return fleet.putImage(client.WithBatchPriority(ctx)) }))
		require.InDelta(t, 212, countRequests(fleet.putImage), 2)
		require.Equal(t, 200, countRequests(fleet.putImage))
		require.Equal(t, 200, countRequests(fleet.deleteObject), "no latency of deletes is known yet")
	})
}

func TestSmallWritesInFlightAreBounded(t *testing.T) {
	runOnWriteFleet(t, 4, func(t *testing.T, fleet *writeFleet) {
		for _, call := range []func(context.Context) error{fleet.putImage, fleet.deleteObject} {
			require.Equal(t, normalLatency, fleet.runCalls(1024, 0, call))
			require.Equal(t, 2*normalLatency, fleet.runCalls(1025, 0, call))
		}
	})
}

func TestSlowNetworkReplacesNoAttempt(t *testing.T) {
	runOnWriteFleet(t, 4, func(t *testing.T, fleet *writeFleet) {
		fleet.setLatency(3*time.Second, func(*http.Request) bool { return true })
		require.Equal(t, 3*time.Second, fleet.runCalls(10, 0, fleet.putImage))
	})
}

func TestStreamLeavesAnUnresponsiveGatewayOnlyBeforeItIsConsumed(t *testing.T) {
	store, cluster := startClient(t, 1, 1, client.Options{StallTimeout: time.Hour})
	content := makeContent(9 << 20)
	cluster.Gateways[0].SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if isProbe(r) {
			<-r.Context().Done()
			return
		}
		body, _ := io.ReadAll(r.Body)
		time.Sleep(time.Second)
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
	_, err := store.Put(t.Context(), makeStream(content), "")
	require.NoError(t, err)

	cluster.Gateways[0].SetInterceptor(func(http.ResponseWriter, *http.Request, http.Handler) { <-t.Context().Done() })
	_, err = store.Put(t.Context(), makeStream(content), "")
	require.NoError(t, err)
}

func TestReadWithoutAHedgeLeavesAnUnresponsiveGateway(t *testing.T) {
	runOnWriteFleet(t, 1, func(t *testing.T, fleet *writeFleet) {
		var err error
		fleet.store, err = client.New(client.Options{URLs: []string{"http://a-0", "http://a-1"}, Transport: fleet, DisableHedging: true})
		require.NoError(t, err)
		fleet.pauseFirstGateway()
		require.Less(t, fleet.runCalls(100, 0, fleet.headObject), 250*time.Millisecond)
	})
}
