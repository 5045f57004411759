package directory_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (c *testCluster) listHolders(volume cluster.Volume) (holders []*fakeNode) {
	for site, writeReplicas := range volume.WriteReplicas {
		for _, writeReplica := range writeReplicas {
			holders = append(holders, c.sites[site].findNode(writeReplica.Node))
		}
	}
	return holders
}

// Promise P1: one site and one more machine return with old disks while the last write replica is unreachable.
func TestRolledBackWriteReplicasDoNotShortenASealedVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].writeVolume()
		siteA.awaitVolume(volume.ID, "replicated")
		siteB.awaitVolume(volume.ID, "replicated")
		holders := siteA.listHolders(volume)
		for _, holder := range slices.Backward(holders) {
			holder.stop()
		}
		for index, holder := range holders[:3] {
			holder.editLocked(func() {
				holder.editFile(volume.WriteReplicas[index/2][index%2].Shard, func(file *metadata.ShardReport) { file.End = 40 })
			})
			holder.startProcess()
		}
		siteA.awaitStatus("repairs have failed for longer than seal_delay, or succeeded", func(status protocol.SiteStatus) bool {
			return status.Jobs.FailedCount >= 4 || siteA.getVolume(volume.ID).FinalLength != 100
		})
		holders[3].startProcess()
		for _, site := range []*testSite{siteA, siteB} {
			require.EqualValues(t, 100, site.awaitVolume(volume.ID, "replicated").FinalLength)
		}
	})
}

// restartWithoutLastHolder stops every process, and starts all but the last holder of the volume again.
func (c *testCluster) restartWithoutLastHolder(volume cluster.Volume) (absent *fakeNode) {
	holders := c.listHolders(volume)
	for _, site := range c.sites {
		site.stopDirectory()
	}
	for index, holder := range holders {
		if holder.stop(); index < 3 {
			holder.startProcess()
		}
	}
	for _, site := range c.sites {
		site.startMember(site.members[0])
	}
	return holders[3]
}

func (s *testSite) awaitConfirmedLength(id cluster.VolumeID) {
	waittest.WaitUntil(s.t, "the length is confirmed", func() bool { return s.getVolume(id).IsLengthConfirmed() })
}

// awaitReplicas waits until two running nodes of each site hold needleCount needles, and the audit counts them.
func (c *testCluster) awaitReplicas(id cluster.VolumeID, needleCount cluster.Sequence) {
	for _, site := range c.sites {
		waittest.WaitUntil(c.t, fmt.Sprintf("site %s has two replicas of %d needles", site.site, needleCount), func() bool {
			disks := map[cluster.DiskID]bool{}
			for _, file := range site.listFiles(id) {
				if file.End >= needleCount {
					disks[file.Disk] = true
				}
			}
			lacksShards := func(underReplication protocol.UnderReplicatedVolume) bool {
				return underReplication.ReadableCount < underReplication.NominalCount || underReplication.MissingCount > 0
			}
			return len(disks) >= 2 && site.getVolume(id).Sealed && !slices.ContainsFunc(site.listUnderReplicated(), lacksShards)
		})
	}
}

// Promise P1: the same for a volume that was still open, so that only the last write replica has needles 40 to 99.
func TestProvisionalLengthRisesWhenTheLongestWriteReplicaReturns(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume(40, 40, 40, 100)
		absent := siteA.restartWithoutLastHolder(volume)
		siteA.awaitReplicas(volume.ID, 40)
		absent.startProcess()
		for _, site := range []*testSite{siteA, siteB} {
			site.awaitConfirmedLength(volume.ID)
			require.EqualValues(t, 100, site.awaitVolume(volume.ID, "replicated").FinalLength)
		}
	})
}

func TestVolumeKeepsItsRedundancyUntilAnAbsentWriteReplicaIsAbandoned(t *testing.T) {
	t.Parallel()
	for name, abandonWriteReplica := range map[string]func(*fakeNode){
		"node is removed": func(n *fakeNode) {
			_, err := callSite(n.testSite, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: n.node.Name})
			require.ErrorContains(n.t, err, "last copy of the newest objects")
			mustCall(n.testSite, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: n.node.Name, Force: true})
		},
		"disk is replaced": func(n *fakeNode) { n.replaceDisk(); n.startProcess() },
		"file is missing":  func(n *fakeNode) { n.editLocked(func() { clear(n.disks[n.disk]) }); n.startProcess() },
		"directory is rebuilt and disk is replaced": func(n *fakeNode) {
			n.stopDirectory()
			n.bootstrapDirectory()
			n.replaceDisk()
			n.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
				volume := siteA.nodes[0].openVolume(40, 100, 40, 100)
				absent := siteA.restartWithoutLastHolder(volume)
				siteA.awaitReplicas(volume.ID, 100)
				require.False(t, siteA.getVolume(volume.ID).IsLengthConfirmed())
				require.True(t, mustCall(siteA, protocol.CheckRestart, protocol.CheckRestartRequest{Name: volume.WriteReplicas[0][1].Node}).Safe)

				// Only the repair shards still have needles 40 to 99.
				longest := siteA.listHolders(volume)[1]
				longest.stop()
				longest.editLocked(func() {
					longest.editFile(volume.WriteReplicas[0][1].Shard, func(file *metadata.ShardReport) { file.End = 40 })
				})
				longest.startProcess()
				abandonWriteReplica(absent)
				for _, site := range []*testSite{siteA, siteB} {
					site.awaitConfirmedLength(volume.ID)
					require.EqualValues(t, 100, site.awaitVolume(volume.ID, "replicated").FinalLength)
				}
			})
		})
	}
}

