package interfaces

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/test/harness"
)

func TestCDNPassesStrongReadsToTheGateway(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	gatewayURL, token := c.Sites[0].Nodes[0].URL, c.GetDescription().Token
	url := harness.StartBalancer(t, c.ListNodes(), "nginx", "cdn-nginx.conf",
		"127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)), "/var/cache/nginx", t.TempDir())
	store, err := client.New(client.Options{URLs: []string{gatewayURL}, Token: token})
	require.NoError(t, err)
	id := c.UploadObject(gatewayURL, 500).ID
	getStatus := func(header http.Header) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/objects/"+id, nil)
		require.NoError(t, err)
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	strong := http.Header{"Haystore-Consistency": {"strong"}, "Authorization": {"Bearer " + token}}
	require.Equal(t, http.StatusOK, getStatus(http.Header{}))
	require.Equal(t, http.StatusOK, getStatus(strong))
	require.NoError(t, store.Delete(t.Context(), client.ID(id)))
	require.Equal(t, http.StatusOK, getStatus(http.Header{}), "the cache has the object")
	require.Equal(t, http.StatusNotFound, getStatus(strong))
}

func TestCDNPurgeFailsUnlessItIsRecorded(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	f := startCDN(t, c, 0, func(*cdnFixture) {})
	// A file in place of the directory fails each cache write, as a full disk does.
	purgedDirectory := filepath.Join(f.cacheDirectory, "haystore-purged")
	require.NoError(t, os.Remove(purgedDirectory))
	require.NoError(t, os.WriteFile(purgedDirectory, nil, 0o600))
	f.assertStatus(f.purgeURL+f.path, http.StatusInternalServerError)
	require.NoError(t, os.Remove(purgedDirectory))
	f.assertStatus(f.purgeURL+f.path, http.StatusNotFound)
}
