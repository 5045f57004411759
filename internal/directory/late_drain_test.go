package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (s *testSite) readMaintenanceRevision() *uint64 {
	return new(mustCall(s, protocol.GetMaintenanceRevision, protocol.Empty{}))
}

func TestDelayedDrainRequestIsRefusedAfterALaterOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		nodes, base := site.getStatus().Nodes, site.readMaintenanceRevision()
		delayed := protocol.DrainNodeRequest{Name: nodes[0].Node.Name, BaseRevision: base}
		later := protocol.DrainNodeRequest{Name: delayed.Name, Draining: true, Force: true, BaseRevision: base}
		mustCall(site, protocol.DrainNode, later)
		mustCall(site, protocol.DrainNode, later) // a repeat after a lost response
		_, err := callSite(site, protocol.DrainNode, delayed)
		require.Equal(t, errcode.Conflict, errcode.GetCode(err), err)
		require.True(t, site.getStatus().Nodes[0].Draining)

		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: nodes[1].Node.Name, Draining: true, Force: true, BaseRevision: base})
		delayed.BaseRevision = site.readMaintenanceRevision()
		mustCall(site, protocol.DrainNode, delayed)
		require.False(t, site.getStatus().Nodes[0].Draining)
	})
}

func TestDelayedDiskDrainIsRefusedAfterAnUndrainThatChangedNothing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		node := site.getStatus().Nodes[0].Node
		request := protocol.DrainDiskRequest{
			DiskRequest: protocol.DiskRequest{Node: node.Name, Disk: node.Disks[0].String(), Force: true}, BaseRevision: site.readMaintenanceRevision(),
		}
		mustCall(site, protocol.DrainDisk, request)
		request.Draining = true
		_, err := callSite(site, protocol.DrainDisk, request)
		require.ErrorContains(t, err, "another request has changed the drain of disk")
	})
}

func TestDelayedResyncLimitIsRefusedAfterALaterOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		request := protocol.SetResyncLimitsRequest{ResyncLimits: protocol.ResyncLimits{ReserveDays: new(3)}, BaseRevision: site.readMaintenanceRevision()}
		mustCall(site, protocol.SetResyncLimits, request)
		mustCall(site, protocol.SetResyncLimits, request)
		request.ReserveDays = new(4)
		_, err := callSite(site, protocol.SetResyncLimits, request)
		require.ErrorContains(t, err, "another request has changed the resync limits")
	})
}
