package interfaces

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/test/harness"
)

// cdnFixture is deploy/cdn-nginx.conf in front of a gateway, with one object.
type cdnFixture struct {
	t                            *testing.T
	store                        *client.Client
	id                           client.ID
	url, purgeURL, path          string
	cacheDirectory, errorLogPath string
}

// startCDN calls delayFill after the gateway has answered the cache's first request, and before the cache receives the response.
func startCDN(t *testing.T, c *harness.Cluster, ttl time.Duration, delayFill func(*cdnFixture)) *cdnFixture {
	gateway := c.Sites[0].Nodes[0]
	store, err := client.New(client.Options{URLs: []string{gateway.URL}, Token: c.GetDescription().Token})
	require.NoError(t, err)
	f, firstFill := &cdnFixture{t: t, store: store}, sync.Once{}
	origin := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := http.Get(gateway.URL + r.RequestURI)
		if assert.NoError(t, err) {
			defer response.Body.Close()
			firstFill.Do(func() { delayFill(f) })
			maps.Copy(w.Header(), response.Header)
			w.WriteHeader(response.StatusCode)
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(origin.Close)
	purgeAddress := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	origins := []clusterfile.Process{{Name: gateway.Name, URL: origin.Listener.Addr().String()}}
	f.cacheDirectory, f.errorLogPath = t.TempDir(), filepath.Join(t.TempDir(), "error.log")
	f.url = harness.StartBalancer(t, origins, "nginx", "cdn-nginx.conf", "127.0.0.1:8081", purgeAddress, "/var/cache/nginx", f.cacheDirectory,
		"send_timeout", "error_log "+f.errorLogPath+"; send_timeout")
	info, err := store.Put(t.Context(), strings.NewReader("photo"), "", client.WithTTL(ttl))
	require.NoError(t, err)
	f.id, f.path, f.purgeURL = info.ID, "/v1/objects/"+string(info.ID), "http://"+purgeAddress
	origin.Start()
	return f
}

func (f *cdnFixture) assertStatus(url string, expected int) http.Header {
	response, err := http.Get(url)
	if !assert.NoError(f.t, err) {
		return nil
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	assert.Equal(f.t, expected, response.StatusCode, url)
	return response.Header
}

func TestCDNServesNoDeletedOrExpiredObject(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	t.Run("fill ends after the purge", func(t *testing.T) {
		f := startCDN(t, c, 0, func(f *cdnFixture) {
			assert.NoError(t, f.store.Delete(t.Context(), f.id))
			f.assertStatus(f.purgeURL+f.path, http.StatusNotFound)
		})
		f.assertStatus(f.url+f.path, http.StatusOK)
		f.assertStatus(f.url+f.path+".jpg", http.StatusNotFound)
		cached, err := client.New(client.Options{URLs: []string{f.url}, DisableDirectReads: true})
		require.NoError(t, err)
		_, err = cached.Get(t.Context(), f.id)
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = cached.Head(t.Context(), f.id)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
	t.Run("fill ends after the expiry", func(t *testing.T) {
		f := startCDN(t, c, 8*time.Second, func(f *cdnFixture) { time.Sleep(time.Until(f.id.GetExpiry()) + time.Second) })
		f.assertStatus(f.url+f.path, http.StatusOK)
		waitForStatusCode(t, c.Sites[0].Nodes[0].URL+f.path, http.StatusNotFound)
		f.assertStatus(f.url+f.path, http.StatusNotFound)
	})
	t.Run("hit does not restart max-age", func(t *testing.T) {
		f := startCDN(t, c, time.Hour, func(*cdnFixture) {})
		f.assertStatus(f.url+f.path, http.StatusOK)
		header := f.assertStatus(f.url+f.path, http.StatusOK)
		require.Equal(t, "HIT", header.Get("X-Cache"))
		require.Equal(t, "must-revalidate, max-age=0", header.Get("Cache-Control"))
	})
}

func TestCDNStoresNoSignedResponse(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.require_signed_urls=true", "gateway.purged_cache_max_age=24h"}})
	f := startCDN(t, c, time.Hour, func(*cdnFixture) {})
	signedPath, err := f.store.CreateReadURL(t.Context(), f.id, time.Hour)
	require.NoError(t, err)
	for _, spelling := range []string{"&signature=", "&%73ignature=", "&Signature=&signature="} {
		f.assertStatus(f.url+strings.Replace(signedPath, "&signature=", spelling, 1), http.StatusOK)
		f.assertStatus(f.url+f.path, http.StatusUnauthorized)
	}
	f.assertStatus(f.url+signedPath+"x", http.StatusForbidden)
}
