package services

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// generateRecords adds needles with up to maxContent bytes to the volume. Every sixteenth is empty.
func (c *testCluster) generateRecords(count, maxContent int) {
	random := rand.New(rand.NewPCG(uint64(count), uint64(maxContent)))
	for range count {
		if len(c.records)%16 == 15 {
			c.addRecord(0)
		} else {
			c.addRecord(1 + random.IntN(maxContent))
		}
	}
}

func (c *testCluster) addRecord(contentLength int) {
	sequence := len(c.records)
	c.records = append(c.records, needletest.BuildRecord(getKey(sequence), testSalt, needletest.GenerateContent(uint64(sequence), contentLength)))
}

// addWriteReplica starts a node with a write replica that has the first count needles.
func (c *testCluster) addWriteReplica(site cluster.Site, count int) *testNode {
	n := c.addNodes(site, 1)[0]
	writeReplica := cluster.WriteReplica{Shard: cluster.NewRandomID[cluster.ShardID](), Disk: n.getDisk().ID, Process: n.store.GetNode().Process}
	var acknowledgedCount atomic.Int64
	sink, err := n.store.OpenAppend(c.t.Context(), protocol.OpenAppendRequest{Volume: testVolume, Salt: testSalt, WriteReplica: writeReplica}, func(end cluster.Sequence, _ error) { acknowledgedCount.Store(int64(end)) })
	require.NoError(c.t, err)
	for _, record := range c.records[:count] {
		sink.Append(buffer.Ref{Bytes: record})
	}
	waittest.WaitUntil(c.t, "the records are acknowledged", func() bool { return int(acknowledgedCount.Load()) == count })
	sink.Close()
	waittest.WaitUntil(c.t, "the original is closed", func() bool {
		return !n.getShard().GetState().IsOpen && len(n.listFiles()) == 2 && !slices.ContainsFunc(n.listFiles(), isPartial)
	})
	return n
}

func (c *testCluster) addReplica(site cluster.Site) *testNode {
	return c.addWriteReplica(site, len(c.records))
}

// addStripe converts the volume, and returns the only holders that remain in the site, in order of fragment.
func (c *testCluster) addStripe(site cluster.Site) []*testNode {
	replica, holders := c.addReplica(site), c.addNodes(site, max(c.width, cluster.NarrowWidth)+cluster.ParityFragments)
	require.NoError(c.t, c.runJob(c.newJob(metadata.BuildStripe, holders...)))
	c.destroyNode(replica)
	return holders
}

// newJob lists every shard as a source. Target i is fragment i.
func (c *testCluster) newJob(kind metadata.JobKind, targets ...*testNode) protocol.Job {
	job := protocol.Job{
		ID: cluster.NewRandomID[cluster.JobID](), Kind: kind, Priority: metadata.PriorityRewrite,
		Volume: testVolume, Salt: testSalt, NeedleCount: cluster.Sequence(len(c.records)), Width: c.width,
	}
	for _, holder := range c.listHolders() {
		for _, shard := range holder.store.ListShards(testVolume) {
			job.Sources = append(job.Sources, protocol.JobSource{Endpoint: holder.endpoint, Report: shard.GetReport()})
			job.Generation = max(job.Generation, shard.GetInfo().Generation+1)
		}
	}
	for fragment, target := range targets {
		if target != nil {
			job.Targets = append(job.Targets, metadata.JobTarget{
				Endpoint: target.endpoint, Process: target.store.GetNode().Process, Disk: target.getDisk().ID,
				Shard: cluster.NewRandomID[cluster.ShardID](), Fragment: uint8(fragment),
			})
		}
	}
	for _, existing := range slices.Backward(job.Sources) {
		if existing.Endpoint.Site == job.Targets[0].Endpoint.Site && existing.Report.Info.Form != cluster.Replica {
			job.Stripe = existing.Report.Info.Stripe.ID
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	job.Tombstones, err = c.tombstones.ToBytes()
	require.NoError(c.t, err)
	return job
}

func (c *testCluster) runJob(job protocol.Job) error {
	coordinator := job.Targets[0].Endpoint
	caller := c.caller
	if coordinator.Site != cluster.SiteA {
		caller = c.rpc.NewClient(coordinator.Site, caller.GetIdentity().Role)
	}
	result, err := rpc.Call(c.t.Context(), caller, coordinator, protocol.RunJob, job)
	for position, report := range result.Shards {
		if report.Info.Shard != job.Targets[position].Shard || report.Disk != job.Targets[position].Disk {
			c.t.Errorf("result %d is %+v, expected target %+v", position, report, job.Targets[position])
		}
	}
	return err
}

// requireNeedles checks that held has exactly the needles of its range, apart from the dropped ones.
func (c *testCluster) requireNeedles(shard *store.Shard, dropped ...int) {
	c.t.Helper()
	state := shard.GetState()
	if shard.GetInfo().Form == cluster.Replica {
		require.Len(c.t, c.records, int(state.End))
	}
	for sequence := state.First; sequence < state.End && shard.GetInfo().Form != cluster.ParityFragment; sequence++ {
		data, err := shard.ReadNeedle(sequence, 0, len(c.records[sequence]))
		if slices.Contains(dropped, int(sequence)) {
			require.ErrorIs(c.t, err, volume.ErrDropped)
			continue
		}
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(c.records[sequence], data.Bytes), "needle %d differs", sequence)
		data.Release()
	}
	report, err := shard.Verify(c.t.Context(), nil)
	require.NoError(c.t, err)
	require.False(c.t, report.HasBadData())
}

func (n *testNode) countSourceBytes(distance source.Distance) int {
	return n.readCounter("haystore_job_source_bytes_total", distance.String())
}

func (c *testCluster) sumRecordBytes(dropped ...int) (total int) {
	for sequence, record := range c.records {
		if !slices.Contains(dropped, sequence) {
			total += len(record)
		}
	}
	return total
}

func isPartial(fileName string) bool { return strings.HasSuffix(fileName, vfs.PartialSuffix) }
