package interfaces

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestStoredHeadersAndFeedOfDeletes(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.purged_cache_max_age=24h"}})
	c.WaitForNewestVersion(c.ListNodes()...)
	urls, token := [2]string{c.Sites[0].Nodes[0].URL, c.Sites[1].Nodes[0].URL}, c.GetDescription().Token
	var stores [2]*client.Client
	for site, url := range urls {
		var err error
		stores[site], err = client.New(client.Options{URLs: []string{url}, Token: token})
		require.NoError(t, err)
	}

	t.Run("curl decodes an upload of the command", func(t *testing.T) {
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, err := compressor.Write([]byte("WEBVTT"))
		require.NoError(t, errors.Join(err, compressor.Close(), os.WriteFile(c.GetFilePath("captions.vtt"), compressed.Bytes(), 0o600)))
		for _, mode := range []string{"--resumable=false", "--resumable"} {
			var info client.Info
			harness.WaitUntil(t, "the other site has the upload", func() error {
				output, err := c.GetShell().TryCommand("put", mode, "-H", "Content-Encoding: gzip", "-H", "haystore-meta-language: de", c.GetFilePath("captions.vtt"))
				if err == nil {
					info, err = stores[1].Head(t.Context(), client.ID(objectid.Pattern.FindString(output)))
				}
				return err
			})
			require.Equal(t, "de", info.GetMetadata("Language"))
			output, _ := runProgram(t, "curl", "-sSi", "--noproxy", "*", "--compressed", "--retry", "60", urls[1]+"/v1/objects/"+string(info.ID))
			require.Contains(t, output, "\r\nLast-Modified: ")
			require.True(t, strings.HasSuffix(output, "\r\n\r\nWEBVTT"), output)
		}
	})

	t.Run("a recovered object has the headers", func(t *testing.T) {
		var info client.Info
		harness.WaitUntil(t, "an object is uploaded, deleted and recovered", func() (err error) {
			if info, err = stores[0].Put(t.Context(), strings.NewReader("photo"), "image/png", client.WithMetadata("owner", "17")); err != nil {
				return err
			}
			if err = stores[0].Delete(t.Context(), info.ID); err != nil {
				return err
			}
			output, err := c.GetShell().TryCommand("admin", "recover", string(info.ID))
			if err == nil {
				info, err = stores[1].Head(t.Context(), client.ID(objectid.Pattern.FindString(strings.ReplaceAll(output, string(info.ID), ""))))
			}
			return err
		})
		require.Equal(t, []string{"image/png", "17"}, []string{info.ContentType, info.GetMetadata("owner")})
	})

	t.Run("the example purges a CDN", func(t *testing.T) {
		findProgram(t, "nginx")
		f := startCDN(t, c, 0, func(*cdnFixture) {})
		waitForCache := func(expectedStatus int, expectedCacheStatus string) {
			harness.WaitUntil(t, fmt.Sprint("the cache answers ", expectedStatus), func() error {
				response, err := http.Get(f.url + f.path)
				if err != nil {
					return err
				}
				if response.Body.Close(); response.StatusCode != expectedStatus || response.Header.Get("X-Cache") != expectedCacheStatus {
					return fmt.Errorf("status %d with headers %v", response.StatusCode, response.Header)
				}
				return nil
			})
		}
		waitForCache(http.StatusOK, "HIT")
		harness.WaitUntil(t, "the delete succeeds", func() error { return f.store.Delete(t.Context(), f.id) })
		waitForCache(http.StatusOK, "HIT")
		startProgram(t, "env", "HAYSTORE_URL="+urls[1], "HAYSTORE_TOKEN="+token, "no_proxy=*",
			findProgram(t, "python3"), "../../examples/purge_cdn.py", "--repeat-delay=0", f.purgeURL, c.GetFilePath("cursor"))
		waitForCache(http.StatusNotFound, "")
		harness.WaitUntil(t, "the saved cursor is valid in the other site", func() error {
			cursor, err := os.ReadFile(c.GetFilePath("cursor"))
			if err == nil {
				_, err = stores[0].ListDeletes(t.Context(), string(cursor))
			}
			return err
		})
	})

	t.Run("a cursor survives a new leader and a dark site", func(t *testing.T) {
		cursor := client.LatestCursor
		readFeed := func(site int) (ids []string) {
			var page client.DeletePage
			harness.WaitUntil(t, "the feed answers", func() (err error) {
				page, err = stores[site].ListDeletes(t.Context(), cursor)
				require.NotErrorIs(t, err, client.ErrFeedGap)
				return err
			})
			for _, deleted := range page.Deletes {
				ids = append(ids, string(deleted.ID))
			}
			cursor = page.Cursor
			return ids
		}
		deleteInBothSites := func() (ids []string) {
			for _, url := range urls {
				upload := c.UploadObject(url, 100)
				c.DeleteObject(url, upload)
				ids = append(ids, upload.ID)
			}
			return ids
		}
		require.Empty(t, readFeed(0))
		expected := deleteInBothSites()
		c.KillProcesses(c.Sites[0].Directory...)
		c.StartProcesses(c.Sites[0].Directory...)
		expected = append(expected, deleteInBothSites()...)
		require.Subset(t, readFeed(0), expected)

		expected = deleteInBothSites()
		c.KillProcesses(c.ListSiteProcesses(0)...)
		require.Subset(t, readFeed(1), expected)
		harness.WaitUntil(t, "a foreign cursor is refused", func() error {
			if _, err := stores[1].ListDeletes(t.Context(), "abcd"); !strings.Contains(fmt.Sprint(err), "cursor is neither") {
				return fmt.Errorf("unexpected result: %w", err)
			}
			return nil
		})
	})
}
