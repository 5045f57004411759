package directory_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestartCheckCountsNoMemberThatHasJustStopped(t *testing.T) {
	t.Parallel()
	for name, hasNodeOfSameName := range map[string]bool{"member": false, "node and member": true} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site, _ := startCluster(t, newTestConfig(), 3, 3)
				leader := site.findLeader()
				followers := slices.DeleteFunc(slices.Clone(site.members), func(member *testMember) bool { return member == leader })
				request := protocol.CheckRestartRequest{Name: followers[0].options.Name}
				if hasNodeOfSameName {
					heartbeat := site.nodes[0].newHeartbeat()
					heartbeat.Node.Name, heartbeat.Node.Process, heartbeat.Node.Disks, heartbeat.Disks = request.Name, 1, nil, nil
					mustCall(site, protocol.Heartbeat, heartbeat)
				}
				waittest.WaitUntil(t, "the restart is safe", func() bool { return mustCall(site, protocol.CheckRestart, request).Safe })
				followers[1].stop()
				require.False(t, mustCall(site, protocol.CheckRestart, request).Safe)
			})
		})
	}
}

func TestLastGatewayIsUnsafeToRestart(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 4)
		request := protocol.CheckRestartRequest{Name: site.nodes[0].node.Name}
		for _, node := range site.nodes[:2] { // the second one does not answer as a gateway
			node.restartWith(func() { node.node.URL = "http://" + node.node.Name })
		}
		waittest.WaitUntil(t, "the check names the gateways", func() bool {
			return slices.Contains(mustCall(site, protocol.CheckRestart, request).Reasons, "site a would have no healthy gateway that is not reserved")
		})
	})
}

func TestDrainCountsAReservedNodeAsStopped(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		reservation := protocol.CheckRestartRequest{Name: site.nodes[0].node.Name, Reservation: time.Hour}
		drain := protocol.DrainNodeRequest{Name: site.nodes[1].node.Name, Draining: true}
		waittest.WaitUntil(t, "the node is reserved", func() bool { return mustCall(site, protocol.CheckRestart, reservation).Safe })
		_, err := callSite(site, protocol.DrainNode, drain)
		require.ErrorContains(t, err, "the drain would leave")
		mustCall(site, protocol.ReleaseRestart, reservation)
		mustCall(site, protocol.DrainNode, drain)
	})
}

func TestRestartCheckCoversTheResultOfARunningJob(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _, holders := startAuditedSite(t, 5)
		site.awaitNewestVersion() // version 2 refuses every node beside a reserved one
		var isRunning atomic.Bool
		site.interceptJobs(func(ctx context.Context) error {
			isRunning.Store(true)
			<-ctx.Done()
			return ctx.Err()
		})
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: holders[0].node.Name, Draining: true})
		waittest.WaitUntil(t, "the move runs", isRunning.Load)
		require.True(t, mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: holders[1].node.Name, Reservation: time.Hour}).Safe)
		var reasons []string
		for _, node := range site.nodes {
			if !slices.Contains(holders[:], node) {
				reasons = append(reasons, mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: node.node.Name}).Reasons...)
			}
		}
		require.Len(t, reasons, 2, "only the target is refused")
		require.Contains(t, reasons[0], "after its running job")
	})
}

// registerSharedRack registers a rack of two nodes with the names of the first members, and returns a reservation of each.
func registerSharedRack(site *testSite) (requests []protocol.CheckRestartRequest) {
	for index, member := range site.members[:2] {
		heartbeat := site.nodes[index].newHeartbeat()
		heartbeat.Node.Name, heartbeat.Node.Rack, heartbeat.Node.Process, heartbeat.Node.Disks, heartbeat.Disks = member.options.Name, "shared", 1, nil, nil
		mustCall(site, protocol.Heartbeat, heartbeat)
		requests = append(requests, protocol.CheckRestartRequest{Name: member.options.Name, Reservation: time.Hour})
	}
	return requests
}

func TestRackWithTwoMembersRestartsSequentiallyBesideADeadMember(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 5)
		registerSharedRack(site)
		site.members[4].stop()
		waittest.WaitUntil(t, "the rack requires a sequential restart", func() bool {
			response, err := callSite(site, protocol.CheckRestart, protocol.CheckRestartRequest{Rack: "shared"})
			return err == nil && response.RequiresSequentialRestart
		})
	})
}

func TestRestartCheckCountsTheMembersOfARackAndOfReservedNodes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 3, 3)
		requests := registerSharedRack(site)
		requireQuorumBlocker := func(request protocol.CheckRestartRequest) {
			response := mustCall(site, protocol.CheckRestart, request)
			assert.Contains(t, fmt.Sprint(response.Reasons), "a quorum is 2")
			assert.Equal(t, request.Rack != "", response.RequiresSequentialRestart)
		}
		requireQuorumBlocker(protocol.CheckRestartRequest{Rack: "shared"})
		waittest.WaitUntil(t, "the first node is reserved", func() bool { return mustCall(site, protocol.CheckRestart, requests[0]).Safe })
		requireQuorumBlocker(requests[1])
	})
}

func TestRackWithHalfOfAStripeRestartsSequentially(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 7)
		for index, node := range site.nodes { // racks of 3, 3 and 1 nodes
			node.restartWith(func() { node.node.Rack = fmt.Sprint("rack-", index/3) })
		}
		_, holders, _ := site.writeStripe()
		shardCounts := map[string]int{}
		for _, holder := range holders {
			shardCounts[holder.node.Rack]++
		}
		for rack, shardCount := range shardCounts {
			waittest.WaitUntil(t, "only a rack with three fragments needs a sequential restart", func() bool {
				return mustCall(site, protocol.CheckRestart, protocol.CheckRestartRequest{Rack: rack}).RequiresSequentialRestart == (shardCount == 3)
			})
		}
	})
}

func TestOnlyHolderOfANeedleIsUnsafeToRestart(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 5)
		id := site.nodes[0].writeVolume().ID
		site.awaitVolume(id, "replicated")
		var holders []*fakeNode
		for _, stored := range site.getVolume(id).Shards {
			holders = append(holders, site.findNode(stored.Machine))
		}
		for _, node := range site.nodes {
			node.editLocked(func() { node.omittedNeedles = metadata.NewNeedleSet(roaring.BitmapOf(7)) })
		}
		holders[0].stop()
		holders[1].stop()
		waittest.WaitUntil(t, "two new replicas omit needle 7", func() bool { return len(site.listFiles(id)) == 2 })
		time.Sleep(time.Second) // virtual, for the commit
		site.interceptJobs(func(context.Context) error { return errors.New("injected failure") })
		holders[0].startProcess()
		time.Sleep(10 * time.Second) // virtual, for the inventory
		request := protocol.CheckRestartRequest{Name: holders[0].node.Name}
		require.Contains(t, fmt.Sprint(mustCall(site, protocol.CheckRestart, request).Reasons), "has needles that no other copy in this site has")

		holders[0].stop()
		time.Sleep(10 * time.Second) // virtual, for the detector
		holders[1].startProcess()
		time.Sleep(10 * time.Second) // virtual, for the inventory
		request.Name = holders[1].node.Name
		require.Contains(t, fmt.Sprint(mustCall(site, protocol.CheckRestart, request).Reasons), "has needles that no other copy in this site has", "the other holder is down")

		site.deleteRange(id, 7, 8)
		waittest.WaitUntil(t, "the restart is safe", func() bool { return mustCall(site, protocol.CheckRestart, request).Safe })
	})
}
