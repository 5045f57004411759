package interfaces

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestNginxRepeatsNoDeleteAfterAReadTimeout(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("nginx", func(t *testing.T) {
			var requestCount atomic.Int32
			f := startFakeSites(t, network, "nginx", func(_ *fakeSites, _ http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				<-request.Context().Done()
			}, "_timeout 30s", "_timeout 5s")
			status, _, _ := f.sendRequest(http.MethodDelete, imagePath, nil)
			require.Equal(t, http.StatusServiceUnavailable, status)
			require.EqualValues(t, 1, requestCount.Load())
		})
	})
}

func TestNginxReusesNoIdleConnectionToADarkSite(t *testing.T) {
	const idleTime = 3 * time.Second
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("nginx", func(t *testing.T) {
			f := startFakeSites(t, network, "nginx", func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
				time.Sleep(3 * time.Second)
				_, _ = io.WriteString(response, "nearest")
			}, "_timeout 30s", "_timeout 1h")
			f.requireContent(imagePath, "other")
			time.Sleep(idleTime)
			f.dropReplies(cluster.SiteB)
			for range 2 { // four attempts cover the three gateways
				f.requireContent(imagePath, "nearest")
			}
		})
	})
}
