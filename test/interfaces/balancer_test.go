package interfaces

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/test/harness"
)

// repeatUntilStopped requires that every call of operate succeeds.
func repeatUntilStopped(t *testing.T, operate func() error) (stop func()) {
	var isStopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		for !isStopped.Load() && assert.NoError(t, operate()) {
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		loop.Wait()
	}
}

func waitForStatusCode(t *testing.T, url string, expected int) {
	harness.WaitUntil(t, fmt.Sprint(url, " answers ", expected), func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != expected {
			return fmt.Errorf("status is %d", response.StatusCode)
		}
		return nil
	})
}

func TestLoadBalancersKeepServing(t *testing.T) {
	t.Parallel()
	for program, fileName := range harness.BalancerFiles {
		t.Run(program, func(t *testing.T) {
			findProgram(t, program)
			c := harness.StartCluster(t, harness.Options{NodesPerSite: 3})
			url := harness.StartBalancer(t, c.ListNodes(), program, fileName)
			id := client.ID(c.UploadObject(url, 150_000).ID)
			store, err := client.New(client.Options{URLs: []string{url}, Token: c.GetDescription().Token, MaxAttempts: 1, DisableDirectReads: true, DisableHedging: true})
			require.NoError(t, err)
			readObject := func() error {
				_, err := store.Head(t.Context(), id)
				return err
			}
			defer repeatUntilStopped(t, readObject)()

			spareID := client.ID(c.UploadObject(url, 5).ID)
			c.SetLinkCut([2]bool{true, true})
			waitForStatusCode(t, c.Sites[0].Nodes[0].URL+"/readyz/uploads", http.StatusServiceUnavailable)
			require.ErrorIs(t, store.Delete(t.Context(), spareID), client.ErrUnavailable)
			c.SetLinkCut([2]bool{})
			c.WaitUntilRecovered()
			c.UploadObject(url, 1)

			stopUploads := repeatUntilStopped(t, func() error {
				_, err := store.Put(t.Context(), strings.NewReader("photo"), "")
				return err
			})
			c.RestartSafely(c.Sites[0].Nodes...)
			stopUploads()

			c.KillProcesses(c.ListSiteProcesses(cluster.SiteA)...)
			for range 20 {
				require.NoError(t, readObject())
			}
		})
	}
}

func TestAlertRulesAndScrapeFile(t *testing.T) {
	t.Parallel()
	findProgram(t, "promtool")
	runProgram(t, "promtool", "check", "config", "../../deploy/prometheus.yaml")
	runProgram(t, "env", "GOGC=800", "promtool", "test", "rules", "../../deploy/alerts_test.yaml")
}

func TestPurgedCacheForgetsADeletedObject(t *testing.T) {
	findProgram(t, "nginx")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{"gateway.max_age=0s", "gateway.purged_cache_max_age=24h"}})
	purgeAddress := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	url := harness.StartBalancer(t, c.ListNodes(), "nginx", "cdn-nginx.conf", "127.0.0.1:8081", purgeAddress, "/var/cache/nginx", c.Directory)
	upload := c.UploadObject(c.Sites[0].Nodes[0].URL, 1000)
	path := "/v1/objects/" + upload.ID
	waitForStatusCode(t, url+path, http.StatusOK)
	response, err := http.Get(url + path + ".jpg?width=1")
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, "HIT", response.Header.Get("X-Cache"))
	require.Equal(t, "must-revalidate, max-age=0", response.Header.Get("Cache-Control"))

	c.DeleteObject(c.Sites[0].Nodes[0].URL, upload)
	for _, target := range []string{"http://" + purgeAddress + path, url + path, url + path + ".png"} {
		waitForStatusCode(t, target, http.StatusNotFound)
	}
}
