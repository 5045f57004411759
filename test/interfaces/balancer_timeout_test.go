package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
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

func TestHAProxyAnswersEveryUploadWhileNoGatewayIsReady(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("haproxy", func(t *testing.T) {
			f := startFakeSites(t, network, "haproxy", func(*fakeSites, http.ResponseWriter, *http.Request) {})
			f.isWithdrawn.Store(true)
			waittest.WaitUntil(t, "every gateway has withdrawn", func() bool {
				status, _, _ := f.sendRequest(http.MethodDelete, imagePath, nil)
				return status == http.StatusServiceUnavailable
			})
			for range 300 {
				require.Contains(t, f.sendRawUpload(300_000), " 503 ")
			}
		})
	})
}

func TestHAProxyRefusesUploadsBeforeItsChecksFail(t *testing.T) {
	findProgram(t, "haproxy")
	closedURL := fmt.Sprint("http://127.0.0.1:", harness.ReservePorts(t))
	var gateways []clusterfile.Process
	for index := range 6 {
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprintf("%s-node-%d", cluster.Site(index/3), index%3), URL: closedURL})
	}
	// Without checks, the dead gateways stay in the pool for writes.
	f := fakeSites{t: t, url: harness.StartBalancer(t, gateways, "haproxy", "haproxy.cfg", "check fall 4", "no-check fall 4", " track nearest_site_writes/", " # ")}
	statusLine := f.sendRawUpload(5)
	require.Contains(t, statusLine, " 503 ")
	for attempt := 0; attempt < 1000 && statusLine != ""; attempt++ {
		statusLine = f.sendRawUpload(4 << 20)
		require.Regexp(t, `^$| 503 `, statusLine)
	}
	knownbug.ExpectFailure(t, "haproxy-drops-early-refusal", func(t require.TestingT) { require.Contains(t, statusLine, " 503 ") })
}

func TestHAProxyEndsAnUploadAtADarkGatewayAfterABriefOutage(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("haproxy", func(t *testing.T) {
			var isReceived atomic.Bool
			f := startFakeSites(t, network, "haproxy", func(f *fakeSites, _ http.ResponseWriter, _ *http.Request) {
				isReceived.Store(true)
				f.dropReplies(cluster.SiteA)
			})
			t.Run("brief outage", func(t *testing.T) {
				require.NoError(t, network.DropReplies(t, f.gateways[:3]...))
				f.requireRetryableUpload(strings.NewReader("photo"))
			})
			waittest.WaitUntil(t, "a gateway has received an upload", func() bool {
				f.requireRetryableUpload(strings.NewReader("photo"))
				return isReceived.Load()
			})
		})
	})
}

// sendRawUpload returns "" if the connection ends without a response.
func (f *fakeSites) sendRawUpload(size int) (statusLine string) {
	request := append(fmt.Appendf(nil, "POST /v1/objects HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n", size), make([]byte, size)...)
	conn, err := harness.DialURL(f.url)
	require.NoError(f.t, err)
	defer conn.Close()
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = conn.Write(request) // the refusal may precede the end of the body
	statusLine, err = bufio.NewReader(conn).ReadString('\n')
	require.NotErrorIs(f.t, err, os.ErrDeadlineExceeded)
	return statusLine
}

func TestNginxDoesNotWaitForTheAddressOfAnUnlistedHolder(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("nginx", func(t *testing.T) {
			silentResolver, err := net.ListenPacket("udp", "127.0.0.1:0")
			require.NoError(t, err)
			defer silentResolver.Close()
			// These directives are in the http block.
			directives := fmt.Sprintf("resolver %s; resolver_timeout 1h; limit_req_zone ", silentResolver.LocalAddr())
			f := startFakeSites(t, network, "nginx", func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Haystore-Gateway", "unlisted")
			}, "limit_req_zone ", directives)
			status, _, _ := f.sendRequest(http.MethodGet, imagePath, nil)
			require.Equal(t, http.StatusOK, status)
		})
	})
}
