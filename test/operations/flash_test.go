package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/test/harness"
)

// countShards returns the number of data files on the flash disks and on the others.
func countShards(c *harness.Cluster) (flashCount, hardCount int) {
	for _, node := range c.ListNodes() {
		paths, err := harness.ListFiles(node)
		require.NoError(c.T, err)
		for _, path := range paths {
			switch {
			case !strings.HasSuffix(path, volume.DataSuffix):
			case strings.HasPrefix(path, filepath.Join(node.DataDirectory, "flash")):
				flashCount++
			default:
				hardCount++
			}
		}
	}
	return flashCount, hardCount
}

func TestVolumesOpenOnFlashAndLeaveAsStripes(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{
		NodesPerSite: 7, DisksPerNode: 2, HasFlash: true,
		Settings: []string{harness.NoCache, harness.NoRecordCache, "directory.flash_free_share=1", "directory.convert_min_size=128KiB"},
	})
	c.PopulateCluster(60)
	flashCount, hardCount := countShards(c)
	require.Positive(t, flashCount)
	require.Zero(t, hardCount)

	c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
	harness.WaitUntil(t, "the sealed volumes are stripes", func() error {
		if stripeCount := c.WaitUntilRedundant(); stripeCount < 4 {
			return fmt.Errorf("%d stripes exist, expected one in each site for each of two gateways", stripeCount)
		}
		return nil
	})
	_, hardCount = countShards(c)
	require.GreaterOrEqual(t, hardCount, 4*6)
	c.VerifyAllObjects()
}

func TestVolumesStayOnFlashAfterADiskIsLost(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{
		HasFlash: true, VolumeSize: units.MiB,
		Settings: []string{harness.NoCache, harness.NoRecordCache, "directory.flash_free_share=0", "directory.detector.down_after=2s", "directory.detector.repair_grace=1s"},
	})
	c.PopulateCluster(150)
	_, hardCount := countShards(c)
	require.Zero(t, hardCount)

	node := c.FindHolder(cluster.SiteA, c.UploadObject(c.Sites[0].Nodes[0].URL, 1000))
	earlierVolumes := listTiers(c)
	c.KillProcesses(node)
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "flash")))
	c.StartProcesses(node)
	c.PopulateCluster(10)
	c.WaitUntilRedundant()
	tiers := listTiers(c)
	for id := range earlierVolumes { // a later one may have opened before the new flash disk was inventoried
		require.NotContains(t, tiers[id], "H", "the repair of volume %s has changed its tier", id)
	}
	c.VerifyAllObjects()
}
