package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/flashcache"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

var flashCacheHitsPattern = regexp.MustCompile(`(?m)^haystore_store_read_age_seconds_count\{.*tier="flash_cache".*\} (\S+)$`)

func countFlashCacheHits(c *harness.Cluster, nodes []clusterfile.Process) (hitCount float64) {
	for _, node := range nodes {
		for _, match := range flashCacheHitsPattern.FindAllSubmatch(c.FetchAsAdmin(node.URL+"/metrics"), -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(c.T, err)
			hitCount += value
		}
	}
	return hitCount
}

// hasCacheKey reports whether a key table of the cluster has the key of the upload's cached record.
func hasCacheKey(c *harness.Cluster, upload history.Event) bool {
	id, err := objectid.Parse(upload.ID)
	require.NoError(c.T, err)
	return slices.ContainsFunc(c.ListNodes(), func(node clusterfile.Process) bool {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*", "cache-keys"))
		require.NoError(c.T, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			memory := vfs.NewMemory() // Load writes to the table
			require.NoError(c.T, vfs.WriteFile(memory, "/table", harness.ReadFileContent(c.T, path)))
			cache := flashcache.New(flashcache.Options{FS: memory, TablePath: "/table", IsStored: func(cluster.NeedleKey) bool { return true }})
			defer cache.Close()
			require.NoError(c.T, cache.Load())
			return cache.Contains(id.Needle)
		})
	})
}

func TestFlashCacheServesNoStaleBytesAndKeepsNoKeyOfAnErasedObject(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{
		Build: harness.FaultsBuild, HasFlash: true,
		Settings: []string{harness.NoCache, harness.NoRecordCache, "directory.flash_free_share=1", "directory.removal_delay=200ms"},
	})
	c.WaitForNewestVersion(c.ListNodes()...)
	nodes := c.Sites[0].Nodes
	var uploads []history.Event
	for range 4 {
		uploads = append(uploads, c.UploadObject(nodes[0].URL, 50_000))
	}
	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	for _, node := range nodes { // every read misses the page cache, and the rings grow even if the real file system is full
		c.UpdatePlan(node, func(plan *faults.Plan) { plan.DiskDelay, plan.FlashBytes = time.Microsecond, int64(units.GiB) })
	}
	waitUntilCached := func(upload history.Event) {
		harness.WaitUntil(t, "the flash cache serves "+upload.ID, func() error {
			previousCount := countFlashCacheHits(c, nodes)
			for _, node := range nodes {
				c.Client.GetObject(node.URL, upload)
			}
			if hitCount, hasKey := countFlashCacheHits(c, nodes)-previousCount, hasCacheKey(c, upload); hitCount == 0 || !hasKey {
				return fmt.Errorf("the reads had %v hits, and hasCacheKey is %t", hitCount, hasKey)
			}
			return nil
		})
	}
	for _, upload := range uploads {
		waitUntilCached(upload)
	}

	// Each key now points to the ciphertext of another record.
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "flash", "cache", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			const storedLength = 13 * vfs.DirectAlignment
			if ring := harness.ReadFileContent(t, path); len(ring) > storedLength {
				require.NoError(t, os.WriteFile(path, slices.Concat(ring[storedLength:], ring[:storedLength]), 0o600))
			}
		}
	}
	for _, upload := range uploads {
		waitUntilCached(upload)
	}

	c.DeleteObject(nodes[0].URL, uploads[0])
	for _, node := range nodes {
		c.WaitUntilReadStatus(node.URL, uploads[0], http.StatusNotFound)
	}
	c.GetShell().PurgeObjects(uploads[0].ID)
	require.False(t, hasCacheKey(c, uploads[0]))
	c.CutPower(nodes...)
	require.False(t, hasCacheKey(c, uploads[0]), "after a power loss")
	c.StartProcesses(nodes...)
	c.WaitUntilRecovered()
	waitUntilCached(uploads[1])
	c.VerifyAllObjects()
}
