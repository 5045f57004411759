package interfaces

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

func startCDNBeforeGateway(t *testing.T, c *harness.Cluster) (url string) {
	return harness.StartBalancer(t, c.ListNodes(), "nginx", "cdn-nginx.conf",
		"127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)), "/var/cache/nginx", t.TempDir())
}

func TestCDNPassesRangesAndConditionsOfPrivateReads(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.require_signed_urls=true"}})
	gatewayURL, token := c.Sites[0].Nodes[0].URL, c.GetDescription().Token
	url := startCDNBeforeGateway(t, c)
	store, err := client.New(client.Options{URLs: []string{gatewayURL}, Token: token})
	require.NoError(t, err)
	id := c.UploadObject(gatewayURL, 500).ID
	signedPath, err := store.CreateReadURL(t.Context(), client.ID(id), time.Hour)
	require.NoError(t, err)
	for field, expected := range map[[2]string]int{
		{"Range", "bytes=0-1"}: http.StatusPartialContent, {"If-None-Match", "*"}: http.StatusNotModified, {"If-Match", `"other"`}: http.StatusPreconditionFailed,
		{"If-Modified-Since", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)}: http.StatusNotModified,
	} {
		for _, path := range []string{signedPath, "/v1/objects/" + id} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil)
			require.NoError(t, err)
			if request.Header.Set(field[0], field[1]); path != signedPath {
				request.Header.Set("Authorization", "Bearer "+token)
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, path)
		}
	}
}

// getThroughProxy runs a shipped configuration in front of fake gateways, and returns the header of the first 200 for path.
func getThroughProxy(t *testing.T, program, fileName, path string, serve http.HandlerFunc) (header http.Header) {
	findProgram(t, program)
	origin := httptest.NewServer(serve)
	t.Cleanup(origin.Close)
	var gateways []clusterfile.Process
	for index := range 6 {
		gateways = append(gateways, clusterfile.Process{Name: fmt.Sprintf("%c-node-%d", 'a'+index/3, index%3), URL: origin.URL})
	}
	url := harness.StartBalancer(t, gateways, program, fileName, "127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)), "/var/cache/nginx", t.TempDir())
	harness.WaitUntil(t, fileName+" answers 200", func() error {
		response, err := http.Get(url + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if header = response.Header; response.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d", response.StatusCode)
		}
		return nil
	})
	return header
}

// A gateway would serve the original path from a bucket, and the cache would store that under the ID.
func TestCDNFetchesThePathOfItsCacheKey(t *testing.T) {
	header := getThroughProxy(t, "nginx", "cdn-nginx.conf", "/bucket/../v1/objects/id", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Request-Target", request.RequestURI)
	})
	require.Equal(t, "/v1/objects/id", header.Get("Request-Target"))
}

func TestProxiesPassTheLargestStoredHeaders(t *testing.T) {
	for _, proxy := range []struct {
		program, fileName string
		// Each field has 36 bytes.
		fieldCount int
	}{{"nginx", "cdn-nginx.conf", 112}, {"nginx", "nginx.conf", 256}, {"haproxy", "haproxy.cfg", 256}} {
		t.Run(proxy.fileName, func(t *testing.T) {
			header := getThroughProxy(t, proxy.program, proxy.fileName, "/v1/objects/id", func(response http.ResponseWriter, _ *http.Request) {
				for index := range proxy.fieldCount {
					response.Header().Set(fmt.Sprintf("X-Amz-Meta-%03d", index), strings.Repeat("v", 18))
				}
			})
			require.Greater(t, len(header), proxy.fieldCount)
		})
	}
}

func TestNginxCompressesNoObject(t *testing.T) {
	for _, fileName := range []string{"cdn-nginx.conf", "nginx.conf"} {
		t.Run(fileName, func(t *testing.T) {
			header := getThroughProxy(t, "nginx", fileName, "/v1/objects/id", func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Content-Type", "text/html")
				response.Header().Set("ETag", `"strong"`)
				fmt.Fprint(response, strings.Repeat("v", 100))
			})
			require.Equal(t, []string{`"strong"`, "100"}, []string{header.Get("ETag"), header.Get("Content-Length")})
		})
	}
}

func TestBalancersPassTheExpiryToACache(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			t.Run(program, func(t *testing.T) {
				f := startFakeSites(t, network, program, func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
					response.Header().Set("X-Accel-Expires", "@2000000000")
				})
				_, header, _ := f.sendRequest(http.MethodGet, "/v1/objects/clip", nil)
				require.Equal(t, "@2000000000", header.Get("X-Accel-Expires"))
			})
		}
	})
}
