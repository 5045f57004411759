package directory_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// volumeBytes is the size of the result of writeVolume. Background jobs leave two volumes free on a small disk.
const volumeBytes = 100 * needleBytes

func startSiteWithSmallVolumes(t *testing.T, nodeCount int) *testSite {
	config := newTestConfig()
	config.VolumeSize, config.RebalanceTolerance = volumeBytes, 0
	site, _ := startCluster(t, config, 1, nodeCount)
	return site
}

// setFreeBytes fills the nodes' file systems with other data, and returns once the leader knows.
func (s *testSite) setFreeBytes(freeBytes int64, nodes ...*fakeNode) {
	for _, node := range nodes {
		excessBytes := node.newHeartbeat().Disks[0].FreeBytes - freeBytes
		node.editLocked(func() { node.foreignBytes += excessBytes })
		s.awaitStatus("the free space is reported", func(status protocol.SiteStatus) bool {
			return status.Nodes[slices.Index(s.nodes, node)].FreeBytes == freeBytes
		})
	}
}

func (s *testSite) awaitJobsWithoutSpace(purpose string, count int) {
	s.t.Helper()
	s.awaitStatus("the jobs wait for space", func(status protocol.SiteStatus) bool { return status.Jobs.NoSpaceCounts[purpose] == count })
}

func (s *testSite) writeStripe() (id cluster.VolumeID, holders, others []*fakeNode) {
	id = s.nodes[0].writeVolume().ID
	s.runOperation(protocol.OperationConvert)
	for _, stored := range s.awaitVolume(id, "striped").Shards {
		holders = append(holders, s.findNode(stored.Machine))
	}
	return id, holders, slices.DeleteFunc(slices.Clone(s.nodes), func(node *fakeNode) bool { return slices.Contains(holders, node) })
}

// startBlockedDrain returns once the drain's only job has built its shards. That job then waits for endJob.
func (s *testSite) startBlockedDrain(request protocol.DrainNodeRequest) (endJob func(error)) {
	var isBlocked atomic.Bool
	result := make(chan error, 1)
	s.interceptJobs(func(ctx context.Context) error {
		isBlocked.Store(true)
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	mustCall(s, protocol.DrainNode, request)
	waittest.WaitUntil(s.t, "the drain's job has built its shards", isBlocked.Load)
	s.interceptJobs(nil)
	return func(err error) { result <- err }
}

func TestDrainTakesTheSpaceOfUploadsOnlyIfForced(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 3)
		site.awaitVolume(site.nodes[0].writeVolume().ID, "replicated")
		site.setFreeBytes(2*volumeBytes, site.nodes[1:]...)
		drain := protocol.DrainNodeRequest{Name: "a-0", Draining: true}
		_, err := callSite(site, protocol.DrainNode, drain)
		require.ErrorContains(t, err, "drains would move 100 MiB")

		drain.Force = true
		mustCall(site, protocol.DrainNode, drain)
		site.awaitStatus("the node is empty", func(status protocol.SiteStatus) bool { return status.Nodes[0].ShardCount == 0 })
	})
}

func TestDrainReportsThatItWaitsForSpace(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 3)
		volume := site.nodes[0].writeVolume()
		site.awaitVolume(volume.ID, "replicated")
		target := site.nodes[3-slices.Index(site.nodes, site.findNode(volume.WriteReplicas[0][1].Node))]
		endJob := site.startBlockedDrain(protocol.DrainNodeRequest{Name: "a-0", Draining: true})
		site.setFreeBytes(volumeBytes, target) // the removal of the job's replica doubles that
		endJob(errcode.Errorf(errcode.NoSpace, "disk is full"))
		time.Sleep(time.Minute) // virtual, and longer than the backoff
		site.awaitJobsWithoutSpace("drain", 1)
		status := site.getStatus()
		require.Contains(t, strings.Join(status.Operations[0].Problems, ""), "waiting for space")
		site.awaitStatus("the site takes uploads while the drain waits", func(status protocol.SiteStatus) bool {
			return status.UploadProblem == "" && status.Jobs.NoSpaceCounts["drain"] == 1
		})

		site.setFreeBytes(4*volumeBytes, target)
		site.awaitStatus("the drain has ended", func(status protocol.SiteStatus) bool { return status.Operations[0].Finished })
	})
}

func TestRepairTakesTheSpaceOfUploadsOnlyUntilTheStripeHasRedundancy(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 8)
		id, holders, others := site.writeStripe()
		site.setFreeBytes(2*volumeBytes, others...)
		holders[0].stop()
		holders[1].stop()
		site.awaitStatus("one fragment is rebuilt, and the other waits", func(status protocol.SiteStatus) bool {
			return len(site.listFiles(id)) == 5 && status.Volumes.Degraded == 1 && status.Jobs.NoSpaceCounts["repair"] == 1
		})

		site.deleteRange(id, 0, 1)
		require.Zero(t, site.runOperation(protocol.OperationCompact).FailedCount, "compaction must not wait for the repair")
		site.awaitVolume(id, "striped")
	})
}

