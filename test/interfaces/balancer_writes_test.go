package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// rawWrite is a request whose header and body are sent in one write.
type rawWrite struct {
	requestLine string
	bodyLength  int
	// framing is a header for a chunked body, or empty for Content-Length.
	framing string
}

const plainChunks = "Transfer-Encoding: chunked"

var rawWrites = []rawWrite{
	{"PUT /photos/key", 0, ""}, {"PUT /photos/key", 7, ""}, {"PUT /photos/key", 99_999, ""}, {"PUT /photos/key", 100_000, ""},
	{"PUT /photos/key", 7, plainChunks}, {"PUT /photos/key", 2 << 20, plainChunks},
	{"PUT /photos/key", 7, plainChunks + "\r\nX-Amz-Decoded-Content-Length: 7"},
	{"PUT /photos/key", 2 << 20, plainChunks + "\r\nX-Amz-Decoded-Content-Length: 2097152"},
	{"PUT /photos/signed-url", 7, ""}, {"PUT /photos/../v1/upload-urls", 70_000, ""}, {"POST /photos/v1/upload-urls?uploads", 0, ""},
	{"DELETE /photos/key", 0, ""}, {"DELETE " + imagePath, 0, ""}, {"POST /photos?delete", 7, ""}, {"POST /v1/objects", 7, ""},
}

func (f *fakeSites) dialBalancer() net.Conn {
	conn, err := harness.DialURL(f.url)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (f *fakeSites) sendRawWrite(write rawWrite) (status int, content string) {
	conn, body := f.dialBalancer(), strings.Repeat("x", write.bodyLength)
	framing := fmt.Sprint("Content-Length: ", len(body))
	if write.framing != "" {
		framing, body = write.framing, fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)
	}
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: gateway\r\n%s\r\n\r\n%s", write.requestLine, framing, body)
	require.NoError(f.t, err, "%v", write)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(f.t, err, "%v", write)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(f.t, err, "%v", write)
	return response.StatusCode, string(received)
}

// runWithEachBalancer calls check in a network namespace.
func runWithEachBalancer(t *testing.T, check func(t *testing.T, network harness.Network, program string)) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			t.Run(program, func(t *testing.T) { check(t, network, program) })
		}
	})
}

func TestBalancersRepeatNoWriteThatAGatewayReceived(t *testing.T) {
	runWithEachBalancer(t, func(t *testing.T, network harness.Network, program string) {
		var requestCount atomic.Int32
		f := startFakeSites(t, network, program, func(_ *fakeSites, _ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			requestCount.Add(1)
			panic(http.ErrAbortHandler)
		})
		for _, write := range rawWrites {
			status, _ := f.sendRawWrite(write)
			assert.Equal(t, http.StatusServiceUnavailable, status, "%v", write)
			assert.EqualValues(t, 1, requestCount.Swap(0), "%v", write)
		}
	})
}

func TestBalancersRepeatAnUnsentWriteWithItsWholeBody(t *testing.T) {
	runWithEachBalancer(t, func(t *testing.T, network harness.Network, program string) {
		f := startFakeSites(t, network, program, func(_ *fakeSites, response http.ResponseWriter, request *http.Request) {
			bodyLength, _ := io.Copy(io.Discard, request.Body)
			fmt.Fprint(response, request.Method, " ", request.RequestURI, " ", bodyLength)
		}, "a-node-1.example:9000", "127.0.0.1:1")
		for _, write := range rawWrites {
			if program == "nginx" && write.framing == plainChunks {
				continue // has one attempt
			}
			for range len(f.gateways) {
				_, content := f.sendRawWrite(write)
				require.Equal(t, fmt.Sprint(write.requestLine, " ", write.bodyLength), content, "%v", write)
			}
		}
	})
}

func TestBalancersSendOnlyDeletesToTheOtherSite(t *testing.T) {
	runWithEachBalancer(t, func(t *testing.T, network harness.Network, program string) {
		f := startFakeSites(t, network, program, nil)
		f.dropReplies(cluster.SiteA)
		harness.WaitUntil(t, "the other site gets a takedown", func() error {
			if status, content := f.sendRawWrite(rawWrite{"POST /v1/admin/takedowns", 7, ""}); content != "other" {
				return fmt.Errorf("status is %d", status)
			}
			return nil
		})
		status, _ := f.sendRawWrite(rawWrite{"PUT /photos/key", 7, ""})
		require.Equal(t, http.StatusServiceUnavailable, status)
	})
}

func TestHAProxyClosesTheConnectionAfterARefusalInPlaceOfContinue(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		f := startFakeSites(t, network, "haproxy", func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusTooManyRequests)
		})
		conn := f.dialBalancer()
		fmt.Fprint(conn, "PUT /photos/key HTTP/1.1\r\nHost: gateway\r\nContent-Length: 1000\r\nExpect: 100-continue\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		require.True(t, response.Close, "the response lacks Connection: close")
	})
}

func TestNginxLeavesADarkGatewayOfTheOtherSite(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		silentListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer silentListener.Close()
		f := startFakeSites(t, network, "nginx", nil, "b-node-0.example:9000", silentListener.Addr().String(), "_timeout 30s", "_timeout 1h")
		f.dropReplies(cluster.SiteA)
		var reads sync.WaitGroup
		for range 3 { // one for each gateway
			reads.Go(func() { f.requireContent(imagePath, "other") })
		}
		reads.Wait()
	})
}

func TestHAProxyLeavesADarkGatewayOfTheOtherSiteUnlessThatIsOverloaded(t *testing.T) {
	findProgram(t, "haproxy")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		// The health checks divert no read. serveRead replaces gatewayCount gateways of the other site.
		startSites := func(t *testing.T, serveRead http.HandlerFunc, gatewayCount int, replacements ...string) *fakeSites {
			server := harness.NewFakeGateway(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Path == imagePath {
					serveRead(response, request)
				}
			}))
			t.Cleanup(server.Close)
			for index := range gatewayCount {
				replacements = append(replacements, fmt.Sprintf("b-node-%d.example:9000", index), server.Listener.Addr().String())
			}
			refuseRead := func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
			return startFakeSites(t, network, "haproxy", refuseRead, append(replacements, "fall 2", "fall 1000", "server 15s", "server 1h")...)
		}
		t.Run("dark gateway", func(t *testing.T) {
			f := startSites(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, 1)
			var reads sync.WaitGroup
			for range 3 { // one for each gateway
				reads.Go(func() { f.requireContent(imagePath, "other") })
			}
			reads.Wait()
		})
		t.Run("overload", func(t *testing.T) {
			// Any read in progress exceeds the limit.
			startSites(t, func(response http.ResponseWriter, _ *http.Request) {
				time.Sleep(time.Second)
				_, _ = io.WriteString(response, "slow")
			}, 3, "div(4),add(100)", "mul(0)", "set-timeout server 3s", "set-timeout server 100ms").requireContent(imagePath, "slow")
		})
	})
}
