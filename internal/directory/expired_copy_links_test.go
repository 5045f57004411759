package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLinkToAnExpiredCopyStaysUntilItsRemovedDiskIsDestroyed(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		site.addNode()
		site.nodes[0].expiresUnix = uint32(time.Now().Unix() + 5)
		volume := site.nodes[0].writeVolume()
		object := cluster.NeedleKey{Volume: 1}
		copyID := objectid.ID{Needle: cluster.NeedleKey{Volume: volume.ID}, MediaCode: 1, ExpiresUnix: volume.ExpiresUnix}
		mustCall(site, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{CopyLinks: []metadata.CopyLink{{Object: object, CopyID: copyID.FormatUnsigned()}}})
		holder := volume.WriteReplicas[cluster.SiteA][1].Node
		site.findNode(holder).stop()
		waittest.WaitUntil(t, "the holder is removed", func() bool {
			_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holder, Force: true})
			return err == nil
		})
		waittest.WaitUntil(t, "the expired volume has no shard", func() bool {
			return !slices.ContainsFunc(mustCall(site, protocol.ListVolumes, protocol.ListVolumesRequest{}).Volumes, func(status protocol.VolumeStatus) bool { return len(status.Shards) > 0 })
		})
		isLinkDeleted := func() bool {
			located, err := callSite(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: object.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(0))})
			return err == nil && len(located.CopyLinks) == 0
		}
		require.Never(t, isLinkDeleted, 2*time.Second, 100*time.Millisecond)

		mustCall(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: holder})
		site.stopDirectory()
		site.startMembers(site.members) // a new leader sweeps at once
		waittest.WaitUntil(t, "the volume is dropped", isLinkDeleted)
	})
}
