package services

import (
	"errors"
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (c *testCluster) newOmittingJob(kind metadata.JobKind, targets ...*testNode) protocol.Job {
	job := c.newJob(kind, targets...)
	job.MayOmit = true
	return job
}

func (c *testCluster) canFindOmitted(holder *testNode) bool {
	request := protocol.FindNeedleRequest{Volume: testVolume, Salt: testSalt, Needles: holder.getShard().GetReport().Omitted}
	for _, other := range c.listHolders() {
		request.Holders = append(request.Holders, other.endpoint)
	}
	response, err := rpc.Call(c.t.Context(), c.caller, holder.endpoint, protocol.FindNeedle, request)
	require.NoError(c.t, err)
	return response.IsFound
}

func TestJobCopiesWhatExistsAndALaterOneFillsInTheRest(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	damaged, absent := c.addReplica(cluster.SiteA), c.addReplica(cluster.SiteB)
	damaged.corruptNeedle(1)
	absent.stop()
	targets := c.addNodes(cluster.SiteA, 2)
	require.Error(t, c.runJob(c.newJob(metadata.BuildReplicas, targets[0])))
	require.NoError(t, c.runJob(c.newOmittingJob(metadata.BuildReplicas, targets[0])))
	partial := c.restartNode(targets[0])
	c.requireNeedles(partial.getShard(), 1)
	require.Equal(t, []uint32{1}, partial.getShard().GetReport().Omitted.ToBitmap().ToArray())
	require.False(t, c.canFindOmitted(partial))

	c.restartNode(absent)
	require.True(t, c.canFindOmitted(partial))
	require.NoError(t, c.runJob(c.newOmittingJob(metadata.BuildReplicas, targets[1])))
	c.requireNeedles(targets[1].getShard())
	require.Zero(t, targets[1].getShard().GetReport().Omitted)
}

func TestJobBuildsNoEmptyShardWhileEverySourceIsSilent(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	c.addReplica(cluster.SiteA).stop()
	err := c.runJob(c.newOmittingJob(metadata.BuildReplicas, c.addNodes(cluster.SiteA, 1)...))
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
}

func TestRebuiltFragmentStillReportsItsMissingNeedles(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	replica, holders := c.addReplica(cluster.SiteA), c.addNodes(cluster.SiteA, cluster.NarrowFragments)
	replica.corruptNeedle(0)
	require.NoError(t, c.runJob(c.newOmittingJob(metadata.BuildStripe, holders...)))
	c.destroyNode(replica)
	c.destroyNode(holders[0])
	target := c.addNodes(cluster.SiteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, target)))
	require.Equal(t, []uint32{0}, target.getShard().GetReport().Omitted.ToBitmap().ToArray())
}

func TestVerificationMarksAShardWithALostNeedleDamaged(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	holder := c.addReplica(cluster.SiteA)
	holder.corruptNeedle(1)
	shard := metadata.ShardAddress{Disk: holder.getDisk().ID, Volume: testVolume, Shard: holder.getShard().GetInfo().Shard}
	_, err := rpc.Call(t.Context(), c.caller, holder.endpoint, protocol.VerifyShard, shard)
	require.NoError(t, err)
	require.True(t, holder.getShard().IsDamaged())
}

// Parity that counts as intact bars the acceptance of the needle's loss in the other site.
func TestFailedDecodeMarksCorruptParityAsDamaged(t *testing.T) {
	for name, isFoundByJob := range map[string]bool{"job": true, "search": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(12, 5000)
			holders, target := c.addStripe(cluster.SiteA), c.addNodes(cluster.SiteA, 1)[0]
			holders[0].corruptNeedle(0)
			parityHolders := holders[cluster.NarrowWidth:]
			for _, holder := range parityHolders {
				holder.flipAreaByte(48)
				if !isFoundByJob {
					holder.stop()
				}
			}
			require.NoError(t, c.runJob(c.newOmittingJob(metadata.BuildReplicas, target)))
			c.requireNeedles(target.getShard(), 0)
			if !isFoundByJob {
				for index, holder := range parityHolders {
					parityHolders[index] = c.restartNode(holder)
				}
				require.False(t, c.canFindOmitted(target))
			}
			for _, holder := range parityHolders {
				waittest.WaitUntil(t, "the parity fragment is damaged", holder.getShard().IsDamaged)
			}
			for _, holder := range holders[1:cluster.NarrowWidth] {
				require.False(t, holder.getShard().IsDamaged())
			}
		})
	}
}

// The directory ends a job whose progress stands still, and the first pass over a full volume takes long.
func TestFirstPassOfAnOmittingJobCountsAsProgress(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	c.addReplica(cluster.SiteA)
	target := c.addNodes(cluster.SiteA, 1)[0]
	hung, resume := target.hangDisk(vfs.OpOpen)
	ended, job := make(chan error), c.newOmittingJob(metadata.BuildReplicas, target)
	go func() { ended <- c.runJob(job) }()
	<-hung
	var heartbeat protocol.HeartbeatRequest
	target.services.Jobs.FillHeartbeat(&heartbeat)
	resume()
	require.NoError(t, <-ended)
	require.EqualValues(t, c.sumRecordBytes(), heartbeat.Jobs[0].DoneBytes)
}

func TestJobKeepsTheTrashOfItsOwnSiteAndMissesNone(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(12, 5000)
	c.addWriteReplica(cluster.SiteA, 11)
	c.addReplica(cluster.SiteB)
	for _, mayOmit := range []bool{false, true} {
		target := c.addNodes(cluster.SiteA, 1)[0]
		job := c.newJob(metadata.BuildReplicas, target)
		job.MayOmit, job.Trash = mayOmit, metadata.NewNeedleSet(roaring.BitmapOf(3, 11))
		require.NoError(t, c.runJob(job))
		c.requireNeedles(target.getShard(), 11)
		require.Zero(t, target.getShard().GetInfo().MissingCount)
	}
}

func TestJobCopiesTheNeedleThatEmbeddedRecordsHide(t *testing.T) {
	// One embedded record makes the salt ambiguous, and two confirm their own salt.
	for embeddedCount := 1; embeddedCount <= 2; embeddedCount++ {
		t.Run(fmt.Sprint(embeddedCount), func(t *testing.T) {
			c := newTestCluster(t)
			content := make([]byte, needle.Alignment-needle.HeaderSize)
			for index := range embeddedCount {
				content = append(content, needletest.BuildRecord(getKey(index+1), testSalt+1, []byte("embedded"))...)
			}
			c.records = append(c.records, needletest.BuildRecord(getKey(0), testSalt, content))
			c.addRecord(100)
			holder := c.addReplica(siteA)
			dataPath, indexPath := holder.getPath(volume.DataSuffix), holder.getPath(volume.IndexSuffix)
			c.destroyNode(holder)
			file, err := holder.memory.Open(dataPath, vfs.ReadWrite)
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.WriteAt(0, make([]byte, superblockBytes+needle.HeaderSize)), file.Close(), holder.memory.Remove(indexPath)))
			holder = c.startNode(siteA, holder.memory)
			waittest.WaitUntil(t, "the shard is mounted", func() bool { return len(holder.store.ListShards(testVolume)) == 1 })

			c.deleteNeedles(0)
			target := c.addNodes(siteA, 1)[0]
			require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
			c.requireNeedles(target.getShard(), 0)
		})
	}
}
