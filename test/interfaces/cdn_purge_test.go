package interfaces

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestCDNServesLiveObjects(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	t.Run("without logging errors", func(t *testing.T) {
		f := startCDN(t, c, 0, func(*cdnFixture) {})
		for _, expected := range []string{"MISS", "HIT"} {
			require.Equal(t, expected, f.assertStatus(f.url+f.path, http.StatusOK).Get("X-Cache"))
		}
		require.Empty(t, string(harness.ReadFileContent(t, f.errorLogPath)))
	})
	t.Run("and logs an upstream failure", func(t *testing.T) {
		f := startCDN(t, c, 0, func(*cdnFixture) { panic(http.ErrAbortHandler) })
		f.assertStatus(f.url+f.path, http.StatusBadGateway)
		require.Contains(t, string(harness.ReadFileContent(t, f.errorLogPath)), "upstream prematurely closed")
	})
	t.Run("after a purge", func(t *testing.T) {
		f := startCDN(t, c, 0, func(*cdnFixture) {})
		f.assertStatus(f.url+f.path, http.StatusOK)
		f.assertStatus(f.purgeURL+f.path, http.StatusNotFound)
		require.NotContains(t, f.assertStatus(f.url+f.path, http.StatusOK).Get("Cache-Control"), "s-maxage")

		require.NoError(t, os.RemoveAll(filepath.Join(f.cacheDirectory, "haystore-purged")))
		require.Equal(t, "EXPIRED", f.assertStatus(f.url+f.path, http.StatusOK).Get("X-Cache"), "after the eviction of the purge record")
	})
}
