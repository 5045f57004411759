package directory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// registerWithoutDisks sends the first heartbeats of a gateway process that has no disk.
func (s *testSite) registerWithoutDisks(name string) {
	heartbeat := s.nodes[1].newHeartbeat()
	heartbeat.Node.Name, heartbeat.Node.Endpoint.Address, heartbeat.Node.Disks, heartbeat.Disks = name, "127.0.0.1:0", nil, nil
	heartbeat.Node.Process, heartbeat.Node.URL = cluster.NewRandomID[cluster.ProcessID](), "http://127.0.0.1:0"
	waittest.WaitUntil(s.t, "the process is registered", func() bool {
		response, err := callSite(s, protocol.Heartbeat, heartbeat)
		isReplayed := heartbeat.ReplayedRestoreUnix == response.SkippedRestoreUnix
		heartbeat.ReplayedRestoreUnix = response.SkippedRestoreUnix
		return err == nil && isReplayed
	})
	require.Len(s.t, mustCall(s, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: name}).Nodes, 1)
}

func TestRestoreAwaitsADisklessGatewayUntilItRegisters(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const name = "diskless"
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].writeVolume().ID
		site.registerWithoutDisks(name)
		site.saveBackup(name)()
		site.awaitVolume(volume, "replicated")
		require.Contains(t, site.getStatus().UnregisteredNodes, name)

		site.registerWithoutDisks(name)
		site.awaitStatus("the gateway is registered", func(status protocol.SiteStatus) bool { return !slices.Contains(status.UnregisteredNodes, name) })
		waittest.WaitUntil(t, "no erasure blocker remains", func() bool {
			return !mustCall(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume}).HasOtherFiles
		})
	})
}

func TestStatusNamesAnAbsentGatewayWithTheNameOfADestroyedOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const name = "diskless"
		site, _ := startUpgradedCluster(t, 1)
		volume := site.nodes[0].writeVolume().ID
		rebuildDirectory := func() {
			site.stopDirectory()
			site.bootstrapDirectory()
		}
		for index, replaceDirectory := range []func(){rebuildDirectory, rebuildDirectory, func() { site.saveBackup(name)() }} {
			site.registerWithoutDisks(name)
			site.deleteRange(volume, 0, 1)
			replaceDirectory()
			site.awaitVolume(volume, "replicated")
			require.Contains(t, site.getStatus().UnregisteredNodes, name, "index %d", index)
			waittest.WaitUntil(t, "the destruction is confirmed", func() bool {
				_, err := callSite(site, protocol.ConfirmDestruction, protocol.NameRequest{Name: name})
				return err == nil
			})
			require.NotContains(t, site.getStatus().UnregisteredNodes, name, "index %d", index)
		}
	})
}
