package services

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// purgedNeedles has two neighbours, and needles of other fragments at the same offsets.
var purgedNeedles = []int{0, 1, 4, 11}

func newPurgeCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	for sequence := range 12 {
		c.addRecord(40_000 + sequence%5*1_700)
	}
	return c
}

func newNeedleSet(sequences []int) metadata.NeedleSet {
	needles := roaring.New()
	for _, sequence := range sequences {
		needles.AddInt(sequence)
	}
	return metadata.NewNeedleSet(needles)
}

func listEndpoints(holders []*testNode) (endpoints []cluster.Endpoint) {
	for _, holder := range holders {
		if holder != nil {
			endpoints = append(endpoints, holder.endpoint)
		}
	}
	return endpoints
}

func (n *testNode) getShardAddress() metadata.ShardAddress {
	return metadata.ShardAddress{Disk: n.getDisk().ID, Volume: testVolume, Shard: n.getShard().GetInfo().Shard}
}

func (n *testNode) purgeShard(holders []*testNode, sequences ...int) error {
	request := protocol.PurgeShardRequest{Shard: n.getShardAddress(), Needles: newNeedleSet(sequences), Holders: listEndpoints(holders)}
	_, err := rpc.Call(n.t.Context(), n.caller, n.endpoint, protocol.PurgeShard, request)
	return err
}

// purgeHolders purges parity first, as the directory does.
func (c *testCluster) purgeHolders(holders []*testNode) {
	for _, holder := range slices.Backward(holders) {
		require.NoError(c.t, holder.purgeShard(holders, purgedNeedles...))
	}
}

func (n *testNode) reportsPurgedNeedles() bool {
	request := protocol.FindStoredNeedlesRequest{Volume: testVolume, Needles: newNeedleSet(purgedNeedles)}
	stored, err := rpc.Call(n.t.Context(), n.caller, n.endpoint, protocol.FindStoredNeedles, request)
	require.NoError(n.t, err)
	return len(stored.Shards) == 0 || !stored.Needles.IsZero()
}

// requireErased also checks that a stripe is a codeword, so that each decode yields only bytes of the data fragments.
func (c *testCluster) requireErased(holders ...*testNode) {
	c.t.Helper()
	for _, holder := range holders {
		require.False(c.t, holder.reportsPurgedNeedles())
		c.requireNeedles(holder.getShard(), purgedNeedles...)
		for _, name := range holder.listFiles() {
			contents, err := vfs.ReadFile(holder.memory, filepath.Join(volumesPath, name))
			require.NoError(c.t, err)
			for _, sequence := range purgedNeedles {
				for sector := range slices.Chunk(c.records[sequence], needle.Alignment) {
					sample := sector[:needle.HeaderSize]
					require.False(c.t, bytes.Count(sample, []byte{0}) < 40 && bytes.Contains(contents, sample), "%s has bytes of needle %d", name, sequence)
				}
			}
		}
	}
	if width := holders[0].getShard().GetInfo().Stripe.GetWidth(); len(holders) == width+cluster.ParityFragments {
		encoded := erasure.NewRanges(width)
		for fragment, holder := range holders {
			encoded[fragment] = make([]byte, len(holders[width].readArea()))
			copy(encoded[fragment], holder.readArea())
		}
		require.NoError(c.t, erasure.Encode(encoded))
		for fragment := width; fragment < len(holders); fragment++ {
			require.True(c.t, bytes.Equal(encoded[fragment], holders[fragment].readArea()), "parity %d differs", fragment)
		}
	}
}

// requireRedundancy reads each live needle without each pair of fragments, as a job and as a gateway. Only a pair that
// leaves staleParity among the inputs may fail.
func (c *testCluster) requireRedundancy(holders []*testNode, staleParity *testNode) {
	c.t.Helper()
	stripe := holders[0].getShard().GetInfo().Stripe
	for second := range holders {
		for first := range second {
			survivors := slices.Clone(holders)
			survivors[first], survivors[second] = nil, nil
			mayFail := staleParity != nil && slices.Contains(survivors, staleParity)
			for _, parity := range survivors[stripe.GetWidth():] {
				if parity == nil {
					continue
				}
				sources := parity.services.Sources.OpenSet(source.Options{Volume: testVolume, Salt: testSalt, Holders: listEndpoints(survivors)})
				for sequence, expected := range c.records {
					if survivors[stripe.FindFragment(cluster.Sequence(sequence))] != nil || slices.Contains(purgedNeedles, sequence) {
						continue
					}
					err := c.decodeNeedle(parity, survivors, sequence)
					require.True(c.t, err == nil || mayFail, "degraded read of needle %d without %d and %d: %v", sequence, first, second, err)
					record, err := sources.ReadRecord(c.t.Context(), cluster.Sequence(sequence))
					require.True(c.t, bytes.Equal(expected, record.Bytes) || err != nil && mayFail, "needle %d without %d and %d: %v", sequence, first, second, err)
					record.Release()
				}
			}
		}
	}
}

