package interfaces

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/test/harness"
)

var stallFlag = flag.Duration("tus.stall", 3*time.Second, "length of the network stall in TestTusJSClient")

// The network stalls after half of an upload of stalledSize bytes.
const stalledSize = 4_000_000

// stallingProxy is a phone's network. It passes half of an upload to one gateway, stalls, breaks the connection, and from
// then on leads to another gateway.
type stallingProxy struct {
	url       string
	sentBytes atomic.Int64
	// resumedOffset is the last offset of the unfinished upload that a gateway has reported.
	resumedOffset atomic.Int64
}

func startStallingProxy(t *testing.T, firstURL, secondURL string, stall time.Duration) *stallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &stallingProxy{url: "http://" + listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if p.sentBytes.Load() < stalledSize/2 {
				go p.forwardBytes(client, firstURL, stalledSize/2, stall)
			} else {
				go p.forwardBytes(client, secondURL, math.MaxInt64, 0)
			}
		}
	}()
	return p
}

func (p *stallingProxy) forwardBytes(client net.Conn, gatewayURL string, limit int64, stall time.Duration) {
	defer client.Close()
	gateway, err := net.Dial("tcp", strings.TrimPrefix(gatewayURL, "http://"))
	if err != nil {
		return
	}
	defer gateway.Close()
	go func() {
		for received := make([]byte, 4096); ; {
			count, err := gateway.Read(received)
			if err != nil || p.sentBytes.Load() >= limit {
				return
			}
			_, field, _ := strings.Cut(string(received[:count]), "\nUpload-Offset:")
			var offset int64
			if _, err := fmt.Sscan(field, &offset); err == nil && offset < stalledSize {
				p.resumedOffset.Store(offset)
			}
			_, _ = client.Write(received[:count])
		}
	}()
	for p.sentBytes.Load() < limit {
		count, err := io.CopyN(gateway, client, 16<<10)
		if p.sentBytes.Add(count); err != nil {
			return
		}
	}
	time.Sleep(stall)
}

func (p *stallingProxy) requireResumption(t *testing.T) {
	require.InEpsilon(t, stalledSize/2, p.resumedOffset.Load(), 0.02, "the bytes before the stall must be kept")
}

// documentedTusOptions is what docs/use/uploads.md adds to the defaults of tus-js-client.
const documentedTusOptions = `{onAfterResponse: (request, response) => { if (request.getMethod() === "HEAD" && response.getStatus() >= 500) throw new Error("retry") }}`

// uploadScript is JavaScript for both runtimes.
const uploadScript = `(tus, file, endpoint, options) => new Promise((resolve, reject) => new tus.Upload(file, {
	endpoint, metadata: {filetype: "video/mp4"}, onError: reject,
	...options,
	onSuccess: ({lastResponse}) => resolve(lastResponse.getHeader("Haystore-Object-Id")),
}).start())`

func uploadInNode(t *testing.T, packageDirectory, filePath, endpoint, options string) (id string) {
	script := fmt.Sprintf(`(%s)(require(%q), require("fs").readFileSync(%q), %q, %s).then(console.log)`, uploadScript, packageDirectory, filePath, endpoint, options)
	output, _ := runProgram(t, "node", "-e", script)
	return strings.TrimSpace(output)
}

// getOnlineOverride returns JavaScript only on a machine without a network address. Chromium is offline there, and
// tus-js-client then retries nothing.
func getOnlineOverride(t *testing.T) string {
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	for _, networkInterface := range interfaces {
		addresses, err := networkInterface.Addrs()
		require.NoError(t, err)
		if len(addresses) > 0 && networkInterface.Flags&(net.FlagRunning|net.FlagLoopback|net.FlagPointToPoint) == net.FlagRunning {
			return ""
		}
	}
	return `Object.defineProperty(navigator, "onLine", {value: true});`
}

func uploadInChromium(t *testing.T, packageDirectory, filePath, endpoint, options string) (id string) {
	onlineOverride := getOnlineOverride(t)
	results, mux := make(chan string, 1), http.NewServeMux()
	mux.Handle("GET /dist/", http.FileServer(http.Dir(packageDirectory)))
	mux.HandleFunc("GET /file", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, filePath) })
	mux.HandleFunc("GET /result", func(_ http.ResponseWriter, r *http.Request) { results <- r.URL.RawQuery })
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<!doctype html><script src="/dist/tus.js"></script><script>%s
			fetch("/file").then(r => r.blob())
			.then(file => (%s)(tus, file, %q, %s)).catch(String).then(result => fetch("/result?" + result))</script>`, onlineOverride, uploadScript, endpoint, options)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	startChromium(t, server.URL)
	select {
	case id = <-results:
	case <-time.After(*stallFlag + harness.ConvergenceTimeout):
		t.Fatal("the page reported no result")
	}
	return id
}

func TestTusJSClient(t *testing.T) {
	packageDirectory := os.Getenv("TUS_JS_CLIENT")
	if packageDirectory == "" {
		t.Skip("TUS_JS_CLIENT does not name the directory of the npm package tus-js-client")
	}
	stallTimeout := min(*stallFlag/3, gateway.DefaultConfig().StallTimeout.Get())
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.cors_origins=*", fmt.Sprint("gateway.stall_timeout=", stallTimeout)}})
	a := getApplication(c)
	for name, upload := range map[string]func(*testing.T, string, string, string, string) string{"node": uploadInNode, "chromium": uploadInChromium} {
		for optionsName, options := range map[string]string{"default": "{}", "documented": documentedTusOptions} {
			t.Run(name+"/"+optionsName, func(t *testing.T) {
				filePath, content := writeRandomFile(t, stalledSize)
				proxy := startStallingProxy(t, a.url, a.remoteURL, *stallFlag)
				id := upload(t, packageDirectory, filePath, proxy.url+strings.TrimSpace(c.GetShell().RunCommand("sign", "upload", "--max-size", "4MB")), options)
				stored := sendWithHeaders(t, http.MethodGet, a.url+"/v1/objects/"+id, nil)
				require.Equal(t, "video/mp4", stored.header.Get("Content-Type"), "result: %s", id)
				require.True(t, bytes.Equal(content, stored.body))
				proxy.requireResumption(t)
			})
		}
	}
}
