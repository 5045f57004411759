package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func waitUntilVolumesAreRemoved(c *harness.Cluster, uploads ...history.Event) {
	harness.WaitUntil(c.T, "no file of the expired volumes remains", func() error {
		for _, node := range c.ListNodes() {
			paths, err := harness.ListFiles(node)
			for _, upload := range uploads {
				volume, _, _ := strings.Cut(upload.ID, "-")
				if err != nil || slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, volume) }) {
					return errors.Join(err, fmt.Errorf("node %s has volume %s", node.Name, volume))
				}
			}
		}
		return nil
	})
}

func TestExpiredObjectsAreNotFoundAndTheirVolumesAreRemoved(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, url := c.GetShell(), c.Sites[0].Nodes[0].URL
	c.UploadObject(url, 1000)
	lasting := c.UploadWithTTL(url, 1000, 86_400)
	large := c.UploadWithTTL(url, 17<<20, 12)
	expiring := []history.Event{large, c.UploadWithTTL(url, 1000, 5)}
	require.Equal(t, http.StatusOK, c.Client.GetObject(c.Sites[1].Nodes[0].URL, expiring[1]).Reply.Status)
	c.AuditObjects(harness.ConvergenceTimeout)
	waitUntilVolumesAreRemoved(c, expiring...)
	harness.WaitUntil(t, "the parts are erased", func() error {
		if offsets := locateContent(t, large, c.ListNodes()...); len(offsets) > 0 {
			return fmt.Errorf("one is in %v", offsets)
		}
		return nil
	})
	for _, upload := range expiring {
		require.Equal(t, http.StatusNotFound, c.Client.GetObject(url, upload).Reply.Status)
	}
	listing := shell.RunCommand("admin", "list")
	require.Contains(t, listing, lasting.ID)
	require.NotContains(t, listing, large.ID)
	harness.WaitUntil(t, "the directories know of the removal", func() error {
		output, err := shell.TryCommand("admin", "erasure-status", expiring[1].ID)
		if err != nil {
			require.Contains(t, output, "pending", err)
		}
		return err
	})
	c.DeleteObject(url, large)
	c.DeleteObject(url, lasting)
	shell.RequireRefusal("has expired", "admin", "recover", large.ID)
	recovered := objectid.Pattern.FindAllString(shell.RunCommand("admin", "recover", lasting.ID), 2)[1]
	require.Equal(t, lasting.ExpiresUnix, client.ID(recovered).GetExpiry().Unix())
	c.VerifyAllObjects()

	path := c.GetFilePath("story.jpg")
	require.NoError(t, os.WriteFile(path, []byte("story"), 0o600))
	id, err := client.ParseID(shell.RunCommand("put", path, "--ttl", "24h"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(24*time.Hour), id.GetExpiry(), time.Minute)
	require.Equal(t, "story", shell.RunCommand("get", string(id)))
	for _, ttlSeconds := range []int64{-1, 1 << 40} {
		require.Equal(t, http.StatusBadRequest, c.Client.UploadObject(url, history.Content{TTLSeconds: ttlSeconds}).Reply.Status)
	}
}

func TestWrongClocksNeitherHideNorDestroyAnExpiringObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, Settings: []string{harness.NoCache}})
	wrong, correct := c.Sites[1].Nodes[0], c.Sites[1].Nodes[1]
	upload := c.UploadWithTTL(wrong.URL, 1000, 3600)
	// All of site a is ahead, and in site b one node and the directory.
	ahead := slices.Concat(c.ListSiteProcesses(cluster.SiteA), c.Sites[1].Directory, []clusterfile.Process{wrong})
	setClockOffset(c, 48*time.Hour, ahead...)
	harness.WaitUntil(t, "the gateway notices its clock", func() error {
		if read := c.Client.GetObject(wrong.URL, upload); !strings.Contains(read.Reply.Message, "clock_unconfirmed") {
			return errors.New(read.String())
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, c.Client.UploadObject(wrong.URL, history.Content{TTLSeconds: 60}).Reply.Status)
	c.UploadObject(wrong.URL, 1000)
	c.GetShell().SealAndPurgeAll() // both leaders examine every volume, and finish its removals
	require.Equal(t, http.StatusOK, c.Client.GetObject(correct.URL, upload).Reply.Status)
	require.GreaterOrEqual(t, len(locateContent(t, upload, c.ListNodes()...)), 2*cluster.ReplicasPerSite)
	c.RequireNoViolations()
}

func TestExpiryHoldsUnderLoadAcrossAKillOfEveryProcess(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		c.Client.RunLoad(ctx, history.Load{Sites: c.ListLiveURLs(), Seed: c.LastSeed.Add(1), RequestsPerSecond: 100, MaxLiveBytes: 64 << 20, ExpiringPercent: 50})
		cancel()
		c.KillProcesses(c.ListProcesses()...)
		c.StartProcesses(c.ListProcesses()...)
		c.WaitUntilRecovered()
	}
	c.AuditObjects(harness.ConvergenceTimeout)
	waitUntilVolumesAreRemoved(c, slices.DeleteFunc(slices.Clone(c.GetEvents()), func(event history.Event) bool {
		return event.ExpiresUnix == 0 || event.Content.TTLSeconds > 15
	})...)
	c.VerifyAllObjects()
}