// listPowerLosses purges holders, and returns their disks after a power loss before each write, sync and rename.
func (c *testCluster) listPowerLosses(holders []*testNode) (losses [][]*vfs.Memory) {
	var mutex sync.Mutex
	for _, holder := range holders {
		holder.setHook(func(operation vfs.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			if slices.Contains([]vfs.OperationKind{vfs.OpWrite, vfs.OpSync, vfs.OpRename, vfs.OpSyncDirectory}, operation.Kind) {
				var disks []*vfs.Memory
				for _, other := range holders {
					disks = append(disks, other.memory.CloneAfterPowerLoss(uint64(len(losses)), 0.5))
				}
				losses = append(losses, disks)
			}
			return nil
		})
	}
	c.purgeHolders(holders)
	c.requireErased(holders...)
	for _, holder := range holders {
		c.destroyNode(holder)
	}
	return losses
}

func TestPurgeSurvivesAPowerLossAtEachStep(t *testing.T) {
	for name, addHolders := range map[string]func(*testCluster) []*testNode{
		"stripe":        func(c *testCluster) []*testNode { return c.addStripe(siteA) },
		"write replica": func(c *testCluster) []*testNode { return []*testNode{c.addReplica(siteA)} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newPurgeCluster(t)
			losses := c.listPowerLosses(addHolders(c))
			require.GreaterOrEqual(t, len(losses), 9*max(len(losses[0])-1, 1), "one fragment has no purged needle")
			for _, disks := range losses {
				var holders []*testNode
				for _, disk := range disks {
					holder := c.startNode(siteA, disk)
					if holders = append(holders, holder); holder.reportsPurgedNeedles() {
						c.requireNeedles(holder.getShard())
					} else {
						c.requireErased(holder)
					}
				}
				if len(holders) > 1 {
					c.requireRedundancy(holders, nil)
				}
				c.purgeHolders(holders)
				c.requireErased(holders...)
				for _, holder := range holders {
					c.destroyNode(holder)
				}
			}
		})
	}
}

