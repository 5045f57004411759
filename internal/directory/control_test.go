package directory_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (s *testSite) interceptJobs(intercept func(context.Context) error) {
	for _, node := range s.nodes {
		node.editLocked(func() { node.interceptJob = intercept })
	}
}

// Failure kind 10.
func TestVolumeOfARestartedWriterIsSealedAndShortShardsAreRepaired(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		writer := siteA.nodes[0]
		written, neverCreated := writer.openVolume(7, 9, 8, 10).ID, writer.openVolume().ID
		writer.stop()
		writer.startProcess()
		for _, site := range []*testSite{siteA, siteB} {
			require.EqualValues(t, 9, site.awaitVolume(written, "replicated").FinalLength, "the second least authoritative count")
			site.awaitVolume(neverCreated, "empty")
		}
	})
}

func TestLoneSiteSealsProvisionallyAndRepairs(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume(6, 6, 6, 5)
		siteA.isCut.Store(true)
		siteB.awaitStatus("the link is down", func(status protocol.SiteStatus) bool { return !status.Link.Up })
		restarted, wiped := siteB.findNode(volume.WriteReplicas[1][0].Node), siteB.findNode(volume.WriteReplicas[1][1].Node)
		restarted.stop()
		wiped.stop()
		wiped.replaceDisk()
		restarted.startProcess()
		wiped.startProcess()
		require.False(t, siteB.awaitVolume(volume.ID, "replicated").IsLengthConfirmed())

		siteA.nodes[0].stop()
		siteA.nodes[0].startProcess()
		require.EqualValues(t, 6, siteA.awaitVolume(volume.ID, "replicated").FinalLength)
		siteA.isCut.Store(false)
		siteB.awaitVolume(volume.ID, "replicated")
	})
}

func TestFinalLengthThatNoShardReachesIsLowered(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume(5, 5, 5, 5)
		mustCall(siteA, protocol.SealVolume, protocol.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess, NeedleCount: new(cluster.Sequence(6))})
		require.EqualValues(t, 5, siteA.awaitVolume(volume.ID, "replicated").FinalLength)
		siteB.awaitVolume(volume.ID, "replicated")
	})
}

func TestSealNeedsTheWritersIdentityAndACount(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		volume := site.nodes[0].openVolume(5, 5, 5, 5)
		_, err := callSite(site, protocol.SealVolume, protocol.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
		_, err = callSite(site, protocol.SealVolume, protocol.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess + 1, NeedleCount: new(cluster.Sequence)})
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
		require.False(t, site.getVolume(volume.ID).Sealed)
	})
}

// Failure kinds 1 and 18.
func TestDeadNodeIsRepairedAndCleanedWhenItReturns(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 4)
		dead := site.nodes[0]
		var ids []cluster.VolumeID
		for range 10 {
			ids = append(ids, dead.writeVolume().ID)
		}
		for _, id := range ids {
			site.awaitVolume(id, "replicated")
		}
		var backup map[cluster.ShardID]metadata.ShardReport
		dead.stop()
		dead.editLocked(func() { backup = maps.Clone(site.disks[dead.disk]) })
		for _, id := range ids {
			site.awaitVolume(id, "replicated")
		}
		require.Equal(t, cluster.Down, site.getStatus().Nodes[0].Health)
		for range 2 { // the second time, the disk is rolled back after its orders were acknowledged
			dead.editLocked(func() { site.disks[dead.disk] = maps.Clone(backup) })
			dead.startProcess()
			waittest.WaitUntil(t, "the retired copies are removed", func() bool { return dead.newHeartbeat().Disks[0].FreeBytes == fakeCapacityBytes })
			time.Sleep(3 * fakeHeartbeatInterval)
			dead.stop()
		}
	})
}

