package operations

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// listFilesWithContent searches the nodes' shards, including their index files, for the start and the end of each upload.
func listFilesWithContent(c *harness.Cluster, uploads ...history.Event) (found []string) {
	for _, path := range listShardPaths(c, "") {
		stored, err := os.ReadFile(path)
		require.True(c.T, err == nil || errors.Is(err, fs.ErrNotExist), err)
		for _, upload := range uploads {
			for _, offset := range []int64{0, upload.Content.Size - 16} {
				if sample, _ := io.ReadAll(upload.Content.NewReader(offset, 16)); bytes.Contains(stored, sample) {
					found = append(found, path)
				}
			}
		}
	}
	return found
}

func listShardPaths(c *harness.Cluster, volumeID string) (shardPaths []string) {
	for _, node := range c.ListNodes() {
		paths, err := harness.ListFiles(node)
		require.NoError(c.T, err)
		for _, path := range paths {
			if _, _, isShard := volume.ParseFileName(filepath.Base(path)); isShard && strings.HasPrefix(filepath.Base(path), volumeID) {
				shardPaths = append(shardPaths, path)
			}
		}
	}
	return shardPaths
}

func TestErasePurgesInPlaceAndSurvivesOldDisks(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 7, Settings: []string{
		"directory.detector.repair_grace=1h", "directory.compact_garbage_share=1", "directory.rebalance_tolerance=0", harness.NoCache,
	}})
	shell, url := c.GetShell(), c.Sites[cluster.SiteA].Nodes[0].URL
	var uploads []history.Event
	for index := range int64(24) {
		uploads = append(uploads, c.UploadObject(url, 100_000+index))
	}
	large := c.UploadObject(url, 17<<20)
	shell.ConvertAll()
	trashed, live := uploads[1], uploads[2]
	erased := []history.Event{uploads[0], uploads[7], uploads[13], uploads[22], large, c.UploadObject(url, 5000)}
	c.UploadObject(url, 5001)
	for _, upload := range append([]history.Event{trashed}, erased...) {
		c.DeleteObject(url, upload)
	}
	// Five of seven machines have a parity fragment or a purged needle.
	rolledBack := c.Sites[cluster.SiteA].Nodes[1:6]
	for _, node := range rolledBack {
		c.CopyData(node, c.GetFilePath(node.Name+".old"))
	}
	listDataFiles := func() []string {
		return slices.DeleteFunc(listShardPaths(c, live.ID[:16]), func(path string) bool { return !strings.HasSuffix(path, volume.DataSuffix) })
	}
	expectedFiles := listDataFiles()
	require.NotEmpty(t, listFilesWithContent(c, large))

	shell.RequireRefusal("1 of 1 objects are not erased", "admin", "erase", "--wait", live.ID)
	shell.RunCommand(append([]string{"admin", "erase", "--wait"}, harness.ListIDs(erased)...)...)
	require.Empty(t, listFilesWithContent(c, erased...))
	require.Equal(t, expectedFiles, listDataFiles())
	shell.RequireRefusal("an administrator has erased it", "admin", "recover", erased[0].ID)
	shell.RunCommand("admin", "recover", trashed.ID)

	c.KillProcesses(rolledBack...)
	for _, node := range rolledBack {
		require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(c.GetFilePath(node.Name+".old"), node.DataDirectory)))
	}
	c.StartProcesses(rolledBack...)
	c.WaitUntilRecovered()
	shell.RunAudit()
	harness.WaitUntil(t, "the old disks are purged without a request", func() error {
		_, err := shell.TryCommand(append([]string{"admin", "erasure-status"}, harness.ListIDs(erased)...)...)
		return err
	})
	require.Empty(t, listFilesWithContent(c, erased...))

	shell.ConvertAll() // two replicas would not survive the next step
	c.KillProcesses(append(c.ListSiteProcesses(cluster.SiteB), rolledBack[:2]...)...)
	c.AuditGateways(harness.ConvergenceTimeout, []string{url})
	c.RequireNoViolations()
}