func TestSecondParityHolderCausesNoDiskReadOfADataFragment(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	var readCount atomic.Int64
	for _, holder := range holders[:cluster.NarrowWidth] {
		holder.services.Sources.SharedReadTimeout = time.Hour
		holder.setHook(func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpRead {
				readCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(t, holders[4].purgeShard(holders, purgedNeedles...))
	require.Positive(t, readCount.Swap(0))
	require.NoError(t, holders[5].purgeShard(holders, purgedNeedles...))
	require.Zero(t, readCount.Load())
	c.purgeHolders(holders)
	c.requireErased(holders...)
}

func TestConcurrentPurgesOfBothParityHoldersLeaveACodeword(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	for _, holder := range holders {
		holder.services.Sources.SharedReadTimeout = time.Hour // so later purges get ranges from before earlier ones
	}
	var purges sync.WaitGroup
	for index, holder := range holders[cluster.NarrowWidth:] {
		purges.Go(func() {
			for step := range purgedNeedles {
				assert.NoError(t, holder.purgeShard(holders, purgedNeedles[(step+index)%len(purgedNeedles)]))
			}
		})
	}
	purges.Wait()
	c.purgeHolders(holders)
	c.requireErased(holders...)
	c.requireRedundancy(holders, nil)
}

func TestIntentRestoresTheNeighboursInATornBlock(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	for fragment, holder := range slices.Backward(holders) {
		path := holder.getPath(volume.DataSuffix)
		holder.setHook(func(operation vfs.Operation) error {
			if operation.Kind != vfs.OpWrite || operation.Path != path {
				return nil
			}
			holder.flipFileByte(path, operation.Offset/vfs.DirectAlignment*vfs.DirectAlignment)
			holder.flipFileByte(path, min((operation.Offset+operation.Length-1)|(vfs.DirectAlignment-1), holder.getShard().GetState().SizeBytes-1))
			return syscall.EIO
		})
		if holder.reportsPurgedNeedles() {
			require.Error(t, holder.purgeShard(holders, purgedNeedles...))
			require.True(t, holder.getShard().IsDamaged() && holder.reportsPurgedNeedles())
		}
		holders[fragment] = c.restartNode(holder)
	}
	c.requireErased(holders...)
}

func TestOldDiskReportsItsNeedlesAndIsPurgedAgain(t *testing.T) {
	for _, fragment := range []int{0, 1, 4, 5} {
		t.Run(fmt.Sprint("fragment ", fragment), func(t *testing.T) {
			c := newPurgeCluster(t)
			holders := c.addStripe(siteA)
			oldDisk := holders[fragment].memory.CloneAfterPowerLoss(0, 1)
			c.purgeHolders(holders)
			purged := holders[fragment].getShard().GetReport().Purged
			c.destroyNode(holders[fragment])
			holders[fragment] = c.startNode(siteA, oldDisk)
			require.True(t, holders[fragment].reportsPurgedNeedles())
			require.True(t, holders[fragment].getShard().GetReport().Purged.Lacks(purged))
			if fragment < cluster.NarrowWidth {
				c.requireRedundancy(holders, nil)
				c.purgeHolders(holders)
			} else {
				c.requireRedundancy(holders, holders[fragment])
				require.NoError(t, holders[fragment].purgeShard(holders), "the other fragments name the needles")
			}
			c.requireErased(holders...)
		})
	}
}

func TestRebuildAtEachStepOfAPurgeRestoresNoPurgedNeedle(t *testing.T) {
	for _, isMove := range []bool{false, true} {
		for _, rebuilt := range [][]int{{0}, {4}, {5}, {0, 1}, {1, 2}, {0, 4}} {
			t.Run(fmt.Sprint("move ", isMove, rebuilt), func(t *testing.T) {
				c := newPurgeCluster(t)
				holders := c.addStripe(siteA)
				for _, purged := range slices.Backward(holders) {
					require.NoError(t, purged.purgeShard(holders, purgedNeedles...))
					targets, isPurgeKnown := make([]*testNode, len(holders)), false
					for _, fragment := range rebuilt {
						targets[fragment] = c.addNodes(siteA, 1)[0]
					}
					job := c.newJob(metadata.RebuildFragments, targets...)
					job.Sources = slices.DeleteFunc(job.Sources, func(existing protocol.JobSource) bool {
						isLost := !isMove && targets[existing.Report.Info.Fragment] != nil
						isPurgeKnown = isPurgeKnown || !isLost && existing.Report.Purged.Count > 0
						return isLost
					})
					require.NoError(t, c.runJob(job))
					current := slices.Clone(holders)
					for _, fragment := range rebuilt {
						if current[fragment] = targets[fragment]; isPurgeKnown {
							c.requireErased(targets[fragment])
						}
					}
					if purged == holders[0] {
						c.requireErased(current...)
					} else if purged != holders[5] {
						c.requireRedundancy(current, nil)
					}
					for _, fragment := range rebuilt {
						c.destroyNode(targets[fragment])
					}
				}
			})
		}
	}
}

func TestMoveDoesNotCopyStaleParity(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	c.purgeHolders(holders[:5])
	holders[5] = c.addNodes(siteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, nil, nil, nil, nil, nil, holders[5])))
	c.requireErased(holders...)
}

func (n *testNode) verifyShard() error {
	_, err := rpc.Call(n.t.Context(), n.caller, n.endpoint, protocol.VerifyShard, n.getShardAddress())
	return err
}

func TestScrubRestoresBlankRecordsAlthoughTheOtherSiteHasTheNeedles(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	c.addReplica(cluster.SiteB)
	c.purgeHolders(holders)
	for _, holder := range holders {
		holder.flipAreaByte(1000)
		require.NoError(t, holder.verifyShard())
		require.False(t, holder.getShard().IsDamaged())
	}
	c.requireErased(holders...)
}

func TestPurgeDuringAScrubIsNoDamage(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	for fragment, holder := range slices.Backward(holders) {
		// The purge precedes the records, or falls between most of the parity and its checksums.
		report, err := holder.getShard().Verify(t.Context(), func(_ context.Context, _ iosched.Access, length int, transfer func(int, int) error) error {
			if length == vfs.DirectAlignment { // the superblock
				return transfer(0, length)
			}
			purgeOffset := fragment / cluster.NarrowWidth * (length - 2*vfs.DirectAlignment)
			require.NoError(t, transfer(0, purgeOffset))
			require.NoError(t, holder.purgeShard(holders, purgedNeedles...))
			return transfer(purgeOffset, length)
		})
		require.NoError(t, err)
		require.False(t, report.HasBadData())
	}
	c.requireErased(holders...)
}

func TestScanFindsBlankRecords(t *testing.T) {
	c := newPurgeCluster(t)
	holders := append(c.addStripe(siteA), c.addReplica(cluster.SiteB))
	c.purgeHolders(holders)
	for position, holder := range holders {
		expected := holder.getShard().GetState()
		require.NoError(t, holder.memory.Remove(holder.getPath(volume.IndexSuffix)))
		holders[position] = c.restartNode(holder)
		if shard := holders[position].getShard(); shard.GetInfo().Form != cluster.ParityFragment {
			require.Equal(t, expected, shard.GetState())
		}
	}
	holders = holders[:cluster.NarrowFragments]
	c.requireRedundancy(holders, nil)
	require.True(t, holders[4].reportsPurgedNeedles(), "parity has no other record of its purges")
	c.purgeHolders(holders)
	c.requireErased(holders...)
}

func TestParityIsEncodedOnlyFromVerifiedNeedles(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	survivors := []*testNode{nil, nil, holders[2], holders[3], holders[4], holders[5]}
	holders[2].getShard().PatchMutex.Lock() // holds back the repair in place
	holders[2].flipAreaByte(1000)
	require.Equal(t, errcode.Corrupt, errcode.GetCode(holders[5].purgeShard(survivors, purgedNeedles...)))
	require.Zero(t, holders[5].getShard().GetState().Purged)
	require.NoError(t, holders[5].purgeShard(holders, purgedNeedles...))
	holders[2].getShard().PatchMutex.Unlock()
	require.NoError(t, holders[2].verifyShard())
	holders[2] = c.restartNode(holders[2])
	c.purgeHolders(holders)
	c.requireErased(holders...)
}

func TestRewriteOfAPurgedStripeKeepsTheTrash(t *testing.T) {
	c := newPurgeCluster(t)
	c.purgeHolders(c.addStripe(siteA))
	target := c.addNodes(siteA, 1)[0]
	job := c.newJob(metadata.BuildReplicas, target)
	job.Trash = newNeedleSet(append([]int{2, 7}, purgedNeedles...))
	require.NoError(t, c.runJob(job))
	c.requireErased(target)
	require.EqualValues(t, c.sumRecordBytes(purgedNeedles...), target.getShard().GetState().AreaBytes)
}

func TestParityReportsADuplicateThatItStillEncodes(t *testing.T) {
	c := newPurgeCluster(t)
	holders := c.addStripe(siteA)
	header, err := needle.ParseHeader(c.records[0], testSalt)
	require.NoError(t, err)
	request := protocol.FindStoredNeedlesRequest{
		Volume: testVolume, Garbage: newNeedleSet([]int{0}), Contents: []protocol.ContentKey{{RecordLength: int64(len(c.records[0])), Checksum: header.ObjectChecksum}},
	}
	parity := holders[cluster.NarrowWidth]
	findContents := func() []protocol.ContentKey {
		stored, err := rpc.Call(t.Context(), parity.caller, parity.endpoint, protocol.FindStoredNeedles, request)
		require.NoError(t, err)
		return stored.Contents
	}
	require.Equal(t, request.Contents, findContents())
	request.Mismatches = request.Garbage
	require.Empty(t, findContents())
	request.Mismatches = metadata.NeedleSet{}
	require.NoError(t, parity.purgeShard(holders, 0))
	require.Empty(t, findContents())
}

func TestStaleParityIsPurgedInSeveralBatches(t *testing.T) {
	c := newTestCluster(t)
	for range 8 {
		c.addRecord(4<<20 + 100_000)
	}
	holders := c.addStripe(siteA)
	for _, holder := range slices.Backward(holders[:5]) {
		require.NoError(t, holder.purgeShard(holders, 0, 2))
	}
	survivors := slices.Clone(holders)
	survivors[3] = nil
	require.NoError(t, holders[5].purgeShard(survivors))
	require.Equal(t, holders[4].getShard().GetReport().Purged, holders[5].getShard().GetReport().Purged)
	survivors[4] = nil
	require.NoError(t, c.decodeNeedle(holders[5], survivors, 6))
}

// With two holders absent, the second batch decodes from the parity blocks that the first has patched.
func TestLaterBatchDecodesFromThePatchedParity(t *testing.T) {
	c := newTestCluster(t)
	for range 8 {
		c.addRecord(4<<20 + 100_000)
	}
	holders := c.addStripe(siteA)
	survivors := slices.Clone(holders)
	survivors[3], survivors[4] = nil, nil
	require.NoError(t, holders[5].purgeShard(survivors, 0, 2))
	require.NoError(t, c.decodeNeedle(holders[5], survivors, 6))
}
