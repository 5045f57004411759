package interfaces

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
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
	for expected, field := range map[int][2]string{
		http.StatusPartialContent: {"Range", "bytes=0-1"}, http.StatusNotModified: {"If-None-Match", "*"}, http.StatusPreconditionFailed: {"If-Match", `"other"`},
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
