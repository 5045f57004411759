package interfaces

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestCDNRoutesEachIDToItsSiteUnlessThatIsDark(t *testing.T) {
	findProgram(t, "nginx")
	var isSiteBDark, isSiteAFailing atomic.Bool
	routing := harness.ReadDeployFile(t, "cdn-routing-nginx.conf")
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if site == cluster.SiteB && isSiteBDark.Load() || isSiteAFailing.Load() {
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(response, site, request.URL.Path)
		}))
		t.Cleanup(origin.Close)
		routing = strings.ReplaceAll(routing, site.String()+"-balancer.example:9000", origin.Listener.Addr().String())
	}
	url := harness.StartBalancer(t, nil, "nginx", "cdn-nginx.conf", "proxy_cache_path", routing+"proxy_cache_path",
		"http://a-node-0.example:9000", "http://$haystore_read_site",
		"127.0.0.1:8081", fmt.Sprint("127.0.0.1:", harness.ReservePorts(t)), "/var/cache/nginx", t.TempDir())
	readObject := func(volume cluster.VolumeID) (path, text string) {
		path = "/v1/objects/" + objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, Size: 1, MediaCode: 1}.String()
		response, err := http.Get(url + path + ".jpg")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return path, string(body)
	}
	requireSites := func(firstVolume cluster.VolumeID, getExpectedSite func(cluster.VolumeID) cluster.Site) {
		for offset := range cluster.VolumeID(16) {
			path, body := readObject(firstVolume + offset)
			require.Equal(t, getExpectedSite(firstVolume+offset).String()+path, body)
		}
	}
	getSiteA := func(cluster.VolumeID) cluster.Site { return cluster.SiteA }
	requireSites(0, cluster.VolumeID.GetReadSite)
	isSiteBDark.Store(true)
	requireSites(16, getSiteA)

	// A few errors of the only site must not exclude it for fail_timeout.
	isSiteAFailing.Store(true)
	for offset := range cluster.VolumeID(16) {
		readObject(32 + offset)
	}
	isSiteAFailing.Store(false)
	requireSites(48, getSiteA)
}