func TestStripeWithoutRedundancyBecomesReplicasIfOnlyItsHoldersHaveSpace(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 8)
		id, holders, others := site.writeStripe()
		site.setFreeBytes(0, others...)
		holders[0].stop()
		holders[1].stop()
		site.awaitVolume(id, "replicated")
	})
}

func TestJobsThatStoresRefuseForLackOfSpaceDoNotFail(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 2)
		id := site.nodes[0].writeVolume().ID
		site.deleteRange(id, 0, 1)
		var attemptCount atomic.Int64
		site.interceptJobs(func(context.Context) error {
			if attemptCount.Add(1) <= 5 {
				return errcode.Errorf(errcode.NoSpace, "disk is full")
			}
			return nil
		})
		require.Equal(t, 1, site.runOperation(protocol.OperationCompact).DoneCount)
		require.Zero(t, site.getStatus().Jobs.FailedCount)
	})
}

func TestFullSiteIsReportedAsFullInBothSites(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 2)
		site.awaitVolume(site.nodes[0].writeVolume().ID, "replicated")
		site.setFreeBytes(volumeBytes/19, site.nodes...)
		status := site.getStatus()
		require.InDelta(t, 0.95, *status.UsedShare, 0.001)
		require.True(t, slices.ContainsFunc(status.Warnings, func(warning protocol.Warning) bool { return strings.Contains(warning.Text, "95% full") }))
		for _, caller := range site.sites {
			_, err := callSite(caller, protocol.AllocateVolume, protocol.AllocateVolumeRequest{})
			require.Equal(t, errcode.SiteFull, errcode.GetCode(err))
			require.ErrorContains(t, err, "site a is full")
		}
	})
}

func TestDeletesLetADegradedStripeBeRepairedInAFullSite(t *testing.T) {
	for name, lostCount := range map[string]int{"five fragments": 1, "four fragments": 2} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site := startSiteWithSmallVolumes(t, 8)
				id, holders, _ := site.writeStripe()
				site.setFreeBytes(volumeBytes/8, site.nodes...) // half of a fragment
				for _, holder := range holders[:lostCount] {
					holder.stop()
				}
				site.awaitStatus("the repair waits for space", func(status protocol.SiteStatus) bool {
					return status.Nodes[slices.Index(site.nodes, holders[lostCount-1])].RepairDue && status.Jobs.NoSpaceCounts["repair"] == 1
				})

				for start := cluster.Sequence(0); start < 100; start += 5 {
					site.deleteRange(id, start, start+3)
				}
				site.awaitVolume(id, "striped")
			})
		})
	}
}

func TestForcedDrainMovesTheFragmentOfADegradedStripe(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 8)
		_, holders, _ := site.writeStripe()
		site.setFreeBytes(volumeBytes, site.nodes...)
		holders[0].stop()
		site.awaitJobsWithoutSpace("repair", 1)
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: holders[1].node.Name, Draining: true, Force: true})
		site.awaitStatus("the node is empty", func(status protocol.SiteStatus) bool {
			return status.Nodes[slices.Index(site.nodes, holders[1])].ShardCount == 0
		})
	})
}

func TestUsedShareIncludesOpenVolumes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 2)
		site.nodes[0].openVolume(100, 100, 100, 100)
		site.setFreeBytes(volumeBytes/19, site.nodes...)
		require.InDelta(t, 0.95, *site.getStatus().UsedShare, 0.001)
	})
}

func TestAcceptedDrainCanBeRepeatedAndEndsIfOnlyTheStripesHoldersHaveSpace(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 7)
		_, holders, others := site.writeStripe()
		site.setFreeBytes(0, others...)
		drain := protocol.DrainNodeRequest{Name: holders[0].node.Name, Draining: true}
		endJob := site.startBlockedDrain(drain)
		site.setFreeBytes(0, holders...)
		mustCall(site, protocol.DrainNode, drain)

		endJob(nil)
		site.awaitStatus("the node is empty", func(status protocol.SiteStatus) bool {
			return status.Nodes[slices.Index(site.nodes, holders[0])].ShardCount == 0
		})
	})
}

func TestDrainKeepsAStripeWhileItsOnlyTargetRestarts(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 7)
		id, holders, others := site.writeStripe()
		others[0].stop()
		site.awaitStatus("the target is suspect", func(status protocol.SiteStatus) bool {
			return status.Nodes[slices.Index(site.nodes, others[0])].Health != cluster.Healthy
		})
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: holders[0].node.Name, Draining: true})
		time.Sleep(500 * time.Millisecond) // virtual, and less than down_after
		others[0].startProcess()
		site.awaitStatus("the node is empty", func(status protocol.SiteStatus) bool {
			return status.Nodes[slices.Index(site.nodes, holders[0])].ShardCount == 0
		})
		site.awaitVolume(id, "striped")
	})
}

