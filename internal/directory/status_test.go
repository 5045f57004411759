package directory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (s *testSite) restartDirectory() {
	s.stopDirectory()
	for _, member := range s.members {
		s.startMember(member)
	}
}

func TestUndrainCancelsAFinishedDrain(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0", Draining: true})
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0"})
		require.True(t, site.getStatus().Operations[0].Cancelled)
	})
}

func TestStatusExplainsTheDrainAndSilenceOfADeadNode(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.RepairGrace = units.Duration(time.Hour)
		site, _ := startCluster(t, config, 1, 3)
		volume := site.nodes[0].writeVolume().ID
		site.awaitVolume(volume, "replicated")
		for _, node := range site.nodes {
			node.stop()
		}
		site.awaitStatus("the nodes are down", func(status protocol.SiteStatus) bool {
			return status.Nodes[0].Health == cluster.Down && slices.Equal(status.UnreadableVolumes, []cluster.VolumeID{volume})
		})
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0", Draining: true, Force: true})
		assert.Contains(t, strings.Join(site.getStatus().Operations[0].Problems, ""), "a-0 is down")

		site.restartDirectory()
		site.awaitStatus("the new leader finds the node silent", func(status protocol.SiteStatus) bool {
			return strings.Contains(status.Nodes[0].Evidence, "no heartbeat")
		})
		require.Contains(t, site.getStatus().Nodes[0].Evidence, "for at least")
	})
}

func TestNewLeaderListsAnInterruptedOperationUntilItIsRepeated(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.RepairGrace = units.Duration(time.Hour)
		site, _ := startCluster(t, config, 1, 3)
		site.runOperation(protocol.OperationConvert)
		site.nodes[0].openVolume(3, 3, 3, 3)
		for _, node := range slices.Concat(site.sites[0].nodes, site.sites[1].nodes) {
			node.stop() // no replica answers, so the seal cannot end
		}
		mustCall(site, protocol.StartOperation, protocol.StartOperationRequest{ID: 1, Kind: protocol.OperationSeal})
		for range 2 {
			site.restartDirectory()
			operations := site.getStatus().Operations
			require.Len(t, operations, 1)
			require.True(t, operations[0].ID == 1 && operations[0].Finished && operations[0].FailedCount > 0, operations)
			require.Contains(t, operations[0].Problems[0], "interrupted")
		}
		mustCall(site, protocol.StartOperation, protocol.StartOperationRequest{ID: 2, Kind: protocol.OperationSeal})
		operations := site.getStatus().Operations
		require.Len(t, operations, 1)
		require.EqualValues(t, 2, operations[0].ID)
	})
}