func TestOnlyCompleteHolderOfAProvisionalVolumeIsUnsafeToRestart(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume(40, 100, 40, 100)
		jobStarted, resumeJob := make(chan struct{}), make(chan struct{})
		notifyJobStarted := sync.OnceFunc(func() { close(jobStarted) })
		for _, node := range siteA.nodes {
			node.editLocked(func() {
				node.interceptJob = func(ctx context.Context) error {
					notifyJobStarted()
					select {
					case <-resumeJob:
					case <-ctx.Done():
					}
					return ctx.Err()
				}
			})
		}
		siteA.restartWithoutLastHolder(volume)
		isSafe := func(index int) bool {
			return mustCall(siteA, protocol.CheckRestart, protocol.CheckRestartRequest{Name: volume.WriteReplicas[0][index].Node}).Safe
		}
		<-jobStarted
		waittest.WaitUntil(t, "the holder of 40 needles is safe to restart", func() bool { return isSafe(0) })
		require.False(t, isSafe(1), "no other node of the site has needles 40 to 99")
		close(resumeJob)
		waittest.WaitUntil(t, "the holder of 100 needles is safe to restart", func() bool { return isSafe(1) })
	})
}

func TestVolumeWithASilentWriteReplicaFailsTheAuditUntilItsLossIsAccepted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume()
		siteA.restartWithoutLastHolder(volume)
		siteA.awaitVolume(volume.ID, "empty")
		siteB.awaitVolume(volume.ID, "empty")
		require.True(t, siteA.listUnderReplicated()[0].IsUnconfirmed)
		volumes := mustCall(siteB, protocol.ListVolumes, protocol.ListVolumesRequest{}).Volumes // a retried allocation leaves a second one
		require.NotEmpty(t, volumes)
		require.Len(t, volumes, siteB.runOperation(protocol.OperationAcceptLoss).DoneCount)
		waittest.WaitUntil(t, "the audit of the other site passes", func() bool { return len(siteA.listUnderReplicated()) == 0 })
	})
}

func TestProvisionalVolumeIsRepairedAfterItsLastWriteReplicaIsLost(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume(6, 6, 6, 6)
		holders := siteA.listHolders(volume)
		siteA.stopDirectory()
		siteB.stopDirectory()
		for index, holder := range holders {
			if holder.stop(); index < 3 {
				holder.replaceDisk()
			}
			holder.startProcess()
		}
		awaitTwoReplicas := func(site *testSite) {
			waittest.WaitUntil(t, "the volume has two replicas in site "+site.site.String(), func() bool {
				files, shards := site.listFiles(volume.ID), site.getVolume(volume.ID).Shards
				return len(files) == 2 && len(slices.DeleteFunc(shards, func(stored protocol.ShardStatus) bool { return files[stored.Info.Shard].End != 6 })) == 2
			})
		}
		siteB.startMember(siteB.members[0])
		mustCall(siteB, protocol.ConfirmDisks, protocol.Empty{})
		awaitTwoReplicas(siteB)

		// No write replica answers the new leaders.
		siteB.stopDirectory()
		holders[3].stop()
		holders[3].replaceDisk()
		holders[3].startProcess()
		for _, site := range []*testSite{siteA, siteB} {
			site.startMember(site.members[0])
		}
		for _, site := range []*testSite{siteA, siteB} {
			awaitTwoReplicas(site)
			require.False(t, site.getVolume(volume.ID).IsExact)
		}
	})
}

// A rebuild that lacks the bytes of a deleted needle cannot report errcode.Corrupt while a holder is silent.
func TestStripeWhoseRebuildKeepsFailingIsRewritten(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 7)
		id := site.nodes[0].writeVolume().ID
		site.awaitVolume(id, "replicated")
		site.runOperation(protocol.OperationConvert)
		striped := site.awaitVolume(id, "striped")
		for _, node := range site.nodes {
			node.editLocked(func() { node.failsRebuilds = true })
		}
		site.findNode(striped.Shards[0].Node).stop()
		site.awaitVolume(id, "replicated")
	})
}

func TestVolumeAllocatedJustBeforeAPowerLossIsSealedEmpty(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		volume := siteA.nodes[0].openVolume(0) // only the first write replica has been created
		holders := siteA.listHolders(volume)
		for _, holder := range holders {
			holder.stop()
		}
		for _, holder := range holders {
			holder.startProcess()
		}
		siteA.awaitVolume(volume.ID, "empty")
		siteB.awaitVolume(volume.ID, "empty")
	})
}

func TestRetiredShardIsAdoptedAgainIfItIsTheLastOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 4)
		returning := siteA.nodes[0]
		id := returning.writeVolume().ID
		siteA.awaitVolume(id, "replicated")
		returning.stop()
		for _, site := range []*testSite{siteB, siteA} {
			shards := site.awaitVolume(id, "replicated").Shards
			site.stopDirectory()
			for _, stored := range shards {
				site.findNode(stored.Node).stop()
			}
		}
		returning.startProcess()
		siteA.startMember(siteA.members[0])
		mustCall(siteA, protocol.ConfirmDisks, protocol.Empty{})
		require.True(t, slices.ContainsFunc(siteA.awaitVolume(id, "replicated").Shards, func(stored protocol.ShardStatus) bool { return stored.Info.WriteReplica }))
	})
}
