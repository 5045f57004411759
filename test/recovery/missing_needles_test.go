package recovery

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// locateContent returns the offset of an upload's first bytes in each file of the nodes that has them.
func locateContent(t *testing.T, upload history.Event, nodes ...clusterfile.Process) map[string]int {
	prefix, err := io.ReadAll(upload.Content.NewReader(0, 32))
	require.NoError(t, err)
	offsets := map[string]int{}
	for _, node := range nodes {
		paths, _ := harness.ListFiles(node) // a running node may remove files meanwhile
		for _, path := range paths {
			if data, _ := os.ReadFile(path); bytes.Contains(data, prefix) {
				offsets[path] = bytes.Index(data, prefix)
			}
		}
	}
	return offsets
}

func flipContentBit(t *testing.T, upload history.Event, node clusterfile.Process) {
	offsets := locateContent(t, upload, node)
	require.NotEmpty(t, offsets)
	for path, offset := range offsets {
		data := harness.ReadFileContent(t, path)
		data[offset] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func startWithOpenVolume(t *testing.T, settings ...string) (c *harness.Cluster, uploads []history.Event) {
	settings = slices.Concat(harness.EagerJobs, []string{harness.NoCache, "gateway.writer.volume_idle_timeout=1h"}, settings)
	c = harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: settings})
	for range 10 {
		uploads = append(uploads, c.UploadObject(c.Sites[0].Nodes[0].URL, 20_000))
	}
	return c, uploads
}

func rebuildSiteA(c *harness.Cluster) {
	c.StartProcesses(c.ListNodes()...)
	c.BootstrapDirectory(cluster.SiteA)
}

// TestBadNeedleOfTheLastReplicaIsMissingUntilASourceReturns follows a needle through the alarm, accept-loss and its return.
func TestBadNeedleOfTheLastReplicaIsMissingUntilASourceReturns(t *testing.T) {
	t.Parallel()
	for name, isSealed := range map[string]bool{"open": false, "sealed": true} {
		t.Run(name, func(t *testing.T) {
			c, uploads := startWithOpenVolume(t)
			shell, bad, lastHolder, lateHolder := c.GetShell(), uploads[1], c.Sites[1].Nodes[0], c.Sites[1].Nodes[1]
			if isSealed {
				shell.RunCommand("admin", "seal", "--all", "--wait")
			}
			c.CopyData(lateHolder, lateHolder.DataDirectory+".snapshot")
			c.KillProcesses(c.ListNodes()...)
			c.DestroyProcesses(append(c.ListSiteProcesses(cluster.SiteA), lateHolder)...)
			flipContentBit(t, bad, lastHolder)
			rebuildSiteA(c)

			harness.WaitUntil(t, "both sites have every other object, and report the missing one", func() error {
				output, _ := shell.TryCommand("admin", "audit")
				for _, node := range c.ListNodes() {
					if len(locateContent(t, uploads[9], node)) == 0 || strings.Count(output, "no job has found a source for 1 of") < 2 {
						return fmt.Errorf("node %s is not repaired, or the audit is incomplete: %s", node.Name, output)
					}
				}
				return nil
			})
			shell.RequireRefusal("no job has found a source", "admin", "audit")
			shell.RunCommand("admin", "accept-loss", bad.ID)
			shell.RunAudit()
			require.Contains(t, shell.RunCommand("admin", "list"), uploads[9].ID)
			response, err := http.Get(lastHolder.URL + "/v1/objects/" + bad.ID) //nolint:noctx // the gateway bounds its read
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)

			c.DestroyProcesses(lateHolder)
			require.NoError(t, os.RemoveAll(lateHolder.DataDirectory))
			require.NoError(t, os.Rename(lateHolder.DataDirectory+".snapshot", lateHolder.DataDirectory))
			c.StartProcesses(lateHolder)
			c.WaitUntilRedundant()
			c.VerifyAllObjects()
		})
	}
}

func TestVolumeThatWasOpenWhenASiteWasLostIsErased(t *testing.T) {
	c, uploads := startWithOpenVolume(t, "directory.compact_garbage_share=1", "directory.erase_deadline=3s")
	c.KillProcesses(c.ListNodes()...)
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	rebuildSiteA(c)
	// The second object is in a volume that only the deadline seals.
	for _, deleted := range []history.Event{uploads[3], c.UploadObject(c.Sites[1].Nodes[0].URL, 20_000)} {
		c.DeleteObject(c.Sites[1].Nodes[0].URL, deleted)
		harness.WaitUntil(t, "the deleted object has left every disk", func() error {
			if offsets := locateContent(t, deleted, c.ListNodes()...); len(offsets) > 0 {
				return fmt.Errorf("it is in %v", offsets)
			}
			return nil
		})
	}
	c.VerifyAllObjects()
}

// TestUnacknowledgedTailOfALostSiteRaisesNoAlarm seals a volume provisionally with a needle that only site a has.
func TestUnacknowledgedTailOfALostSiteRaisesNoAlarm(t *testing.T) {
	c, _ := startWithOpenVolume(t)
	for _, node := range c.Sites[1].Nodes {
		require.NoError(t, c.SignalProcess(node.Name, syscall.SIGSTOP))
	}
	tail := c.TryUpload(c.Sites[0].Nodes[0].URL, 20_000)
	require.False(t, tail.IsAcknowledged())
	c.KillProcesses(c.ListNodes()...)
	require.NotEmpty(t, locateContent(t, tail, c.Sites[0].Nodes...))
	c.StartProcesses(c.Sites[0].Nodes...)
	c.GetShell().WaitForStatus("site b has the lengths", func(status admin.Status) bool {
		return status.Sites[1].Volumes.Unconfirmed > 0 && status.Sites[1].Volumes.Unsealed == 0
	})
	c.KillProcesses(c.ListNodes()...)
	c.DestroyProcesses(c.ListSiteProcesses(cluster.SiteA)...)
	rebuildSiteA(c)
	c.VerifyAllObjects()
}
