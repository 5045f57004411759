package interfaces

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

// A gateway refuses a read after it has waited a second for the CPU, which is after the balancer's timeout for an image.
func TestNginxLimitsTheRetriesOfImagesInAnOverload(t *testing.T) {
	const readerCount, readsPerReader, burst = 100, 6, 100
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		f := startFakeSites(t, network, "nginx", func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
			time.Sleep(time.Second)
			response.Header().Set("Haystore-Overloaded", "1")
			response.WriteHeader(http.StatusServiceUnavailable)
		}, "rate=500r/s", "rate=1r/m")
		var retryCount atomic.Int32
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() {
				for range readsPerReader {
					if _, _, content := f.sendRequest(http.MethodGet, imagePath, nil); content == "other" {
						retryCount.Add(1)
					}
				}
			})
		}
		readers.Wait()
		knownbug.ExpectFailure(t, "balancer-retry-budget-misses-images", func(t require.TestingT) { require.Less(t, int(retryCount.Load()), 2*burst) })
	})
}
