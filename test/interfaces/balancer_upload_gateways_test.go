package interfaces

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

func TestHAProxiesOfALargeSiteUploadThroughTheSameFewGateways(t *testing.T) {
	findProgram(t, "haproxy")
	var gateways []clusterfile.Process
	for index := range 3 * cluster.MaxUploadGateways {
		name := fmt.Sprint("a-node-", index)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Gateway", name) }))
		t.Cleanup(server.Close)
		gateways = append(gateways, clusterfile.Process{Name: name, URL: server.URL})
	}
	isWriter := map[string]bool{}
	for range 2 {
		url := harness.StartBalancerForSites(t, "haproxy", gateways[1:], gateways[:1])
		for range 2 * cluster.MaxUploadGateways {
			response, err := http.Post(url+"/v1/objects", "image/jpeg", strings.NewReader("content"))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			isWriter[response.Header.Get("Gateway")] = true
		}
	}
	t.Logf("%d gateways took uploads", len(isWriter))
	require.Greater(t, len(isWriter), cluster.MaxUploadGateways/2)
	require.LessOrEqual(t, len(isWriter), cluster.MaxUploadGateways)
}
