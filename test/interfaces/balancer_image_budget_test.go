package interfaces

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

const imageReaderCount, nginxRetryBurst = 100, 100

// countRetriedImages returns how many reads the other site has served.
func (f *fakeSites) countRetriedImages(readsPerReader int) int {
	var retryCount atomic.Int32
	var readers sync.WaitGroup
	for range imageReaderCount {
		readers.Go(func() {
			for range readsPerReader {
				if _, _, content := f.sendRequest(http.MethodGet, imagePath, nil); content == "other" {
					retryCount.Add(1)
				}
			}
		})
	}
	readers.Wait()
	return int(retryCount.Load())
}

// refuseImageLate is a gateway that refuses a read after it has waited a second for the CPU, which is after the balancer's timeout for an image.
func refuseImageLate(_ *fakeSites, response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == imagePath {
		time.Sleep(time.Second)
		response.Header().Set("Haystore-Overloaded", "1")
		response.WriteHeader(http.StatusServiceUnavailable)
	}
}

// refuseImageLateAtHolder is refuseImageLate with a lookup that names a holder.
func refuseImageLateAtHolder(f *fakeSites, response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == imagePath+"/gateway" {
		response.Header().Set("Haystore-Gateway", "a-node-0")
		response.WriteHeader(http.StatusNoContent)
	}
	refuseImageLate(f, response, request)
}

// haproxyBudgetReplacements end the budget after its first reads. The longer timeouts keep a stall of the test from looking like a silent site.
var haproxyBudgetReplacements = []string{
	"div(5),add(100)", "mul(0),add(10)", "rate(2s)", "rate(1h)", "rate(200ms)", "rate(5s)", "connect 100ms", "connect 1s", "fall 2", "fall 1000",
}

func TestBalancersLimitTheRetriesOfImagesInAnOverload(t *testing.T) {
	findProgram(t, "nginx")
	findProgram(t, "haproxy")
	// Each budget ends after its first reads. The longer timeouts keep a stall of the test from looking like a silent site.
	replacements := map[string][]string{
		"nginx":   {"rate=500r/s", "rate=1r/m", "read_timeout 300ms", "read_timeout 5s", "connect_timeout 100ms", "connect_timeout 1s"},
		"haproxy": slices.Concat(haproxyBudgetReplacements, []string{"server 100ms", "server 5s"}),
	}
	handlers := map[string]func(*fakeSites, http.ResponseWriter, *http.Request){"nginx": refuseImageLate, "haproxy": refuseImageLateAtHolder}
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			t.Run(program+"/overload", func(t *testing.T) {
				f := startFakeSites(t, network, program, handlers[program], replacements[program]...)
				require.Less(t, f.countRetriedImages(6), 2*nginxRetryBurst)
			})
			t.Run(program+"/dark site", func(t *testing.T) {
				f := startFakeSites(t, network, program, refuseImageLate, replacements[program]...)
				f.dropReplies(cluster.SiteA)
				require.Equal(t, 2*imageReaderCount, f.countRetriedImages(2))
			})
		}
	})
}

func TestHAProxyLimitsTheRetriesOfImagesWithoutAHolder(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		retryCount := startFakeSites(t, network, "haproxy", refuseImageLate, haproxyBudgetReplacements...).countRetriedImages(6)
		knownbug.ExpectFailure(t, "balancer-retry-budget-misses-images", func(t require.TestingT) { require.Less(t, retryCount, 2*nginxRetryBurst) })
	})
}

func TestHAProxyLeavesAPausedGatewayBeyondTheRetryBudget(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		// Only one gateway answers. The budget is 0, and a read that waits for a refusal outlasts the client's timeout.
		var liveAddress atomic.Value
		f := startFakeSites(t, network, "haproxy", func(_ *fakeSites, _ http.ResponseWriter, request *http.Request) {
			address := request.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
			if liveAddress.CompareAndSwap(nil, address); liveAddress.Load() != address {
				<-request.Context().Done()
			}
		}, slices.Concat([]string{"div(5),add(100)", "mul(0)", "server 11s", "server 1h", "server 15s", "server 1h"}, haproxyBudgetReplacements)...)
		for range 6 {
			status, _, _ := f.sendRequest(http.MethodGet, imagePath, nil)
			require.Equal(t, http.StatusOK, status)
		}
	})
}