// Failure kind 18.
func TestBriefAbsenceIsAuditedButNotRepaired(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.RepairGrace = units.Duration(time.Hour)
		site, _ := startCluster(t, config, 1, 4)
		absent := site.nodes[0]
		first, second := absent.writeVolume(), absent.writeVolume()
		var before protocol.VolumeStatus
		waittest.WaitUntil(t, "the stores have reported the shards' sizes", func() bool {
			before = site.awaitVolume(first.ID, "replicated")
			return !slices.ContainsFunc(before.Shards, func(shard protocol.ShardStatus) bool { return shard.SizeBytes == 0 })
		})
		site.awaitVolume(second.ID, "replicated")
		partner := protocol.CheckRestartRequest{Name: first.WriteReplicas[0][1].Node}
		require.True(t, mustCall(site, protocol.CheckRestart, partner).Safe)

		absent.stop()
		site.awaitStatus("both volumes are at risk", func(status protocol.SiteStatus) bool { return status.Volumes.AtRisk == 2 })
		page := mustCall(site, protocol.AuditVolumes, protocol.PageRequest{Limit: 1})
		require.Contains(t, page.Volumes[0].Reason, "on node a-0 is unreachable")
		require.Equal(t, protocol.PageEnd{Next: second.ID, More: true}, page.PageEnd)
		require.False(t, mustCall(site, protocol.CheckRestart, partner).Safe)
		// The audit asks the store, so it knows of the absence before the detector does.
		site.awaitStatus("the node is suspect", func(status protocol.SiteStatus) bool { return status.Nodes[0].Health != cluster.Healthy })
		for _, writeReplica := range site.nodes[1].openVolume().WriteReplicas[0] {
			require.NotEqual(t, "a-0", writeReplica.Node)
		}
		families, err := site.findLeader().registry.Gather()
		require.NoError(t, err)
		require.NotEmpty(t, families)

		absent.startProcess()
		site.awaitStatus("no volume is at risk", func(status protocol.SiteStatus) bool { return status.Volumes.AtRisk == 0 })
		require.Equal(t, before.Shards, site.awaitVolume(first.ID, "replicated").Shards)
	})
}

// Failure kinds 6 and 9.
func TestFailedAndOrphanedJobsKeepTheSourcesAndLeaveNoPartialFiles(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 3, 7)
		id := site.nodes[0].writeVolume().ID
		before := site.awaitVolume(id, "replicated")
		site.interceptJobs(func(context.Context) error { return errors.New("fragment 5 failed verification") })
		operation := site.runOperation(protocol.OperationConvert)
		require.Equal(t, 1, operation.FailedCount)
		require.Contains(t, operation.Problems[0], "fragment 5")
		require.Equal(t, before.Shards, site.awaitVolume(id, "replicated").Shards)

		var isRunning atomic.Bool
		site.interceptJobs(func(ctx context.Context) error {
			isRunning.Store(true)
			<-ctx.Done()
			return nil
		})
		request := protocol.StartOperationRequest{ID: 1, Kind: protocol.OperationConvert, Volume: &id}
		waittest.WaitUntil(t, "the job runs", func() bool {
			mustCall(site, protocol.StartOperation, request) // an election discards the operation
			return isRunning.Load()
		})
		site.findLeader().stop()
		require.Equal(t, before.Shards, site.awaitVolume(id, "replicated").Shards)
		_, err := callSite(site, protocol.GetOperation, request.ID)
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
	})
}

func TestRepairPreemptsAStalledRewrite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		volume := site.nodes[0].writeVolume()
		site.awaitVolume(volume.ID, "replicated")
		var jobCount atomic.Int32
		site.interceptJobs(func(ctx context.Context) error {
			if jobCount.Add(1) == 1 {
				<-ctx.Done()
			}
			return nil
		})
		site.deleteRange(volume.ID, 0, 50)
		waittest.WaitUntil(t, "the compaction runs", func() bool { return jobCount.Load() == 1 })
		site.nodes[0].editLocked(func() {
			site.nodes[0].editFile(volume.WriteReplicas[0][0].Shard, func(file *metadata.ShardReport) { file.Damaged = true })
		})
		site.awaitVolume(volume.ID, "replicated")
	})
}

func TestOperationsTakeVolumesThroughTheirStages(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 7)
		id := siteA.nodes[0].openVolume(100, 100, 100, 100).ID
		require.Equal(t, 1, siteA.runOperation(protocol.OperationConvert).SkippedCount)
		require.Equal(t, 1, siteB.runOperation(protocol.OperationSeal).DoneCount)
		siteA.runOperation(protocol.OperationSeal)
		require.Equal(t, 1, siteA.runOperation(protocol.OperationConvert).DoneCount)
		require.Len(t, siteA.listFiles(id), cluster.NarrowFragments, "an operation finishes only after the replicas are removed")

		siteB.deleteRange(id, 0, 1)
		require.Equal(t, 1, siteA.runOperation(protocol.OperationCompact).DoneCount)
		fragments := siteA.awaitVolume(id, "striped").Shards
		require.EqualValues(t, 1, fragments[0].DroppedCount)
		require.EqualValues(t, 7, siteA.runOperation(protocol.OperationScrub).Scrub.VerifiedBytes)

		for _, lostCount := range []int{2, 3} {
			fragments = siteA.awaitVolume(id, "striped").Shards
			siteA.stopDirectory() // the losses are simultaneous
			for _, fragment := range fragments[:lostCount] {
				holder := siteA.findNode(fragment.Node)
				holder.stop()
				holder.replaceDisk()
				holder.startProcess()
			}
			siteA.startMember(siteA.members[0])
		}
		siteA.awaitVolume(id, "replicated")
		siteB.deleteRange(id, 0, 100)
		siteA.awaitVolume(id, "empty")
		siteB.awaitVolume(id, "empty")
	})
}

