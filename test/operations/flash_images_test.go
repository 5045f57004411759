package operations

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// listTiers returns a sorted letter for each shard of each volume in site A: F for flash, and H for a hard disk.
func listTiers(c *harness.Cluster) map[cluster.VolumeID]string {
	tiers := map[cluster.VolumeID]string{}
	for _, node := range c.Sites[0].Nodes {
		paths, err := harness.ListFiles(node)
		require.NoError(c.T, err)
		for _, path := range paths {
			switch name, suffix, _ := volume.ParseFileName(filepath.Base(path)); {
			case suffix != volume.DataSuffix:
			case strings.HasPrefix(path, filepath.Join(node.DataDirectory, "flash")):
				tiers[name.Volume] = "F" + tiers[name.Volume]
			default:
				tiers[name.Volume] += "H"
			}
		}
	}
	return tiers
}

func TestImagesOutlastClipsOnFlashAndSurviveARacksFlashDisks(t *testing.T) {
	const rackCount = 4
	c := harness.StartCluster(t, harness.Options{
		Build: harness.FaultsBuild, NodesPerSite: 8, RackCount: rackCount, HasFlash: true, VolumeSize: 2 * units.MiB,
		Settings: []string{
			harness.NoCache, harness.NoRecordCache, "directory.convert_min_size=128KiB", "directory.flash_free_share=0.6", "directory.removal_delay=200ms",
			"directory.detector.repair_grace=1s",
		},
	})
	nodes := c.Sites[0].Nodes
	setFlashSize := func(size units.Bytes) {
		for _, node := range c.ListNodes() {
			c.UpdatePlan(node, func(plan *faults.Plan) { plan.FlashBytes = int64(size) })
		}
	}
	// enlargeFlash ends all demotions, also those for the fullness of the real file system.
	enlargeFlash := func() {
		setFlashSize(units.GiB)
		for _, process := range nodes {
			harness.WaitUntil(t, "the leader knows the size of the flash disk", func() error {
				var node admin.Node
				require.NoError(t, json.Unmarshal([]byte(c.GetShell().RunCommand("admin", "node", process.Name, "--json")), &node))
				if !slices.ContainsFunc(node.Disks, func(disk admin.Disk) bool { return disk.IsFlash && disk.CapacityBytes == int64(units.GiB) }) {
					return fmt.Errorf("node %s has the disks %+v", process.Name, node.Disks)
				}
				return nil
			})
		}
	}
	uploadObjects := func(count int, sizeBytes int64) (volumes []cluster.VolumeID) {
		for index := range count {
			id, err := objectid.Parse(c.UploadObject(nodes[index%len(nodes)].URL, sizeBytes).ID)
			require.NoError(t, err)
			volumes = append(volumes, id.Needle.Volume)
		}
		c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
		return volumes
	}
	awaitTiers := func(volumes []cluster.VolumeID, expected ...string) {
		harness.WaitUntil(t, fmt.Sprint("a volume has the tiers ", expected), func() error {
			tiers := listTiers(c)
			if !slices.ContainsFunc(volumes, func(id cluster.VolumeID) bool { return slices.Contains(expected, tiers[id]) }) {
				return fmt.Errorf("the volumes have %v", tiers)
			}
			return nil
		})
	}
	requireDataOnFlash := func(volumes []cluster.VolumeID) {
		tiers := listTiers(c)
		for _, id := range volumes {
			require.LessOrEqual(t, strings.Count(tiers[id], "H"), cluster.NarrowFragments-cluster.NarrowWidth, "volume %s has %s", id, tiers[id])
		}
	}

	// Each flash disk gets 0.8 MB of images and then 4.4 MB of clips on average, and keeps 4.8 MB.
	enlargeFlash()
	images, clips := uploadObjects(32, 100_000), uploadObjects(16, 1_100_000)
	for _, id := range slices.Concat(images, clips) { // until the third replicas are removed
		awaitTiers([]cluster.VolumeID{id}, "FF")
	}
	setFlashSize(12 * units.MiB)
	awaitTiers(clips, "HHHHHH")
	requireDataOnFlash(images)
	enlargeFlash()
	c.GetShell().ConvertAll()
	awaitTiers(images, "FFFFHH")

	firstIndex, stopLoad := len(c.GetEvents()), c.StartLoad(60)
	for index := 0; index < len(nodes); index += rackCount {
		c.UpdatePlan(nodes[index], func(plan *faults.Plan) { plan.IsFlashDead = true })
	}
	c.WaitUntilUploaded(15)
	stopLoad()
	c.RequireNoFailedRequests(firstIndex)
	for index := 0; index < len(nodes); index += rackCount {
		c.UpdatePlan(nodes[index], func(plan *faults.Plan) { plan.IsFlashDead = false })
		c.RestartProcess(nodes[index])
	}

	setFlashSize(4 * units.MiB)
	awaitTiers(images, "HHHHHH")
	c.VerifyAllObjects()
}
