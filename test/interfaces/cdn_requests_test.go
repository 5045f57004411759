package interfaces

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/test/harness"
)

func TestCDNAnswersUnusualRequests(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	t.Run("malformed purge", func(t *testing.T) {
		for _, ttl := range []time.Duration{0, time.Hour} {
			f := startCDN(t, c, ttl, func(*cdnFixture) {})
			for _, path := range []string{"/" + string(f.id), "/v1/objects/", "/v1/objects/" + strings.ToUpper(string(f.id)), f.path + "/", f.path + "%0D", f.path[:len(f.path)-1]} {
				f.assertStatus(f.purgeURL+path, http.StatusBadRequest)
			}
			f.assertStatus(f.url+f.path, http.StatusOK)
			f.assertStatus(f.purgeURL+f.path+".jpg", http.StatusNotFound)
			require.Empty(t, f.assertStatus(f.url+f.path, http.StatusOK).Get("X-Cache"))
		}
	})
	t.Run("ranges and conditions of a cached object", func(t *testing.T) {
		// The origin of startCDN passes on no request header.
		f := &cdnFixture{t: t, path: "/v1/objects/" + c.UploadObject(c.Sites[0].Nodes[0].URL, 500).ID, url: startCDNBeforeGateway(t, c)}
		etag := f.assertStatus(f.url+f.path, http.StatusOK).Get("ETag")
		for expected, header := range map[int]http.Header{
			http.StatusOK:             {"Range": {"bytes=0-1,4-5"}},
			http.StatusPartialContent: {"Range": {"bytes=0-1"}},
			http.StatusNotModified:    {"If-None-Match": {etag}, "If-Modified-Since": {time.Now().UTC().Format(http.TimeFormat)}},
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+f.path, nil)
			require.NoError(t, err)
			request.Header = header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, header)
		}
	})
	t.Run("ranges and conditions of an empty object", func(t *testing.T) {
		url, future := startCDNBeforeGateway(t, c), time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
		emptyID, oneByteID := c.UploadObject(c.Sites[0].Nodes[0].URL, 0).ID, c.UploadObject(c.Sites[0].Nodes[0].URL, 1).ID
		for _, testCase := range []struct {
			id                  string
			header              http.Header
			expectedStatus      int
			expectedCacheStatus string
		}{
			{emptyID, http.Header{"Range": {"bytes=0-"}}, http.StatusRequestedRangeNotSatisfiable, ""},
			{emptyID, http.Header{"If-Modified-Since": {future}}, http.StatusNotModified, ""},
			{emptyID, http.Header{}, http.StatusOK, "MISS"},
			{oneByteID, http.Header{"Range": {"bytes=0-"}}, http.StatusPartialContent, "MISS"},
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/objects/"+testCase.id, nil)
			require.NoError(t, err)
			request.Header = testCase.header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, testCase.expectedStatus, response.StatusCode, testCase.header)
			assert.Equal(t, testCase.expectedCacheStatus, response.Header.Get("X-Cache"), testCase.header)
		}
	})
	t.Run("requests that a gateway accepts", func(t *testing.T) {
		url, path := startCDNBeforeGateway(t, c), "/v1/objects/"+c.UploadObject(c.Sites[0].Nodes[0].URL, 500).ID
		assert.Contains(t, sendHalfClosedRequest(t, url, "GET "+path+" HTTP/1.1\r\nHost: cdn\r\n\r\n"), " 200 ")
		for expected, header := range map[int]http.Header{
			http.StatusOK:          {"Cookie": {strings.Repeat("a", 12<<10)}},
			http.StatusNotModified: {"If-Modified-Since": {time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)}},
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil)
			require.NoError(t, err)
			request.Header = header
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, expected, response.StatusCode)
		}
	})
	t.Run("errors and HEAD of a cached object", func(t *testing.T) {
		f := startCDN(t, c, 0, func(*cdnFixture) {})
		cacheControl := f.assertStatus(f.url+f.path, http.StatusOK).Get("Cache-Control")
		for method, expected := range map[string][]any{
			http.MethodGet: {http.StatusRequestedRangeNotSatisfiable, "no-store"}, http.MethodHead: {http.StatusOK, cacheControl},
		} {
			request, err := http.NewRequestWithContext(t.Context(), method, f.url+f.path, nil)
			require.NoError(t, err)
			request.Header.Set("Range", "bytes=9000-")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, expected[0], response.StatusCode, method)
			assert.Contains(t, response.Header.Values("Cache-Control"), expected[1], method)
		}
	})
	t.Run("miss in an object's last second", func(t *testing.T) {
		url := startCDNBeforeGateway(t, c)
		store, err := client.New(client.Options{URLs: []string{c.Sites[0].Nodes[0].URL}, Token: c.GetDescription().Token})
		require.NoError(t, err)
		var status int
		harness.WaitUntil(t, "a read precedes the expiry", func() error {
			info, err := store.Put(t.Context(), strings.NewReader("photo"), "", client.WithTTL(2*time.Second))
			if err != nil {
				return err
			}
			time.Sleep(time.Until(info.ID.GetExpiry()) - 900*time.Millisecond)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/v1/objects/"+string(info.ID), nil)
			require.NoError(t, err)
			request.Header.Set("Range", "bytes=1-")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if status = response.StatusCode; status == http.StatusNotFound || status == http.StatusServiceUnavailable { // 503 while the clocks disagree on the expiry
				return client.ErrNotFound
			}
			return nil
		})
		require.Equal(t, http.StatusPartialContent, status)
	})
	t.Run("If-Unmodified-Since", func(t *testing.T) {
		f := startCDN(t, c, 0, func(*cdnFixture) {})
		f.assertStatus(f.url+f.path, http.StatusOK)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+f.path, nil)
		require.NoError(t, err)
		request.Header.Set("If-Unmodified-Since", time.Now().UTC().Format(http.TimeFormat))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	})
}
