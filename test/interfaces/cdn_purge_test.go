package interfaces

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestRestartedCDNServesNoLateFill(t *testing.T) {
	const restartCount, clientCount = 3, 16
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	f := startCDN(t, c, 0, func(f *cdnFixture) {
		assert.NoError(t, f.store.Delete(t.Context(), f.id))
		f.assertStatus(f.purgeURL+f.path, http.StatusNotFound)
	})
	f.assertStatus(f.url+f.path, http.StatusOK)
	for index := range restartCount {
		t.Run(fmt.Sprint("restart ", index), func(t *testing.T) {
			// With threads, the requests of one process overlap like those of several workers.
			url := harness.StartBalancer(t, c.ListNodes(), "nginx", "cdn-nginx.conf", "127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)),
				"/var/cache/nginx", f.cacheDirectory, "send_timeout", "aio threads; send_timeout")
			var conns []net.Conn
			for range clientCount {
				conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
				require.NoError(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
				conns = append(conns, conn)
			}
			for _, conn := range conns {
				fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", f.path)
			}
			for _, conn := range conns {
				statusLine, _ := bufio.NewReader(conn).ReadString('\n')
				require.Contains(t, statusLine, " 404 ")
			}
		})
	}
}

func TestCDNServesNoEntryOfAnEarlierConfiguration(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	f := startCDN(t, c, 0, func(*cdnFixture) {})
	readThroughNewProcess := func(name, keyDirective string, expected int) {
		t.Run(name, func(t *testing.T) {
			url := harness.StartBalancer(t, c.ListNodes(), "nginx", "cdn-nginx.conf", "127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)),
				"/var/cache/nginx", f.cacheDirectory, "proxy_cache_key ", keyDirective)
			f.assertStatus(url+f.path, expected)
		})
	}
	readThroughNewProcess("earlier key", "proxy_cache_key $haystore_id; # ", http.StatusOK)
	require.NoError(t, f.store.Delete(t.Context(), f.id))
	readThroughNewProcess("current key", "proxy_cache_key ", http.StatusNotFound)
}
