package test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

var eraseVolumesFlag = flag.Int("erase-volumes", 5000, "volumes of BenchmarkEraseAccount")

const photoBytes = 150_000

// sumDiskBytes returns what the nodes have read from and written to their disks, as the kernel counts it.
func (c benchCluster) sumDiskBytes() (sum float64) {
	for _, site := range c.GetDescription().Sites {
		for _, node := range site.Nodes {
			var readBytes, writtenBytes float64
			_, text, _ := strings.Cut(string(harness.ReadFileContent(c.b, fmt.Sprintf("/proc/%d/io", node.PID))), "read_bytes:")
			_, err := fmt.Sscanf(text, "%f\nwrite_bytes: %f", &readBytes, &writtenBytes)
			require.NoError(c.b, err)
			sum += readBytes + writtenBytes
		}
	}
	return sum
}

// uploadConcurrently uploads count objects of meanBytes, give or take a half, to each of urls.
func (c benchCluster) uploadConcurrently(urls []string, count int, meanBytes int64) (uploads []history.Event) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count * len(urls) {
		group.Go(func() error {
			upload := c.UploadObject(urls[index%len(urls)], meanBytes/2+int64(index)*1_000_003%meanBytes)
			mutex.Lock()
			defer mutex.Unlock()
			uploads = append(uploads, upload)
			return nil
		})
	}
	require.NoError(c.b, group.Wait())
	return uploads
}

// deleteListed returns the path of a file with the IDs.
func (c benchCluster) deleteListed(uploads []history.Event) string {
	path := c.GetFilePath("deleted.txt")
	require.NoError(c.b, os.WriteFile(path, []byte(strings.Join(harness.ListIDs(uploads), "\n")), 0o600))
	for batch := range slices.Chunk(uploads, 500) {
		c.Client.DeleteBatch(c.ListLiveURLs()[0][0], batch) // "admin erase" fails for a live object
	}
	return path
}

// BenchmarkPurgeTransfer counts the disk bytes of one cycle's deletes in a stripe of over 1 GiB, purged in place and by a rewrite.
// It needs a TMPDIR on a disk.
func BenchmarkPurgeTransfer(b *testing.B) {
	for _, class := range []struct {
		name         string
		meanBytes    int64
		deletedCount int
	}{{"images", photoBytes, 47}, {"clips", 4_000_000, 2}} {
		b.Run(class.name, func(b *testing.B) {
			c := startBenchCluster(b, harness.ReleaseBuild, noRepair, "directory.volume_size=2GiB")
			shell, uploads := c.GetShell(), c.uploadConcurrently(c.ListLiveURLs()[0][:1], int(1400<<20/class.meanBytes), class.meanBytes)
			shell.ConvertAll()
			volumes := map[string][]history.Event{}
			for _, upload := range uploads {
				volumes[upload.ID[:16]] = append(volumes[upload.ID[:16]], upload)
			}
			uploads = slices.MaxFunc(slices.Collect(maps.Values(volumes)), func(left, right []history.Event) int { return len(left) - len(right) })
			var deleted []history.Event
			var deletedBytes, volumeBytes float64
			for index, upload := range uploads {
				if volumeBytes += float64(upload.Content.Size); index%(len(uploads)/class.deletedCount) == 5 && len(deleted) < class.deletedCount {
					deleted, deletedBytes = append(deleted, upload), deletedBytes+float64(upload.Content.Size)
				}
			}
			measureCommand := func(arguments ...string) (bytesPerSite float64) {
				startBytes := c.sumDiskBytes()
				shell.RunCommand(arguments...)
				return (c.sumDiskBytes() - startBytes) / 2
			}
			purgeBytes := measureCommand("admin", "erase", "--wait", c.deleteListed(deleted))
			b.ReportMetric(volumeBytes/(1<<20), "volume-MiB")
			b.ReportMetric(purgeBytes/1e6, "purge-MB")
			b.ReportMetric(purgeBytes/deletedBytes, "purge/deleted")
			b.ReportMetric(measureCommand("admin", "scrub", "--all", "--wait")/1e6, "scrub-MB")
			b.ReportMetric(measureCommand("admin", "compact", uploads[0].ID[:16], "--wait")/1e6, "rewrite-MB")
			c.VerifyAllObjects()
		})
	}
}

// repeatCommand gives an idempotent command five times harness.ConvergenceTimeout.
func (c benchCluster) repeatCommand(arguments ...string) {
	var err error
	for range 5 {
		if _, err = c.GetShell().TryCommand(arguments...); err == nil {
			break
		}
	}
	require.NoError(c.b, err)
}

// BenchmarkEraseAccount erases one photo from each of many stripes.
func BenchmarkEraseAccount(b *testing.B) {
	c := startBenchCluster(b, harness.ReleaseBuild, noRepair, "directory.compact_garbage_share=0.99")
	shell, photos := c.GetShell(), map[string]history.Event{}
	for len(photos) < *eraseVolumesFlag {
		hasPhoto := map[string]bool{}
		for _, upload := range c.uploadConcurrently(slices.Concat(c.ListLiveURLs()...), 4, photoBytes) {
			if volume := upload.ID[:16]; hasPhoto[volume] && len(photos) < *eraseVolumesFlag {
				photos[volume] = upload
			}
			hasPhoto[upload.ID[:16]] = true
		}
		shell.RunCommand("admin", "seal", "--all")
	}
	c.repeatCommand("admin", "seal", "--all", "--wait")
	c.Logf("converting")
	c.repeatCommand("admin", "convert", "--all", "--wait")
	path, startedAt := c.deleteListed(slices.Collect(maps.Values(photos))), time.Now()
	c.Logf("erasing %d photos", len(photos))
	c.repeatCommand("admin", "erase", "--wait", path)
	b.ReportMetric(time.Since(startedAt).Seconds(), "erase-s")
	b.ReportMetric(c.sumMetric("haystore_purge_bytes_total")/1e6, "patched-MB")
	shell.RunCommand("admin", "erasure-status", path)
	shell.RunAudit()
}
