package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestUnadoptableShardBlocksErasureAndListing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		node, keyless := site.nodes[0], cluster.ShardInfo{Volume: 0xabc, Shard: 7}
		getBlocker := func() string {
			return mustCall(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: keyless.Volume}).Blocker
		}
		checkListing := func() error {
			_, err := callSite(site, protocol.ListVolumes, protocol.ListVolumesRequest{OmitDropped: true})
			return err
		}
		restartDirectory := func() { // the new leader has no report of the shard
			site.stopDirectory()
			site.startMembers(site.members)
		}
		node.editLocked(func() { node.disks[node.disk][keyless.Shard] = metadata.ShardReport{Info: keyless, End: 1} })
		restartDirectory()
		require.ErrorContains(t, checkListing(), keyless.Volume.String())
		restartDirectory()
		require.Contains(t, getBlocker(), "yet to adopt")

		// The leader attempts the shards in the order of their IDs, so this adoption follows the attempt for keyless.
		adoptable := cluster.ShardInfo{Volume: node.writeVolume().ID + 100, Shard: keyless.Shard + 1, Salt: 1}
		node.editLocked(func() { node.disks[node.disk][adoptable.Shard] = metadata.ShardReport{Info: adoptable, End: 1} })
		site.listUnderReplicated()
		waittest.WaitUntil(t, "the second volume is adopted", func() bool {
			return len(mustCall(site, protocol.ListVolumes, protocol.ListVolumesRequest{}).Volumes) == 2
		})
		require.ErrorContains(t, checkListing(), keyless.Volume.String())
		require.Contains(t, getBlocker(), "yet to adopt")

		node.editLocked(func() { delete(node.disks[node.disk], keyless.Shard) })
		waittest.WaitUntil(t, "an audit has found the shard absent", func() bool {
			site.listUnderReplicated()
			return checkListing() == nil && getBlocker() == ""
		})
	})
}