func TestHAProxyLeavesAPausedGatewayAfterAHolderHasFailed(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for _, failure := range []string{"disconnect", "viral object", "withdrawal"} {
			t.Run(failure, func(t *testing.T) {
				// Every gateway answers lookups, and only the holder answers reads.
				var hasFailed atomic.Bool
				serveGateway := func(isHolder bool, response http.ResponseWriter, request *http.Request) {
					switch isRead := request.URL.Path == imagePath; {
					case request.URL.Path == imagePath+"/gateway":
						response.Header().Set("Haystore-Gateway", "a-node-0")
						response.WriteHeader(http.StatusNoContent)
					case !isHolder:
						<-request.Context().Done()
					case hasFailed.Load() && isRead && failure == "disconnect":
						panic(http.ErrAbortHandler)
					case hasFailed.Load() && isRead && failure == "viral object":
						response.WriteHeader(http.StatusTooEarly)
					case hasFailed.Load() && !isRead && failure == "withdrawal":
						response.WriteHeader(http.StatusServiceUnavailable)
					default:
						_, _ = io.WriteString(response, "holder")
					}
				}
				holder := harness.NewFakeGateway(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { serveGateway(true, response, request) }))
				t.Cleanup(holder.Close)
				// The budget is 0, and a read that waits for a refusal outlasts the client's timeout.
				f := startFakeSites(t, network, "haproxy", func(_ *fakeSites, response http.ResponseWriter, request *http.Request) {
					serveGateway(false, response, request)
				},
					"a-node-0.example:9000", holder.Listener.Addr().String(), "div(5),add(100)", "mul(0)", "rate(200ms)", "rate(1h)",
					"server 100ms", "server 5s", "server 11s", "server 1h", "server 15s", "server 1h")
				harness.WaitUntil(t, "a read reaches the holder", func() error {
					if _, _, content := f.sendRequest(http.MethodGet, imagePath, nil); content != "holder" {
						return fmt.Errorf("content is %q", content)
					}
					return nil
				})
				hasFailed.Store(true)
				// Only a withdrawal takes effect later than the next read.
				harness.WaitUntil(t, "a read leaves the holder", func() error {
					start := time.Now()
					status, _, content := f.sendRequest(http.MethodGet, imagePath, nil)
					require.Equal(t, http.StatusOK, status)
					require.Less(t, time.Since(start), 1500*time.Millisecond)
					if failure == "withdrawal" && content == "holder" {
						return errors.New("the holder has answered")
					}
					require.Equal(t, "other", content)
					return nil
				})
			})
		}
	})
}

func TestNginxLeavesADarkSiteAfterHalfASecondBeyondTheRetryBudget(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		silentListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer silentListener.Close()
		// Reads are silent from their arrival, and so are the health checks. The budget ends after two reads.
		f := startFakeSites(t, network, "nginx", func(_ *fakeSites, _ http.ResponseWriter, request *http.Request) {
			if request.URL.Path != imagePath+"/gateway" {
				<-request.Context().Done()
			}
		}, "rate=500r/s", "rate=1r/m", "burst=100", "burst=1", "haystore_checks/readyz", silentListener.Addr().String()+"/readyz",
			"max_fails=3", "max_fails=0", "connect_timeout 100ms", "connect_timeout 5s")
		var duration time.Duration
		for range 3 {
			start := time.Now()
			f.requireContent(imagePath, "other")
			duration = time.Since(start)
		}
		knownbug.ExpectFailure(t, "nginx-leaves-dark-site-late", func(t require.TestingT) { require.Less(t, duration, 700*time.Millisecond) })
	})
}

func TestNginxLimitsTheRetriesOfImagesWhileHealthChecksAreSlow(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		f := startFakeSites(t, network, "nginx", func(f *fakeSites, response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/slow-readyz" {
				time.Sleep(time.Second)
			}
			refuseImageLate(f, response, request)
		}, "rate=500r/s", "rate=1r/m", "haystore_checks/readyz", "haystore_checks/slow-readyz")
		retryCount := f.countRetriedImages(6)
		knownbug.ExpectFailure(t, "balancer-retry-budget-misses-images", func(t require.TestingT) { require.Less(t, retryCount, 2*nginxRetryBurst) })
	})
}
