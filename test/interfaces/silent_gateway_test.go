package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

var imagePath = "/v1/objects/" + objectid.ID{Size: 100_000}.String()

func TestBalancersRecognizeTheIDsOfImages(t *testing.T) {
	for _, fileName := range harness.BalancerFiles {
		pattern := regexp.MustCompile(regexp.MustCompile(`\^/v1/objects/[^'"]+`).FindString(harness.ReadDeployFile(t, fileName)))
		for _, size := range []int64{0, 1<<20 - 1, 1 << 20, 1 << 25, 1 << 35, objectid.MaxSize} {
			for _, id := range []objectid.ID{{Size: size}, {Size: size, ExpiresUnix: 1, Needle: cluster.NeedleKey{Sequence: 1<<32 - 1}}} {
				require.Equal(t, size < 1<<20, pattern.MatchString("/v1/objects/"+id.String()), "%s, size %d", fileName, size)
			}
		}
	}
}

// fakeSites are the gateways behind one balancer. Those of the other site answer "other".
type fakeSites struct {
	t        *testing.T
	network  harness.Network
	gateways []clusterfile.Process
	url      string
	dropOnce sync.Once
	// isWithdrawn makes the health checks answer 503.
	isWithdrawn atomic.Bool
}

func startFakeSites(t *testing.T, network harness.Network, program string, serveNearest func(*fakeSites, http.ResponseWriter, *http.Request), replacements ...string) *fakeSites {
	t.Parallel()
	f := &fakeSites{t: t, network: network}
	for index := range 6 {
		site := cluster.Site(index / 3)
		server := harness.NewFakeGateway(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			isHealthCheck := strings.HasPrefix(request.URL.Path, "/readyz")
			if isHealthCheck && f.isWithdrawn.Load() {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
			if site == cluster.SiteB || isHealthCheck {
				_, _ = io.WriteString(response, "other")
			} else {
				serveNearest(f, response, request)
			}
		}))
		// The server ends with the process, so that no other test gets a port whose packets are dropped.
		f.gateways = append(f.gateways, clusterfile.Process{Name: fmt.Sprintf("%s-node-%d", site, index%3), URL: server.URL})
	}
	f.url = harness.StartBalancer(t, f.gateways, program, harness.BalancerFiles[program], replacements...)
	return f
}

func (f *fakeSites) dropReplies(site cluster.Site) {
	f.dropOnce.Do(func() { assert.NoError(f.t, f.network.DropReplies(f.t, f.gateways[3*site:3*site+3]...)) })
}

func (f *fakeSites) sendRequest(method, path string, body io.Reader) (status int, header http.Header, content string) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, body)
	require.NoError(f.t, err)
	request.GetBody = nil // in HTTP/2, the client would repeat a refused stream
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, response.Header, string(received)
}

func (f *fakeSites) requireContent(path, expected string) {
	_, _, content := f.sendRequest(http.MethodGet, path, nil)
	require.Equal(f.t, expected, content)
}

func (f *fakeSites) requireRetryableUpload(body io.Reader) {
	status, header, _ := f.sendRequest(http.MethodPost, "/v1/objects", body)
	require.Equal(f.t, http.StatusServiceUnavailable, status)
	require.Equal(f.t, "1", header.Get("Retry-After"))
}

// slowBody sends 8 KiB a second.
type slowBody struct{}

func (slowBody) Read(destination []byte) (int, error) {
	time.Sleep(time.Second)
	return min(len(destination), 8<<10), nil
}

func TestBalancersEndRequestsToSilentGateways(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		// The nearest site loses power once it has received a request. Health checks must not divert that request.
		startFailingSites := func(t *testing.T, program string) *fakeSites {
			losePower := func(f *fakeSites, _ http.ResponseWriter, _ *http.Request) { f.dropReplies(cluster.SiteA) }
			return startFakeSites(t, network, program, losePower, "fall 2", "fall 1000", "_timeout 30s", "_timeout 5s")
		}
		t.Run("haproxy/half of an image", func(t *testing.T) {
			startFakeSites(t, network, "haproxy", func(f *fakeSites, response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Content-Length", "100000")
				_, _ = response.Write(make([]byte, 50_000))
				f.dropReplies(cluster.SiteA)
			}, "fall 2", "fall 1000").requireContent(imagePath, "other")
		})
		for program := range harness.BalancerFiles {
			t.Run(program+"/image", func(t *testing.T) { startFailingSites(t, program).requireContent(imagePath, "other") })
			t.Run(program+"/clip", func(t *testing.T) {
				startFailingSites(t, program).requireContent("/v1/objects/"+objectid.ID{Size: 4 << 20}.String(), "other")
			})
			t.Run(program+"/sent upload", func(t *testing.T) {
				startFailingSites(t, program).requireRetryableUpload(strings.NewReader("photo"))
			})
			t.Run(program+"/upload in progress", func(t *testing.T) {
				startFailingSites(t, program).requireRetryableUpload(io.LimitReader(slowBody{}, 32<<10))
			})
			// The other site would record an idempotency key that the nearest site does not know.
			t.Run(program+"/upload while only the other site is ready", func(t *testing.T) {
				f := startFakeSites(t, network, program, func(*fakeSites, http.ResponseWriter, *http.Request) {})
				f.dropReplies(cluster.SiteA)
				for range 5 { // long enough for the health checks to fail
					f.requireRetryableUpload(strings.NewReader("photo"))
					time.Sleep(time.Second)
				}
			})
			t.Run(program+"/slow image while the other site is dark", func(t *testing.T) {
				f := startFakeSites(t, network, program, func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
					time.Sleep(700 * time.Millisecond)
					_, _ = io.WriteString(response, "nearest")
				})
				f.dropReplies(cluster.SiteB)
				waitForStatusCode(t, f.url+imagePath, http.StatusOK)
			})
		}
	})
}