func TestDrainIsRefusedIfOnlyTheOtherHoldersHaveSpaceForAShard(t *testing.T) {
	for name, nodeCount := range map[string]int{"replica": 3, "fragment": 7} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site := startSiteWithSmallVolumes(t, nodeCount)
				id := site.nodes[0].writeVolume().ID
				site.runOperation(protocol.OperationConvert)
				shards := site.getVolume(id).Shards
				site.setFreeBytes(2*volumeBytes, site.nodes...)
				site.setFreeBytes(10*volumeBytes, site.findNode(shards[1].Machine))
				_, err := callSite(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: shards[0].Machine, Draining: true})
				require.ErrorContains(t, err, "volume "+id.String())
			})
		})
	}
}

func TestRepairsAfterTheLossOfAllNodesLeaveSpaceForUploads(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 2)
		for range 5 {
			id := site.nodes[0].writeVolume().ID
			for _, holder := range site.sites {
				holder.awaitVolume(id, "replicated")
			}
		}
		for _, node := range site.nodes {
			node.stop()
		}
		for _, node := range site.nodes {
			node.replaceDisk()
			node.editLocked(func() { node.foreignBytes = fakeCapacityBytes - 7*volumeBytes/2 })
			node.startProcess()
		}
		time.Sleep(time.Minute) // virtual
		status := site.getStatus()
		require.Empty(t, status.UploadProblem)
		require.Equal(t, 4, status.Jobs.NoSpaceCounts["repair"], "one volume fits beside the space of uploads")

		site.setFreeBytes(4*volumeBytes+volumeBytes/2, site.nodes...)
		waittest.WaitUntil(t, "the volumes take the space of uploads, since all fit", func() bool { return len(site.listUnderReplicated()) == 0 })
	})
}

func TestDegradedStripeIsCompactedAlthoughOnlyItsHoldersHaveSpace(t *testing.T) {
	for name, test := range map[string]struct {
		rangeLength, rangeStep cluster.Sequence
		drainsSpareNode        bool
	}{"even garbage": {3, 10, false}, "garbage only in the lost fragment": {25, 100, false}, "five machines": {3, 10, true}} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site := startSiteWithSmallVolumes(t, 7)
				id, holders, others := site.writeStripe()
				spareDrain := protocol.DrainNodeRequest{Name: others[0].node.Name, Draining: test.drainsSpareNode, Force: test.drainsSpareNode}
				mustCall(site, protocol.DrainNode, spareDrain)
				site.setFreeBytes(volumeBytes/4, holders...)
				site.setFreeBytes(0, others...)
				holders[0].stop()
				site.awaitJobsWithoutSpace("repair", 1)
				generation := site.getVolume(id).Shards[0].Info.Generation
				for start := cluster.Sequence(0); start < 100; start += test.rangeStep {
					site.deleteRange(id, start, start+test.rangeLength)
				}
				waittest.WaitUntil(t, "five new fragments have replaced the old ones", func() bool {
					fileCounts := map[uint32]int{}
					for _, file := range site.listFiles(id) {
						fileCounts[file.Info.Generation]++
					}
					require.GreaterOrEqual(t, max(fileCounts[generation], fileCounts[generation+1]), 5)
					return fileCounts[generation] == 0
				})
				site.awaitStatus("the sixth fragment waits for space", func(status protocol.SiteStatus) bool {
					return status.Volumes.Degraded == 1 && status.Jobs.NoSpaceCounts["repair"] == 1
				})

				spareDrain.Draining, spareDrain.Force = false, false
				mustCall(site, protocol.DrainNode, spareDrain)
				site.setFreeBytes(volumeBytes/5, others...) // less than an old fragment, and within the space of uploads
				waittest.WaitUntil(t, "the new stripe has its sixth fragment", func() bool { return len(site.listUnderReplicated()) == 0 })
				require.Len(t, site.listFiles(id), cluster.NarrowFragments)
			})
		})
	}
}

func TestDeletesLetADegradedStripeBeRepairedInAFullSiteOfSixMachines(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site := startSiteWithSmallVolumes(t, 7)
		id, holders, others := site.writeStripe()
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: fmt.Sprintf("a-%d", slices.Index(site.nodes, others[0])), Draining: true, Force: true})
		site.setFreeBytes(volumeBytes/2, holders...)
		holders[0].stop()
		site.awaitStatus("the repair waits for space", func(status protocol.SiteStatus) bool { return status.Jobs.NoSpaceCounts["repair"] > 0 })
		for start := cluster.Sequence(0); start < 100; start += 10 {
			site.deleteRange(id, start, start+8)
		}
		site.awaitVolume(id, "replicated")
	})
}
