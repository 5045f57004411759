package services

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// newWideCluster has about two needles for each data fragment.
func newWideCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.width = cluster.WideWidth
	for sequence := range 20 {
		c.addRecord(4_000 + sequence%5*700)
	}
	return c
}

func TestWideningSurvivesAPowerLossAtEachStep(t *testing.T) {
	c := newWideCluster(t)
	c.width = cluster.NarrowWidth
	narrow := c.addStripe(siteA)
	c.destroyNode(narrow[1])
	c.deleteNeedles(3)
	c.width = cluster.WideWidth
	targets := c.addNodes(siteA, cluster.WideFragments)
	var mutex sync.Mutex
	var losses []*vfs.Memory
	for _, target := range []*testNode{targets[0], targets[9], targets[11]} {
		target.setHook(func(operation vfs.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			if slices.Contains([]vfs.OperationKind{vfs.OpWrite, vfs.OpSync, vfs.OpRename, vfs.OpSyncDirectory}, operation.Kind) {
				losses = append(losses, target.memory.CloneAfterPowerLoss(uint64(len(losses)), 0.5))
			}
			return nil
		})
	}
	require.NoError(t, c.runJob(c.newJob(metadata.BuildStripe, targets...)))
	stripe := targets[0].getShard().GetInfo().Stripe
	require.Equal(t, cluster.WideWidth, stripe.GetWidth())
	mutex.Lock()
	disks := slices.Clone(losses)
	mutex.Unlock()
	for _, target := range targets {
		disks = append(disks, target.memory.CloneAfterPowerLoss(0, 0))
	}
	shardCount := 0
	for _, disk := range disks {
		restarted := c.startNode(siteA, disk)
		for _, shard := range restarted.store.ListShards(testVolume) {
			require.Equal(t, stripe, shard.GetInfo().Stripe)
			c.requireNeedles(shard, 3)
			shardCount++
		}
		c.destroyNode(restarted)
	}
	require.GreaterOrEqual(t, shardCount, cluster.WideFragments)
	require.Less(t, shardCount, len(disks))
}

func TestWideStripeKeepsItsRedundancyDuringAPurge(t *testing.T) {
	c := newWideCluster(t)
	holders := c.addStripe(siteA)
	require.NoError(t, holders[11].purgeShard(holders, purgedNeedles...))
	c.requireRedundancy(holders, nil)
	c.purgeHolders(holders)
	c.requireErased(holders...)
	c.requireRedundancy(holders, nil)
}

func TestWideFragmentsAreRebuiltAndScrubbedByteForByte(t *testing.T) {
	c := newWideCluster(t)
	holders := c.addStripe(siteA)
	c.purgeHolders(holders)
	for _, lostFragments := range [][]int{{4, 9}, {5, 11}, {10}} {
		targets, expected := make([]*testNode, len(holders)), map[int][]byte{}
		for _, fragment := range lostFragments {
			expected[fragment] = holders[fragment].readArea()
			c.destroyNode(holders[fragment])
			holders[fragment] = c.addNodes(siteA, 1)[0]
			targets[fragment] = holders[fragment]
		}
		require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, targets...)))
		for fragment, area := range expected {
			require.True(t, bytes.Equal(area, holders[fragment].readArea()), "rebuilt fragment %d", fragment)
			holders[fragment].flipAreaByte(int64(len(area)) - 1)
			c.requireScrub(holders[fragment], 1, 0)
			require.True(t, bytes.Equal(area, holders[fragment].readArea()), "scrubbed fragment %d", fragment)
		}
	}
	c.requireErased(holders...)
}

func TestResyncNarrowsADegradedWideStripe(t *testing.T) {
	c := newWideCluster(t)
	holders := c.addStripe(siteB)
	c.destroyNode(holders[0])
	c.destroyNode(holders[7])
	c.width = cluster.NarrowWidth
	c.requireResync()
}

func TestWideStripeDecodesTheLargestRecordWithinTheLeastMemory(t *testing.T) {
	c := newTestCluster(t)
	c.width, c.config.DecodeMemory = cluster.WideWidth, reconstruction.MinMemory
	c.addRecord(needle.MaxContentLength)
	c.generateRecords(40, 200_000)
	holders := c.addStripe(siteA)
	holders[10].setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead {
			assert.LessOrEqual(t, needle.MaxContentLength+(cluster.WideWidth+1)*operation.Length, int64(c.config.DecodeMemory))
		}
		return nil
	})
	require.NoError(t, c.decodeNeedle(holders[10], holders, 0))
	require.Equal(t, errcode.NotHeld, errcode.GetCode(c.decodeNeedle(holders[10], holders[:cluster.NarrowFragments], 0)), "the route of an earlier stripe")
}

func TestJobWithAnUnsupportedWidthIsRefused(t *testing.T) {
	c := newWideCluster(t)
	c.addReplica(siteA)
	targets := c.addNodes(siteA, cluster.NarrowFragments)
	for _, width := range []int{-1, cluster.NarrowWidth - 1, cluster.WideWidth, cluster.WideWidth + 1} {
		c.width = width
		require.Equal(t, errcode.Invalid, errcode.GetCode(c.runJob(c.newJob(metadata.BuildStripe, targets...))), "width %d", width)
	}
}
