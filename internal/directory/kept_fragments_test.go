package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

const keptStripeEraseDeadline = 30 * time.Second

// acceptLossOfDecodableNeedle returns a volume whose replicas in site omit needle 0, and the holders of its earlier
// stripe by fragment. Fragment 0 is destroyed, both parity holders are stopped, and the other site omits the needle too.
func acceptLossOfDecodableNeedle(t *testing.T) (site *testSite, id cluster.VolumeID, holders [cluster.NarrowFragments]*fakeNode) {
	config := newTestConfig()
	config.EraseDeadline = units.Duration(keptStripeEraseDeadline)
	site, peer := startCluster(t, config, 1, 8)
	id = site.nodes[0].writeVolume().ID
	site.awaitVolume(id, "replicated")
	site.runOperation(protocol.OperationConvert)
	for _, stored := range site.awaitVolume(id, "striped").Shards {
		holders[stored.Info.Fragment] = site.findNode(stored.Machine)
	}
	for _, node := range slices.Concat(site.nodes, peer.nodes) {
		node.editLocked(func() {
			node.omittedNeedles = metadata.NewNeedleSet(roaring.BitmapOf(0))
			node.lacksFirstNeedle = func(generation uint32) bool { return generation > 1 }
		})
	}
	holders[4].stop()
	holders[5].stop()
	for _, node := range append([]*fakeNode{holders[0]}, peer.nodes...) {
		node.stop()
		node.editLocked(func() { clear(node.disks[node.disk]) })
		node.startProcess()
	}
	time.Sleep(20 * time.Second) // virtual, for the repairs
	require.Zero(t, site.runOperation(protocol.OperationAcceptLoss).Problems)
	time.Sleep(20 * time.Second) // virtual, for the retirement and the attempts at a removal
	retired := slices.DeleteFunc(site.getVolume(id).Shards, func(stored protocol.ShardStatus) bool { return !stored.Retired })
	require.Len(t, retired, cluster.NarrowFragments-1)
	return site, id, holders
}

func TestDrainWaitsForAFragmentThatMayDecodeAnAcceptedLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, id, holders := acceptLossOfDecodableNeedle(t)
		drained, needle := holders[1].node.Name, cluster.NeedleKey{Volume: id}.String()
		getDrainedStatus := func() protocol.NodeStatus {
			return mustCall(site, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: drained}).Nodes[0]
		}
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: drained, Draining: true})
		time.Sleep(20 * time.Second) // virtual, for the move of a replica
		require.EqualValues(t, 1, getDrainedStatus().ShardCount)
		require.EqualValues(t, 1, getDrainedStatus().Disks[0].ShardCount)
		require.Contains(t, fmt.Sprint(site.getStatus().Warnings), needle)
		for _, holder := range []*fakeNode{holders[1], holders[4]} {
			_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holder.node.Name})
			require.ErrorContains(t, err, needle)
			_, err = callSite(site, protocol.RemoveDisk, protocol.DiskRequest{Node: holder.node.Name, Disk: holder.disk.String()})
			require.ErrorContains(t, err, needle)
		}
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: holders[4].node.Name, Force: true})

		site.deleteRange(id, 0, 1)
		site.awaitStatus("the warning ends", func(status protocol.SiteStatus) bool { return len(status.Warnings) == 0 })
		require.Zero(t, getDrainedStatus().ShardCount)
		mustCall(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: drained})
	})
}

func TestRemovalRefusesAnAdoptedFragmentThatMayDecodeAnAcceptedLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, id, holders := acceptLossOfDecodableNeedle(t)
		needle := cluster.NeedleKey{Volume: id}.String()
		shards := site.getVolume(id).Shards
		replicaHolder := site.findNode(shards[slices.IndexFunc(shards, func(stored protocol.ShardStatus) bool { return !stored.Retired })].Machine)
		removed := holders[1]
		if removed == replicaHolder {
			removed = holders[2]
		}
		replicaHolder.stop()
		waittest.WaitUntil(t, "the fragment is adopted", func() bool {
			return slices.ContainsFunc(site.getVolume(id).Shards, func(stored protocol.ShardStatus) bool {
				return stored.Info.Form == cluster.DataFragment && !stored.Retired && site.findNode(stored.Machine) == removed
			})
		})
		removed.stop()
		_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: removed.node.Name})
		require.ErrorContains(t, err, needle)
	})
}

func TestStripeThatMayDecodeAnAcceptedLossKeepsTheEraseDeadline(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, id, _ := acceptLossOfDecodableNeedle(t)
		site.deleteRange(id, 99, 100)
		time.Sleep(2 * keptStripeEraseDeadline) // virtual
		unpurgedCount := 0
		for _, file := range site.listFiles(id) {
			if file.Info.Form == cluster.DataFragment && file.End == 100 && file.Purged.Count == 0 {
				unpurgedCount++
			}
		}
		knownbug.ExpectFailure(t, "kept-stripe-holds-deleted-bytes", func(t require.TestingT) { require.Zero(t, unpurgedCount) })
	})
}
