package interfaces

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestNginxHoldsNoPortAfterARequest(t *testing.T) {
	const readCount, timeWaitState = 1000, 6
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
	url := harness.StartBalancer(t, c.ListNodes(), "nginx", "nginx.conf")
	countHeldPorts := func() (count int) {
		sockets := string(harness.ReadFileContent(t, "/proc/net/tcp"))
		for _, node := range c.Sites[0].Nodes {
			port := netip.MustParseAddrPort(node.GetAddress()).Port()
			count += strings.Count(sockets, fmt.Sprintf(":%04X %02X ", port, timeWaitState))
		}
		return count
	}
	id, initialCount := c.UploadObject(url, 500).ID, countHeldPorts()
	for range readCount {
		waitForStatusCode(t, url+"/v1/objects/"+id, http.StatusOK)
	}
	require.Less(t, countHeldPorts()-initialCount, readCount/100)
}

func TestBalancersSignWithoutTheNearestSite(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			for name, request := range map[string][2]string{
				"preflight": {http.MethodOptions, imagePath}, "read URL": {http.MethodPost, imagePath + "/signed-url"}, "upload URL": {http.MethodPost, "/v1/upload-urls"},
			} {
				t.Run(program+"/"+name, func(t *testing.T) {
					f := startFakeSites(t, network, program, func(f *fakeSites, _ http.ResponseWriter, _ *http.Request) { f.dropReplies(cluster.SiteA) })
					_, _, content := f.sendRequest(request[0], request[1], nil)
					require.Equal(t, "other", content)
				})
			}
		}
	})
}

func TestHAProxyEndsOnlyDeadUploads(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("withdrawn gateway delays the body", func(t *testing.T) {
			f := startFakeSites(t, network, "haproxy", func(f *fakeSites, _ http.ResponseWriter, request *http.Request) {
				if !f.isWithdrawn.Swap(true) {
					time.Sleep(15 * time.Second)
				}
				_, _ = io.Copy(io.Discard, request.Body)
			})
			status, _, _ := f.sendRequest(http.MethodPost, "/v1/objects", bytes.NewReader(make([]byte, 32<<20)))
			require.Equal(t, http.StatusOK, status)
			f.requireRetryableUpload(strings.NewReader("photo"))
		})
		t.Run("body continues after the gateway went dark", func(t *testing.T) {
			f := startFakeSites(t, network, "haproxy", func(f *fakeSites, _ http.ResponseWriter, _ *http.Request) { f.dropReplies(cluster.SiteA) })
			body, producer := io.Pipe()
			var hasTimedOut atomic.Bool
			go func() {
				defer producer.Close()
				for range 2 {
					_, _ = producer.Write(make([]byte, 8<<10))
					time.Sleep(8 * time.Second)
				}
				hasTimedOut.Store(true)
			}()
			f.requireRetryableUpload(body)
			require.False(t, hasTimedOut.Load(), "new bytes restarted the timeout")
		})
		t.Run("client disconnects", func(t *testing.T) {
			received := make(chan net.Conn, 1)
			f := startFakeSites(t, network, "haproxy", func(_ *fakeSites, response http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				conn, _, _ := http.NewResponseController(response).Hijack()
				if secured, isSecured := conn.(*tls.Conn); isSecured { // a gateway asks the kernel, whatever alert precedes the reset
					conn = secured.NetConn()
				}
				received <- conn
			})
			clientConn, err := harness.DialURL(f.url)
			require.NoError(t, err)
			fmt.Fprint(clientConn, "POST /v1/objects HTTP/1.1\r\nHost: gateway\r\nContent-Length: 5\r\n\r\nphoto")
			gatewayConn := <-received
			defer gatewayConn.Close()
			require.NoError(t, clientConn.Close())
			require.NoError(t, gatewayConn.SetReadDeadline(time.Now().Add(20*time.Second)))
			_, err = io.Copy(io.Discard, gatewayConn)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		})
	})
}

func TestHAProxyStartsWithoutTheNamesOfOneSite(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		_, _, content := startFakeSites(t, network, "haproxy", nil, "a-node-", "unresolved-").sendRequest(http.MethodGet, imagePath, nil)
		require.Equal(t, "other", content)
	})
}

// A gateway lets a download pause for an hour, which is too long to stage.
func TestBalancersLetADownloadPauseForAnHour(t *testing.T) {
	for _, fileName := range harness.BalancerFiles {
		settings := regexp.MustCompile(`(?m)^\s*(?:send_timeout|timeout client) (\w+)`).FindAllStringSubmatch(harness.ReadDeployFile(t, fileName), -1)
		require.Len(t, settings, 1, fileName)
		timeout, err := time.ParseDuration(settings[0][1])
		require.NoError(t, err)
		require.GreaterOrEqual(t, timeout, time.Hour, fileName)
	}
}
