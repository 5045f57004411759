package services

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/store/jobs"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDataFragmentIsRebuiltWithinTheLeastDecodeMemory(t *testing.T) {
	c := newTestCluster(t)
	c.config.DecodeMemory, c.config.SourceTimeout = reconstruction.MinMemory, units.Duration(30*time.Second)
	c.addRecord(needle.MaxContentLength)
	c.generateRecords(40, 200_000)
	holders := c.addStripe(siteA)
	expected := holders[0].readArea()
	c.destroyNode(holders[0])
	hung, resume := holders[1].hangDisk(vfs.OpRead)
	target := c.addNodes(siteA, 1)[0]
	job, result := c.newJob(metadata.RebuildFragments, target), make(chan error, 1)
	go func() { result <- c.runJob(job) }()
	<-hung
	require.Never(t, func() bool {
		return needle.MaxContentLength+target.countSourceBytes(source.SameSite) > int(c.config.DecodeMemory)
	}, time.Second, 20*time.Millisecond, "the other inputs of the decode wait in memory")
	resume()
	require.NoError(t, <-result)
	require.Equal(t, needle.UpdateChecksum(0, expected), needle.UpdateChecksum(0, target.readArea()))
}

func TestStoreWithLowMemoryReadsNoBatchAhead(t *testing.T) {
	c := newTestCluster(t)
	c.config.DecodeMemory = reconstruction.MinMemory
	c.addRecord(4 << 20)
	c.addRecord(4 << 20)
	holder := c.addReplica(siteA)
	shard, initialBytes := holder.getShard(), holder.countSourceBytes(source.SameStore)
	sources := holder.services.Sources.OpenSet(source.Options{
		Volume: shard.GetInfo().Volume, Salt: shard.GetInfo().Salt, Priority: metadata.PriorityRepair, Holders: []cluster.Endpoint{holder.store.GetNode().Endpoint},
	})
	received := make([]byte, c.sumRecordBytes())
	area := sources.OpenArea(t.Context(), shard.GetIndex(), index.Extent{Length: int64(len(received))})
	defer area.Close()
	require.NoError(t, area.Fill(received[:1]))
	require.Never(t, func() bool { return holder.countSourceBytes(source.SameStore)-initialBytes > len(received)/2 }, time.Second, 20*time.Millisecond)
	require.NoError(t, area.Fill(received[1:]))
	require.Equal(t, needle.UpdateChecksum(0, slices.Concat(c.records...)), needle.UpdateChecksum(0, received))
}

func TestConversionOfTheLargestNeedlesIsChargedAndFitsTheLeastMemory(t *testing.T) {
	const reservedBytes = (1 + cluster.NarrowFragments) * int64(reconstruction.MinMemory)
	c := newTestCluster(t)
	c.budget = memory.NewBudget(reservedBytes+jobs.MinMemory, nil)
	for range cluster.NarrowWidth {
		c.addRecord(needle.MaxContentLength)
	}
	hung, resume := c.addReplica(siteA).hangDisk(vfs.OpRead)
	job, result := c.newJob(metadata.BuildStripe, c.addNodes(siteA, cluster.NarrowFragments)...), make(chan error, 1)
	go func() { result <- c.runJob(job) }()
	<-hung
	jobBytes := c.budget.GetStatus().Used - reservedBytes
	resume()
	require.NoError(t, <-result)
	require.True(t, jobBytes > cluster.NarrowWidth*needle.MaxContentLength && jobBytes <= jobs.MinMemory, "the job was charged %d bytes", jobBytes)
	require.Equal(t, reservedBytes, c.budget.GetStatus().Used)
}
