package interfaces

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/test/harness"
)

func TestHAProxyKeepsUploadsForTheShutdownTimeout(t *testing.T) {
	findProgram(t, "haproxy")
	drainTimes := make(chan time.Duration, 1)
	var listener net.Listener
	var checkCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz/uploads" {
			checkCount.Add(1)
		} else if request.Method == http.MethodPost {
			closeTime := time.Now()
			_ = listener.Close()
			<-request.Context().Done()
			drainTimes <- time.Since(closeTime)
		}
	}))
	listener = server.Listener
	harness.StartFakeGateway(server)
	t.Cleanup(server.Close)
	var gateways []clusterfile.Process
	for index := range 6 {
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprintf("%s-node-%d", cluster.Site(index/3), index%3), URL: server.URL})
	}
	f := fakeSites{t: t, url: harness.StartBalancer(t, gateways, "haproxy", "haproxy.cfg")}
	// HAProxy tolerates one failed check for each that has passed since its start.
	require.Eventually(t, func() bool { return checkCount.Load() >= 3*5 }, time.Minute, 50*time.Millisecond)
	f.requireRetryableUpload(strings.NewReader(""))
	select {
	case drainTime := <-drainTimes:
		// The first failed check may have started before the listener closed.
		require.Greater(t, drainTime, gateway.DefaultConfig().ShutdownTimeout.Get()-500*time.Millisecond)
	case <-time.After(time.Minute):
		require.Fail(t, "the upload did not reach the gateway, or its connection is still open")
	}
}
