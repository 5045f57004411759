package client_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/testing/fakegateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRoutedReadGoesToTheSiteOfItsIDUnlessThatIsDark(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		gateways, transport := fakegateway.StartInMemory(t, 2)
		var darkSite atomic.Value
		for index, site := range []string{"a", "b"} {
			gateways.Gateways[index].SetInterceptor(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				if darkSite.Load() == site {
					panic(http.ErrAbortHandler)
				}
				w.Header().Set("Content-Range", "bytes 0-0/2")
				w.WriteHeader(http.StatusPartialContent)
				_, _ = io.WriteString(w, site)
			})
		}
		urls := gateways.GetSite().GetNodeURLs()
		listSites := func(options client.Options) string {
			options.DisableHedging, options.Transport = true, transport
			store, err := client.New(options)
			require.NoError(t, err)
			defer store.Close()
			var sites strings.Builder
			for volume := range cluster.VolumeID(16) {
				id := objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, Size: 2, MediaCode: 1}
				reader, err := store.GetRange(t.Context(), client.ID(id.String()), 0, 1)
				require.NoError(t, err)
				_, err = io.Copy(&sites, reader)
				require.NoError(t, err)
				require.NoError(t, reader.Close())
			}
			return sites.String()
		}
		const documentedSites = "abbabaabbaababba"
		inSiteB := client.Options{URLs: urls[1:], FallbackURLs: urls[:1], RouteReadsFromSite: "b"}
		require.Equal(t, documentedSites, listSites(inSiteB))
		require.Equal(t, documentedSites, listSites(client.Options{URLs: urls[:1], FallbackURLs: urls[1:], RouteReadsFromSite: "a"}))
		require.Equal(t, strings.Repeat("a", 16), listSites(client.Options{URLs: urls[:1], FallbackURLs: urls[1:]}))
		darkSite.Store("a")
		require.Equal(t, strings.Repeat("b", 16), listSites(inSiteB))

		_, err := client.New(client.Options{URLs: urls, RouteReadsFromSite: "a"})
		require.ErrorContains(t, err, "FallbackURLs is empty")
		_, err = client.New(client.Options{URLs: urls[:1], FallbackURLs: urls[1:], RouteReadsFromSite: "east"})
		require.ErrorContains(t, err, `"east"`)
	})
}
