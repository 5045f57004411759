package client_test

import (
	"context"
	"fmt"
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
	"github.com/mipic/haystore/internal/latency/backlog"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

// screenSizes are the most reads that a gateway gets at once without any pacing, and a count of which some are queued.
var screenSizes = []int{16, 20}

// virtualFleet answers for the hosts a-N and b-N in virtual time.
type virtualFleet struct {
	// Hosts with darkPrefix never answer, and those with refusingPrefix answer 503.
	darkPrefix, refusingPrefix atomic.Value
	nearestCount, refusedCount atomic.Int64
	// nearestDelay is added to the reads of the hosts a-N.
	nearestDelay atomic.Int64
	// isFallbackOverloaded makes the reads of the hosts b-N wait for the CPU.
	isFallbackOverloaded atomic.Bool
	store                *client.Client
	screenSize           int
}

func (f *virtualFleet) RoundTrip(r *http.Request) (*http.Response, error) {
	hasPrefix := func(prefix *atomic.Value) bool {
		return prefix.Load() != nil && strings.HasPrefix(r.Host, prefix.Load().(string))
	}
	if hasPrefix(&f.darkPrefix) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(5 * time.Millisecond)
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	if r.Method == http.MethodGet {
		response.ContentLength, response.Body = 1, io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
			if hasPrefix(&f.darkPrefix) {
				<-r.Context().Done()
				return 0, context.Cause(r.Context())
			}
			return copy(buffer, "x"), io.EOF
		}))
	}
	switch isRead := !strings.HasSuffix(r.URL.Path, "/readyz"); {
	case hasPrefix(&f.refusingPrefix):
		response.StatusCode, response.Header["Retry-After"] = http.StatusServiceUnavailable, []string{"1"}
		if isRead {
			f.refusedCount.Add(1)
		}
	case isRead && r.Host[0] == 'a':
		f.nearestCount.Add(1)
		time.Sleep(time.Duration(f.nearestDelay.Load()))
	case isRead && f.isFallbackOverloaded.Load():
		const delay = 15 * time.Millisecond
		time.Sleep(delay)
		response.Header.Set(backlog.HeaderServerTiming, string(backlog.AppendQueueDelay(nil, delay)))
	}
	return response, nil
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// listFleetURLs returns options with the hosts a-N and b-N.
func listFleetURLs(gatewayCount int) (options client.Options) {
	for index := range gatewayCount {
		options.URLs = append(options.URLs, fmt.Sprint("http://a-", index))
		options.FallbackURLs = append(options.FallbackURLs, fmt.Sprint("http://b-", index))
	}
	return options
}

// runOnFleet gives test a function that loads a screen every 100 ms for a duration, and returns the longest wait.
func runOnFleet(t *testing.T, gatewayCount int, test func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration)) {
	for _, screenSize := range screenSizes {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // probes have to end within the test
			fleet := &virtualFleet{screenSize: screenSize}
			options := listFleetURLs(gatewayCount)
			options.Transport, options.DisableDirectReads = fleet, true
			store, err := client.New(options)
			require.NoError(t, err)
			fleet.store = store
			test(t, fleet, func(duration time.Duration) (longest time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					var reads sync.WaitGroup
					start := time.Now()
					for range screenSize {
						reads.Go(func() {
							_, err := store.Head(t.Context(), client.ID(fakegateway.FormatID(0, nil)))
							assert.NoError(t, err)
						})
					}
					reads.Wait()
					longest = max(longest, time.Since(start))
				}
				return longest
			})
		})
	}
}

func TestDarkSiteIsLeftAtOnceAndRejoinedGradually(t *testing.T) {
	for _, gatewayCount := range []int{1, 1500} {
		runOnFleet(t, gatewayCount, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
			normal := loadScreens(time.Second)
			fleet.darkPrefix.Store("a")
			require.Less(t, loadScreens(time.Second), 500*time.Millisecond)
			require.LessOrEqual(t, loadScreens(time.Minute), normal)

			fleet.darkPrefix.Store("none")
			var counts []int64
			for range 4 {
				fleet.nearestCount.Store(0)
				require.LessOrEqual(t, loadScreens(7*time.Second), normal)
				counts = append(counts, fleet.nearestCount.Load())
			}
			require.IsIncreasing(t, counts)
			require.Less(t, counts[0], counts[3]/4)
		})
	}
}

func TestSiteThatReturnsGetsReadsOnlyAsFastAsItAnswers(t *testing.T) {
	runOnFleet(t, 100, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
		fleet.darkPrefix.Store("a")
		loadScreens(time.Minute)
		fleet.darkPrefix.Store("none")
		loadScreens(4 * time.Second)
		fleet.nearestDelay.Store(int64(200 * time.Millisecond))
		fleet.nearestCount.Store(0)
		var reads sync.WaitGroup
		for range 1000 {
			reads.Go(func() {
				_, err := fleet.store.Head(t.Context(), client.ID(fakegateway.FormatID(0, nil)))
				assert.NoError(t, err)
			})
			time.Sleep(20 * time.Microsecond)
		}
		require.Less(t, fleet.nearestCount.Load(), int64(100), "its share by time is 200")
		reads.Wait()
	})
}

func TestSiteThatReturnsRelievesAnOverloadedOneAtOnce(t *testing.T) {
	runOnFleet(t, 100, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
		fleet.darkPrefix.Store("a")
		loadScreens(time.Minute)
		fleet.darkPrefix.Store("none")
		fleet.isFallbackOverloaded.Store(true)
		loadScreens(2 * time.Second)
		fleet.nearestCount.Store(0)
		const readCount = 1000
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				_, err := fleet.store.Head(t.Context(), client.ID(fakegateway.FormatID(0, nil)))
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		require.Greater(t, fleet.nearestCount.Load(), int64(readCount/2), "its share by time is an eighth")
	})
}

func TestRefusingGatewaysAreAvoided(t *testing.T) {
	for _, prefix := range []string{"a-0", "a"} {
		runOnFleet(t, 4, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
			fleet.refusingPrefix.Store(prefix)
			require.Less(t, loadScreens(time.Minute), 100*time.Millisecond)
			require.Less(t, fleet.refusedCount.Load(), int64(5*fleet.screenSize), "of about 550 screens")
		})
	}
}

func TestDownloadMovesWhenItsSiteGoesDark(t *testing.T) {
	runOnFleet(t, 4, func(t *testing.T, fleet *virtualFleet, loadScreens func(time.Duration) time.Duration) {
		reader, err := fleet.store.Get(t.Context(), client.ID(fakegateway.FormatID(0, []byte("x"))))
		require.NoError(t, err)
		defer reader.Close()
		fleet.darkPrefix.Store("a")
		go loadScreens(time.Second)
		start := time.Now()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "x", string(content))
		require.Less(t, time.Since(start), 500*time.Millisecond)
	})
}
