package directory_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// requirePendingUntilDestroyed requires that only the disk of node keeps the erasure of volume pending.
func (s *testSite) requirePendingUntilDestroyed(volume cluster.VolumeID, node string) {
	s.awaitVolume(volume, "replicated")
	request := protocol.VolumeNeedles{Volume: volume}
	var located protocol.LocateDeletedResponse
	waittest.WaitUntil(s.t, "the directory has settled", func() bool {
		located = mustCall(s, protocol.LocateDeleted, request)
		return !located.HasOtherFiles || strings.Contains(located.Blocker, "confirm-destroyed "+node)
	})
	require.True(s.t, located.HasOtherFiles)
	mustCall(s, protocol.ConfirmDestruction, protocol.NameRequest{Name: node})
	waittest.WaitUntil(s.t, "no blocker remains", func() bool { return !mustCall(s, protocol.LocateDeleted, request).HasOtherFiles })
}

func startWithStoppedHolder(t *testing.T) (site *testSite, volume cluster.VolumeID, holder string) {
	site, _ = startUpgradedCluster(t, 1)
	volume = site.nodes[0].writeVolume().ID
	site.awaitVolume(volume, "replicated")
	site.addNode()
	site.nodes[1].stop()
	return site, volume, "a-1"
}

func TestErasureWaitsForTheDiskOfARemovedNode(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holder := startWithStoppedHolder(t)
		_, err := callSite(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: holder})
		require.ErrorContains(t, err, "remove the node or its disk first")
		site.awaitVolume(volume, "replicated")
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holder, Force: true})
		site.requirePendingUntilDestroyed(volume, holder)
	})
}

func TestErasureWaitsForADiskThatReturnedAfterItsConfirmedDestruction(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		node, removal := site.nodes[1], protocol.RemoveNodeRequest{Name: "a-1", Force: true}
		removeNode := func() {
			node.stop()
			waittest.WaitUntil(t, "the node is removed", func() bool {
				_, err := callSite(site, protocol.RemoveNode, removal)
				return err == nil
			})
		}
		removeNode()
		mustCall(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: removal.Name})
		node.startProcess()
		volume := site.nodes[0].writeVolume().ID
		site.awaitVolume(volume, "replicated")
		site.addNode()
		removeNode()
		var blocker string
		waittest.WaitUntil(t, "the removed disk's shard is replaced", func() bool {
			blocker = mustCall(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume}).Blocker
			return blocker == "" || strings.Contains(blocker, "confirm-destroyed")
		})
		require.NotEmpty(t, blocker)

		// The other site has the new generation too, and a second confirmation holds.
		site.stopDirectory()
		site.bootstrapDirectory()
		site.requirePendingUntilDestroyed(volume, removal.Name)
	})
}

func TestErasureWaitsForANodeThatIsAbsentSinceARebuild(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holder := startWithStoppedHolder(t)
		site.stopDirectory()
		site.bootstrapDirectory()
		site.requirePendingUntilDestroyed(volume, holder)
	})
}

func TestErasureWaitsForANodeThatIsRemovedAfterARollback(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		rollBack := site.copyDisks(site.members)
		volume, holder := site.nodes[0].writeVolume().ID, "a-1"
		site.awaitVolume(volume, "replicated")
		site.awaitMarks()
		site.nodes[1].stop()
		rollBack()
		site.startMembers(site.members)
		site.addNode()
		site.awaitVolume(volume, "replicated")
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holder, Force: true})
		site.requirePendingUntilDestroyed(volume, holder)
	})
}

func TestStatusNamesANodeThatIsAbsentSinceARebuild(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, volume, holder := startWithStoppedHolder(t)
		const diskless = "diskless"
		site.registerWithoutDisks(diskless)
		site.deleteRange(volume, 0, 1)
		site.stopDirectory()
		site.bootstrapDirectory()
		site.awaitVolume(volume, "replicated")
		site.awaitStatus("only the stopped store is unregistered", func(status protocol.SiteStatus) bool {
			stores := slices.DeleteFunc(status.UnregisteredNodes, func(name string) bool { return name == diskless })
			return slices.Equal(stores, []string{holder})
		})
		mustCall(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: holder})
		names := mustCall(site, protocol.GetSiteStatus, protocol.SiteStatusRequest{}).UnregisteredNodes
		require.NotContains(t, names, holder)
		require.Contains(t, names, diskless)
		mustCall(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: diskless})
		require.Empty(t, site.getStatus().UnregisteredNodes)
	})
}

func TestErasureSearchesTheVolumesOfAnUnknownWriter(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		listed := site.nodes[0].writeVolume().ID
		restoreBackup := site.saveBackup()
		adopted := site.nodes[0].writeVolume().ID
		restoreBackup()
		site.awaitAdoption(adopted, 100)
		for volume, other := range map[cluster.VolumeID]cluster.VolumeID{listed: adopted, adopted: listed, adopted + 1: listed} {
			require.Contains(t, mustCall(site, protocol.ListWriterVolumes, protocol.VolumeIDList{Volumes: []cluster.VolumeID{volume}}).Volumes, other)
			require.Contains(t, mustCall(site, protocol.ListConcurrentVolumes, volume).Volumes, other)
		}
	})
}

func TestBackupKeepsCopyLinksAndKnownDisks(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		volume, holder := site.nodes[0].writeVolume().ID, "a-1"
		site.nodes[1].stop()
		duplicate := objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: 1}, MediaCode: 1}
		links := []metadata.CopyLink{{Object: cluster.NeedleKey{Volume: volume}, CopyID: duplicate.FormatUnsigned()}}
		mustCall(site, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{CopyLinks: links})
		site.saveBackup()()
		site.addNode()
		request := protocol.VolumeNeedles{Volume: volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(0))}
		require.Equal(t, links, mustCall(site, protocol.LocateDeleted, request).CopyLinks)
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holder, Force: true})
		site.requirePendingUntilDestroyed(volume, holder)
	})
}

func TestSiteWithOneMachineErasesByTheDeadline(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.EraseDeadline = units.Duration(2 * time.Second)
		siteA, siteB := startCluster(t, config, 1, 2)
		volume := siteA.nodes[0].writeVolume().ID
		siteA.awaitVolume(volume, "replicated")
		siteA.nodes[1].stop()
		siteB.deleteRange(volume, 0, 1)
		isErased := func(site *testSite) bool {
			return !slices.ContainsFunc(slices.Collect(maps.Values(site.listFiles(volume))), func(file metadata.ShardReport) bool { return file.DroppedCount+file.Purged.Count == 0 })
		}
		waittest.WaitUntil(t, "the other site has erased the needle", func() bool { return isErased(siteB) })
		waittest.WaitUntil(t, "the only machine has erased the needle", func() bool { return isErased(siteA) })
		require.Len(t, siteA.listFiles(volume), 1)
	})
}
