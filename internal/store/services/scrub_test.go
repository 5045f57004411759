package services

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (c *testCluster) requireScrub(n *testNode, repairedCount, damagedCount int) {
	c.t.Helper()
	result, err := rpc.Call(c.t.Context(), c.caller, n.endpoint, protocol.ScrubDisks, protocol.Empty{})
	require.NoError(c.t, err)
	require.Equal(c.t, [2]int{repairedCount, damagedCount}, [2]int{result.RepairedNeedles, result.DamagedShards}, "repaired needles and damaged copies")
}

// Failure kind 13.
func TestScrubRepairsAReplicaDurablyFromTheNearestShard(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	corrupt, peer := c.addReplica(siteA), c.addReplica(siteA)
	c.addReplica(siteB)
	c.requireScrub(corrupt, 0, 0)
	corrupt.corruptNeedle(3)
	corrupt.corruptNeedle(29)
	peer.corruptNeedle(29)
	c.requireScrub(corrupt, 2, 0)
	require.Equal(t, len(c.records[29]), corrupt.countSourceBytes(source.OtherSite))
	c.requireNeedles(c.startNode(siteA, corrupt.memory.CloneAfterPowerLoss(0, 0)).getShard())
}

func TestScrubRepairsEveryFragmentAndItsMetadata(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 50_000)
	holders := c.addStripe(siteA)
	c.deleteNeedles(0)
	for _, holder := range holders {
		expected := holder.readArea()
		holder.flipAreaByte(100) // in fragment 0, a deleted needle that parity still covers
		holder.flipAreaByte(int64(len(expected)) - 1)
		holder.flipFileByte(holder.getPath(volume.DataSuffix), 20)
		holder.flipFileByte(holder.getPath(volume.IndexSuffix), 30)
		c.requireScrub(holder, 2, 0)
		require.True(t, bytes.Equal(expected, holder.readArea()))
		report, err := holder.getShard().Verify(t.Context(), nil)
		require.NoError(t, err)
		require.NoError(t, report.MetadataErr)
	}
}

func TestReportedNeedleIsVerifiedBeforeItIsRepaired(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	corrupt := c.addReplica(siteA)
	c.addReplica(siteA)
	corrupt.corruptNeedle(7)
	for _, sequence := range []int{6, 1000, 7} {
		_, err := rpc.Call(t.Context(), c.gateway, corrupt.endpoint, protocol.ReportBadNeedle, getKey(sequence))
		require.NoError(t, err)
	}
	waittest.WaitUntil(t, "the copy is repaired", func() bool { return bytes.Equal(slices.Concat(c.records...), corrupt.readRecords()) })
	require.Equal(t, len(c.records[7]), corrupt.countSourceBytes(source.SameSite))
}

// loseHeaders zeroes a run of needles and removes the index, so that recovery cannot tell where each of them began.
func (c *testCluster) loseHeaders(n *testNode, first, end int) *testNode {
	dataPath, indexPath := n.getPath(volume.DataSuffix), n.getPath(volume.IndexSuffix)
	c.destroyNode(n)
	file, err := n.memory.Open(dataPath, vfs.ReadWrite)
	require.NoError(c.t, err)
	offset := superblockBytes + len(slices.Concat(c.records[:first]...))
	require.NoError(c.t, file.WriteAt(int64(offset), make([]byte, len(slices.Concat(c.records[first:end]...)))))
	require.NoError(c.t, file.Close())
	require.NoError(c.t, n.memory.Remove(indexPath))
	return c.restartNode(n)
}

// Failure kind 12.
func TestGapFoundByRecoveryIsRefilledFromAPeer(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	c.addReplica(siteB)
	recovered := c.loseHeaders(c.addReplica(siteA), 10, 14)
	waittest.WaitUntil(t, "the bad needles are repaired", func() bool { return recovered.getShard().GetState().BadCount == 0 })
	c.requireNeedles(recovered.getShard())
	require.False(t, recovered.getShard().IsDamaged())
}

func TestJobIgnoresTheGuessedLengthsOfAGap(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	recovered := c.loseHeaders(c.addReplica(siteA), 10, 14)
	waittest.WaitUntil(t, "the copy is marked damaged", recovered.getShard().IsDamaged)
	c.addReplica(siteB)
	job := c.newJob(metadata.BuildReplicas, recovered)
	require.NoError(t, c.runJob(job))
	c.requireNeedles(recovered.store.FindShardByID(testVolume, job.Targets[0].Shard))
}

func TestShardIsDamagedOnlyIfANeededNeedleCannotBeRepaired(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	first, second := c.addReplica(siteA), c.addReplica(siteA)
	c.deleteNeedles(4)
	first.corruptNeedle(4)
	second.corruptNeedle(4)
	c.requireScrub(first, 0, 0)

	first.corruptNeedle(5)
	second.corruptNeedle(5)
	first.corruptNeedle(6)
	c.requireScrub(first, 1, 1)
}

func TestFailedPatchMarksTheShardDamaged(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	corrupt := c.addReplica(siteA)
	c.addReplica(siteA)
	corrupt.corruptNeedle(4)
	corrupt.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	c.requireScrub(corrupt, 0, 1)
}

func TestRepairRetriesUntilItsTimeout(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	c.config.RepairTimeout = units.Duration(10 * time.Second)
	corrupt, peer := c.addReplica(siteA), c.addReplica(siteA)
	var readCount atomic.Int32
	peer.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && readCount.Add(1) <= 6 {
			return syscall.ENOMEM
		}
		return nil
	})
	corrupt.corruptNeedle(4)
	c.requireScrub(corrupt, 1, 0)

	c.config.RepairTimeout = units.Duration(50 * time.Millisecond)
	corrupt = c.restartNode(corrupt)
	peer.stop()
	corrupt.corruptNeedle(4)
	c.requireScrub(corrupt, 0, 1)
}

func TestContinuousScrubRepairsColdDataAndKeepsItsTimes(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 20_000)
	c.addReplica(siteA)
	c.config.ScrubPeriod = units.Duration(100 * time.Millisecond)
	corrupt := c.addReplica(siteA)
	corrupt.corruptNeedle(4)
	waittest.WaitUntil(t, "two scrub passes have ended", func() bool { return corrupt.readCounter("haystore_scrub_passes_total", "") >= 2 })
	waittest.WaitUntil(t, "the copy is repaired", func() bool { return bytes.Equal(slices.Concat(c.records...), corrupt.readRecords()) })

	times, err := vfs.ReadFile(corrupt.memory, diskPath+"/"+store.ScrubFileName)
	require.NoError(t, err)
	require.Contains(t, string(times), string(binary.LittleEndian.AppendUint64(nil, uint64(corrupt.getShard().GetInfo().Shard))))
}

func TestRewriteRecordsItsTimeForScrubbing(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(5, 1000)
	c.addReplica(siteA)
	target, startedAt := c.addNodes(siteA, 1)[0], time.Now()
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	require.WithinRange(t, target.getShard().BuiltAt, startedAt, time.Now())
}
