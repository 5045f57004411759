package directory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// startClusterWithThreeReplicas takes a maxVersion of zero for the newest.
func startClusterWithThreeReplicas(t *testing.T, maxVersion cluster.Version, nodeCount int) (siteA, siteB *testSite) {
	config := newTestConfig()
	config.WriteReplicasPerSite, config.MaxClusterVersion = 3, int(maxVersion)
	return startCluster(t, config, 1, nodeCount)
}

func TestThirdReplicaNeedsClusterVersion6AndAThirdMachine(t *testing.T) {
	for _, test := range []struct {
		maxVersion               cluster.Version
		nodeCount, expectedCount int
	}{{cluster.Version5, 3, 2}, {0, 2, 2}, {0, 3, 3}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site, peer := startClusterWithThreeReplicas(t, test.maxVersion, test.nodeCount)
				volume := site.nodes[0].openVolume()
				require.Equal(t, volume, peer.getVolume(volume.ID).Volume)
				require.Len(t, volume.ListWriteReplicas(cluster.SiteA), test.expectedCount)
				require.Len(t, volume.ListWriteReplicas(cluster.SiteB), test.expectedCount)
			})
		})
	}
}

func TestOnlySevenNodesWithFastDisksHaveAThirdReplicaByDefault(t *testing.T) {
	for _, test := range []struct {
		nodeCount     int
		syncLatency   time.Duration
		expectedCount int
	}{{6, 0, 2}, {7, time.Millisecond, 3}, {7, 15 * time.Millisecond, 2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				config := newTestConfig()
				config.WriteReplicasPerSite = 0
				site, _ := startCluster(t, config, 1, test.nodeCount)
				for _, node := range site.nodes {
					node.editLocked(func() { node.syncLatency = test.syncLatency })
				}
				time.Sleep(5 * time.Second) // several heartbeats
				volume := site.nodes[0].openVolume()
				require.Len(t, volume.ListWriteReplicas(cluster.SiteA), test.expectedCount)
			})
		})
	}
}

func TestRelayHoldsTheThirdReplicaUnlessItHasFailed(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startClusterWithThreeReplicas(t, 0, 4)
		request := protocol.AllocateVolumeRequest{WriterNode: "a-0", WriterProcess: 1, RelayNode: "b-2"}
		for range 8 {
			volume := site.allocateOneVolume(request)
			require.Contains(t, []string{volume.WriteReplicas[1][0].Node, volume.WriteReplicas[1][1].Node, volume.ThirdReplicas[1].Node}, request.RelayNode)
		}
		request.Avoid[cluster.SiteB], request.FailingCounts[cluster.SiteB] = []string{"b-1", "b-2"}, 2
		require.Zero(t, site.allocateOneVolume(request).ThirdReplicas[cluster.SiteB])
	})
}

func TestLaggingReplicasAreRemovedAfterTheWritersCrash(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, peer := startClusterWithThreeReplicas(t, 0, 3)
		volume := site.nodes[0].openVolume(7, 9, 9, 9, 3, 9)
		site.runOperation(protocol.OperationSeal)
		for _, asked := range []*testSite{site, peer} {
			sealed := asked.awaitVolume(volume.ID, "replicated")
			require.True(t, sealed.IsExact)
			require.EqualValues(t, 9, sealed.FinalLength)
			require.True(t, sealed.Shards[0].Info.WriteReplica && sealed.Shards[1].Info.WriteReplica, "no repair is needed")
		}
	})
}

func TestAbsenceFromOneOfThreeReplicasDiscardsNoAttempt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startClusterWithThreeReplicas(t, 0, 3)
		volume := site.nodes[0].openVolume(1, 1, 1, 1, 1, 1)
		discardAttempt := func(sequence cluster.Sequence) protocol.AttemptOutcome {
			return mustCall(site, protocol.DiscardAttempts, []protocol.LosingAttempt{newLosingAttempt(volume, volume, sequence, absentChecksum)})[0]
		}
		require.Equal(t, protocol.AttemptDiscarded, discardAttempt(1))
		site.nodes[1].stop()
		require.Equal(t, protocol.AttemptUnverified, discardAttempt(2))
	})
}