func TestConversionCountsAMachineThatHasJustRegistered(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 6)
		site.awaitVolume(site.nodes[0].writeVolume().ID, "replicated")
		require.Equal(t, 1, site.runOperation(protocol.OperationConvert).SkippedCount)
		site.addNode()
		site.awaitStatus("the seventh node is registered", func(status protocol.SiteStatus) bool { return len(status.Nodes) == 7 })
		operation := site.runOperation(protocol.OperationConvert)
		require.Equal(t, 1, operation.DoneCount, operation.Problems)
	})
}

func TestThresholdsDriveConversionAndErasure(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.ConvertAfter, config.EraseDeadline = units.Duration(2*time.Second), units.Duration(2*time.Second)
		site, _ := startCluster(t, config, 1, 7)
		writer := site.nodes[0]
		site.awaitNewestVersion()
		// A retried allocation skips an ID, so several are hot.
		previous := writer.openVolume().ID
		lastHot := previous + 4
		writer.editLocked(func() {
			for id := previous + 1; id <= lastHot; id++ {
				writer.hotVolumes = append(writer.hotVolumes, protocol.VolumeReadRate{Volume: id, ReadsPerSecond: 1000})
			}
		})
		hot := writer.writeVolume().ID
		require.LessOrEqual(t, hot, lastHot)
		for previous < lastHot {
			previous = writer.openVolume().ID
		}
		cold := writer.writeVolume().ID
		site.awaitVolume(cold, "striped")
		site.deleteRange(cold, 0, 1)
		waittest.WaitUntil(t, "the deleted needle is erased", func() bool { return site.getVolume(cold).Shards[0].Purged.Count == 1 })
		require.Equal(t, "replicated", site.getVolume(hot).Stage)
	})
}

func TestDrainedNodeCanBeRemoved(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		ids := []cluster.VolumeID{site.nodes[0].writeVolume().ID, site.nodes[0].openVolume(3, 3, 3, 3).ID}
		_, err := callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "a-0"})
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
		_, err = callSite(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "unknown"})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: "a-0", Draining: true})
		for _, id := range ids {
			site.awaitVolume(id, "replicated")
		}
		site.awaitStatus("the node is empty", func(status protocol.SiteStatus) bool { return status.Nodes[0].ShardCount == 0 })
		waittest.WaitUntil(t, "the node is removed", func() bool { // a delayed report can record a removed shard again for a moment
			if _, err = callSite(site, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "a-0"}); err != nil {
				require.ErrorContains(t, err, "drain it first")
			}
			return err == nil
		})
		require.Len(t, site.getStatus().Nodes, 2)
		_, err = callSite(site, protocol.Heartbeat, site.nodes[0].newHeartbeat())
		require.ErrorContains(t, err, "was removed")
	})
}

// Failure kind 25.
func TestNewNodeIsFilledByRebalancing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		const volumeCount = 36
		for index := range volumeCount {
			site.nodes[index%3].writeVolume()
		}
		site.addNode()
		site.awaitStatus("every disk is near the mean", func(status protocol.SiteStatus) bool {
			const meanCount = volumeCount * cluster.ReplicasPerSite / 4
			for _, node := range status.Nodes {
				if node.ShardCount < meanCount-2 || node.ShardCount > meanCount+2 {
					return false
				}
			}
			return len(status.Nodes) == 4
		})
	})
}

func TestIdleDisksTakeMoreConversionsAtOnce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.JobsPerNode = 1
		site, _ := startCluster(t, config, 1, 7)
		for _, node := range site.nodes {
			site.awaitVolume(node.writeVolume().ID, "replicated")
		}
		var jobCount atomic.Int32
		site.interceptJobs(func(ctx context.Context) error {
			jobCount.Add(1)
			<-ctx.Done()
			return nil
		})
		mustCall(site, protocol.StartOperation, protocol.StartOperationRequest{ID: 1, Kind: protocol.OperationConvert})
		waittest.WaitUntil(t, "two conversions run on seven idle nodes", func() bool { return jobCount.Load() >= 2 })
	})
}
