package services

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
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

func TestWideStripeOfLargeNeedlesIsBuiltPurgedAndRepairedWithinTheLeastMemory(t *testing.T) {
	const reservedBytes = (1 + cluster.WideFragments + 2) * int64(reconstruction.MinMemory)
	c := newTestCluster(t)
	c.width, c.budget = cluster.WideWidth, memory.NewBudget(reservedBytes+jobs.MinMemory, nil)
	for sequence := range cluster.WideWidth {
		c.addRecord(3<<20 + sequence*50_000)
		c.addRecord(2<<20 - sequence*50_000)
	}
	replica, nodes := c.addReplica(siteA), c.addNodes(siteA, cluster.WideFragments+2)
	for _, node := range append(nodes, replica) {
		node.setHook(func(vfs.Operation) error {
			assert.LessOrEqual(t, c.budget.GetStatus().Used-reservedBytes, int64(jobs.MinMemory))
			return nil
		})
	}
	holders := nodes[:cluster.WideFragments]
	require.NoError(t, c.runJob(c.newJob(metadata.BuildStripe, holders...)))
	c.destroyNode(replica)
	c.purgeHolders(holders)

	targets, expected := make([]*testNode, len(holders)), map[int][]byte{}
	for position, fragment := range []int{5, 11} {
		expected[fragment], targets[fragment] = holders[fragment].readArea(), nodes[len(holders)+position]
		c.destroyNode(holders[fragment])
	}
	require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, targets...)))
	for fragment, area := range expected {
		require.True(t, bytes.Equal(area, targets[fragment].readArea()), "rebuilt fragment %d", fragment)
	}
	c.requireNeedles(targets[5].getShard(), purgedNeedles...)
}

func TestPieceThatIsDamagedAfterTheVerificationOfItsRecordIsNotUsed(t *testing.T) {
	const startOffset, damagedOffset = 3 << 20, 5 << 20
	for _, replicaCount := range []int{1, 2} {
		t.Run(strconv.Itoa(replicaCount)+" replicas", func(t *testing.T) {
			c := newTestCluster(t)
			c.addRecord(7 << 20)
			c.generateRecords(5, 200_000)
			holders := []*testNode{c.addReplica(siteA), c.addReplica(siteA)}[:replicaCount]
			expected, indexes := slices.Concat(c.records...)[startOffset:], []*index.Index{holders[0].getShard().GetIndex()}
			sources := holders[0].services.Sources.OpenSet(source.Options{Volume: testVolume, Salt: testSalt, Holders: listEndpoints(holders)})
			sources.UseLowMemory()
			sources.FitMemory(indexes, 0)
			area, received := sources.OpenArea(t.Context(), indexes[0], index.Extent{Offset: startOffset, Length: indexes[0].GetAreaBytes() - startOffset}), make([]byte, len(expected))
			require.NoError(t, area.Fill(received[:1]))
			holders[0].flipAreaByte(damagedOffset)
			err := area.Fill(received[1:])
			area.Close()
			if replicaCount == 1 {
				require.Equal(t, errcode.Corrupt, errcode.GetCode(err))
				return
			}
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, received))
		})
	}
}
