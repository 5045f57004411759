package services

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const siteA, siteB = cluster.SiteA, cluster.SiteB

func TestCompactionDropsDeletedNeedlesAndReadsItsOwnDisk(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(120, 150_000)
	c.addRecord(needle.MaxContentLength)
	c.generateRecords(3, 1000)
	first, second := c.addReplica(siteA), c.addReplica(siteA)
	c.addReplica(siteB)
	c.deleteNeedles(0, 7, 8, 123)

	job := c.newJob(metadata.BuildReplicas, first, second)
	require.NoError(t, c.runJob(job))
	for position, holder := range []*testNode{first, second} {
		built := holder.store.FindShardByID(testVolume, job.Targets[position].Shard)
		c.requireNeedles(built, 0, 7, 8, 123)
		require.EqualValues(t, c.sumRecordBytes(0, 7, 8, 123), built.GetState().AreaBytes)
		require.Len(t, holder.store.ListShards(testVolume), 2, "only an order removes the source")
	}
	require.Zero(t, first.countSourceBytes(source.SameSite)+first.countSourceBytes(source.OtherSite))
}

func TestConversionStaysInItsSiteAndStoresLittleMoreThanParity(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(800, 80_000)
	c.addReplica(siteB)
	c.addReplica(siteA)
	c.deleteNeedles(3, 400)
	holders := c.addNodes(siteA, 6)
	require.NoError(t, c.runJob(c.newJob(metadata.BuildStripe, holders...)))

	var storedBytes int64
	for _, holder := range holders {
		c.requireNeedles(holder.getShard(), 3, 400)
		for _, name := range holder.listFiles() {
			size, err := holder.memory.GetSize(volumesPath + "/" + name)
			require.NoError(t, err)
			storedBytes += size
		}
	}
	require.LessOrEqual(t, float64(storedBytes), 1.525*float64(c.sumRecordBytes(3, 400)))
	require.Zero(t, holders[0].countSourceBytes(source.OtherSite))
}

func TestPartialStripeIsMeasuredDecodedAndCompleted(t *testing.T) {
	for _, fragmentCount := range []int{4, 5} {
		t.Run(fmt.Sprint(fragmentCount), func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(40, 20_000)
			oldHolders := c.addStripe(siteA)
			c.destroyNode(oldHolders[0])
			c.deleteNeedles(0, 1)
			parity := oldHolders[5].getShard().GetReport()
			request := protocol.MeasureGarbageRequest{
				Shard:   metadata.ShardAddress{Disk: parity.Disk, Volume: testVolume, Shard: parity.Info.Shard},
				Garbage: metadata.NewNeedleSet(roaring.BitmapOf(0, 1)),
			}
			measured, err := rpc.Call(t.Context(), c.caller, oldHolders[5].endpoint, protocol.MeasureGarbage, request)
			require.NoError(t, err)
			require.EqualValues(t, c.sumRecordBytes(), measured.TotalBytes)
			require.EqualValues(t, c.sumRecordBytes()-c.sumRecordBytes(0, 1), measured.GarbageBytes)

			holders := c.addNodes(siteA, cluster.NarrowFragments)
			require.NoError(t, c.runJob(c.newJob(metadata.BuildStripe, holders[:fragmentCount]...)))
			for _, holder := range oldHolders[1:] {
				c.destroyNode(holder)
			}
			require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, append(make([]*testNode, fragmentCount), holders[fragmentCount:]...)...)))
			c.destroyNode(holders[0])
			c.destroyNode(holders[1])
			spare := c.addNodes(siteA, 1)[0]
			require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, spare)))
			c.requireNeedles(spare.getShard(), 0, 1)
		})
	}
}

func TestStripesOfTinyVolumes(t *testing.T) {
	for _, liveCount := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(liveCount), func(t *testing.T) {
			c := newTestCluster(t)
			c.generateRecords(liveCount+1, 2000)
			c.deleteNeedles(0)
			holders := c.addStripe(siteA)
			c.destroyNode(holders[0])
			c.destroyNode(holders[5])
			spares := c.addNodes(siteA, 3)
			require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, spares[0], nil, nil, nil, nil, spares[1])))
			require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, spares[2])))
			c.requireNeedles(spares[2].getShard(), 0)
		})
	}
}

// Failure kind 2: a change of format forgets no delete, and frees its space in the end.
func TestDeletesHoldThroughEveryForm(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 20_000)
	replica, holders := c.addReplica(siteA), c.addNodes(siteA, 6)
	c.deleteNeedles(1)
	conversion := c.newJob(metadata.BuildStripe, holders...)
	c.deleteNeedles(2)
	require.NoError(t, c.runJob(conversion))
	c.destroyNode(replica)
	c.deleteNeedles(3)
	for sequence := 1; sequence <= 3; sequence++ {
		_, err := holders[0].store.ReadNeedle(t.Context(), protocol.ReadRequest{Needle: getKey(sequence), Length: 512})
		require.ErrorIs(t, err, errcode.ErrDeleted)
		require.ErrorIs(t, c.decodeNeedle(holders[4], holders, sequence), errcode.ErrDeleted)
	}

	// The second stripe reuses the holders in another order, and the first has lost a data fragment.
	holders[1].stop()
	reordered := []*testNode{holders[5], holders[4], holders[3], holders[2], c.addNodes(siteA, 1)[0], holders[0]}
	compaction := c.newJob(metadata.BuildStripe, reordered...)
	require.NoError(t, c.runJob(compaction))
	for position, holder := range reordered {
		c.requireNeedles(holder.store.FindShardByID(testVolume, compaction.Targets[position].Shard), 1, 2, 3)
	}
	target := c.addNodes(siteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	c.requireNeedles(target.getShard(), 1, 2, 3)
}

// Failure kinds 5 and 7: each needle comes from a copy that has it intact, and the bad copies get repaired.
func TestJobCombinesShortAndCorruptSources(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(60, 20_000)
	short, corrupt, remote := c.addWriteReplica(siteA, 40), c.addReplica(siteA), c.addReplica(siteB)
	short.corruptNeedle(5)
	corrupt.corruptNeedle(6)
	corrupt.corruptNeedle(50)
	remote.corruptNeedle(51)
	holders := c.addNodes(siteA, 6)
	require.NoError(t, c.runJob(c.newJob(metadata.BuildStripe, holders...)))
	for _, holder := range holders {
		c.requireNeedles(holder.getShard())
	}
	require.Equal(t, len(c.records[50]), holders[0].countSourceBytes(source.OtherSite))
	waittest.WaitUntil(t, "the copy is repaired", func() bool { return bytes.Equal(short.readRecords(), slices.Concat(c.records[:40]...)) })
}

// Failure kind 5: a live needle that no shard has fails the job rather than being skipped.
func TestJobNeverSkipsALiveNeedle(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(20, 20_000)
	replica, target := c.addReplica(siteA), c.addNodes(siteA, 1)[0]

	longer := c.newJob(metadata.BuildReplicas, target)
	longer.NeedleCount++
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.runJob(longer)))

	replica.corruptNeedle(9)
	live := c.newJob(metadata.BuildReplicas, target)
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.runJob(live)))
	waittest.WaitUntil(t, "the files are removed", func() bool { return len(target.listFiles()) == 0 })

	c.deleteNeedles(9)
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	c.destroyNode(replica)
	stale := c.newJob(metadata.BuildReplicas, c.addNodes(siteA, 1)...)
	stale.Tombstones = nil
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.runJob(stale)), "a copy's omission is no tombstone")
}

func TestBadSectorsInEveryReplicaLoseNothing(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(30, 40_000)
	for _, badOffset := range []int64{100_000, 400_000} {
		c.addReplica(siteA).setHook(func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpRead && operation.Offset <= badOffset && badOffset < operation.Offset+operation.Length {
				return syscall.EIO
			}
			return nil
		})
	}
	target := c.addNodes(siteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	c.requireNeedles(target.getShard())
}

func TestJobOutlastsDeadPausedAndHungSources(t *testing.T) {
	c := newTestCluster(t)
	c.config.SourceTimeout = units.Duration(3 * time.Second)
	c.generateRecords(20, 20_000)
	c.addReplica(siteA).stop()
	c.addReplica(siteA).hangDisk(vfs.OpRead)
	c.addReplica(siteB)
	target := c.addNodes(siteA, 1)[0]
	job := c.newJob(metadata.BuildReplicas, target)
	job.Sources = slices.Insert(job.Sources, 0, protocol.JobSource{Endpoint: c.newPausedEndpoint()})
	require.NoError(t, c.runJob(job))
	c.requireNeedles(target.getShard())
}

func TestAnyTwoFragmentsAreRebuiltByteForByte(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(70, 150_000)
	c.deleteNeedles(4)
	holders := c.addStripe(siteA)
	c.deleteNeedles(5, 30, 69)
	for second := range holders {
		for first := range second {
			targets := make([]*testNode, len(holders))
			expected := map[int][]byte{first: holders[first].readArea(), second: holders[second].readArea()}
			stripe := holders[first].getShard().GetInfo().Stripe
			for fragment := range expected {
				holders[fragment].removeShard(holders[fragment].getShard().GetInfo().Shard)
				targets[fragment] = holders[fragment]
			}
			require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, targets...)))
			for fragment, area := range expected {
				require.True(t, bytes.Equal(area, holders[fragment].readArea()), "fragment %d differs", fragment)
				require.Equal(t, stripe, holders[fragment].getShard().GetInfo().Stripe)
			}
		}
	}
}

func TestMovedFragmentIsCopiedNotDecoded(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(40, 50_000)
	holders := c.addStripe(siteA)
	for _, fragment := range []int{2, 5} {
		target, expected := c.addNodes(siteA, 1)[0], holders[fragment].readArea()
		require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, append(make([]*testNode, fragment), target)...)))
		require.True(t, bytes.Equal(expected, target.readArea()))
		require.Equal(t, len(expected), target.countSourceBytes(source.SameSite))
	}

	target, expected := c.addNodes(siteA, 1)[0], holders[4].readArea()
	holders[4].flipAreaByte(70_000)
	require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, nil, nil, nil, nil, target)))
	require.True(t, bytes.Equal(expected, target.readArea()), "corrupt parity is encoded again")
}

// Failure kind 7: a corrupt fragment does not pass through decoding.
func TestRebuildTriesOtherFragmentsOnAMismatch(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(60, 50_000)
	holders := c.addStripe(siteA)
	expected := holders[0].readArea()
	c.destroyNode(holders[0])
	for position, holder := range holders[1:] {
		holder.flipAreaByte(int64(position)*70_000 + 1000)
	}
	target := c.addNodes(siteA, 1)[0]
	require.NoError(t, c.runJob(c.newJob(metadata.RebuildFragments, target)))
	require.True(t, bytes.Equal(expected, target.readArea()))
}

func TestStripeWithThreeLostFragmentsRecoversFromADegradedOtherSite(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(60, 20_000)
	local := c.addStripe(siteA)
	c.deleteNeedles(0, 1, 2, 3, 4, 5, 6, 8)
	remote := c.addStripe(siteB)
	for _, lost := range []*testNode{local[0], local[1], local[4], remote[0], remote[2]} {
		c.destroyNode(lost)
	}
	target := c.addNodes(siteA, 1)[0]
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.runJob(c.newJob(metadata.RebuildFragments, target))), "its deleted needles exist nowhere")
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, target)))
	c.requireNeedles(target.getShard(), 0, 1, 2, 3, 4, 5, 6, 8)
}

func TestLateOrRepeatedJobBuildsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(10, 5000)
	replica, target := c.addReplica(siteA), c.addNodes(siteA, 1)[0]
	job := c.newJob(metadata.BuildReplicas, target)
	require.NoError(t, c.runJob(job))
	require.Equal(t, errcode.Conflict, errcode.GetCode(c.runJob(job)))
	c.requireNeedles(target.getShard())

	target.removeShard(job.Targets[0].Shard)
	require.Equal(t, errcode.Conflict, errcode.GetCode(c.runJob(job)))
	retired := c.newJob(metadata.BuildReplicas, target)
	target.removeShard(retired.Targets[0].Shard)
	require.Equal(t, errcode.Conflict, errcode.GetCode(c.runJob(retired)))

	target = c.restartNode(target)
	job.Targets[0].Endpoint = target.endpoint
	require.Equal(t, errcode.Conflict, errcode.GetCode(c.runJob(job)))
	require.Empty(t, target.listFiles())

	overwrite := c.newJob(metadata.BuildReplicas, replica)
	overwrite.Targets[0].Shard = replica.getShard().GetInfo().Shard
	require.Equal(t, errcode.Conflict, errcode.GetCode(c.runJob(overwrite)))
	c.requireNeedles(replica.getShard())
}

func TestMalformedJobsAreRefused(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(10, 5000)
	c.addReplica(siteA)
	holders := c.addNodes(siteA, 6)
	for name, change := range map[string]func(*protocol.Job){
		"unknown kind":           func(job *protocol.Job) { job.Kind = 9 },
		"three fragments":        func(job *protocol.Job) { job.Targets = job.Targets[:3] },
		"absent data fragment":   func(job *protocol.Job) { job.Targets = job.Targets[1:] },
		"repeated fragment":      func(job *protocol.Job) { job.Targets[3].Fragment = 2 },
		"fragment out of range":  func(job *protocol.Job) { job.Targets[3].Fragment = 6 },
		"repeated copy":          func(job *protocol.Job) { job.Targets[3].Shard = job.Targets[0].Shard },
		"target in other site":   func(job *protocol.Job) { job.Targets[3].Endpoint.Site = siteB },
		"truncated tombstones":   func(job *protocol.Job) { job.Tombstones = job.Tombstones[:3] },
		"rebuild without stripe": func(job *protocol.Job) { job.Kind = metadata.RebuildFragments },
	} {
		job := c.newJob(metadata.BuildStripe, holders...)
		change(&job)
		require.Equal(t, errcode.Invalid, errcode.GetCode(c.runJob(job)), name)
	}
}

func TestEveryCallRefusesUnauthorizedCallers(t *testing.T) {
	c := newTestCluster(t)
	n := c.addNodes(siteA, 1)[0]
	server := rpc.NewServer(c.rpc.NewOptions(siteA, c.gateway.GetIdentity().Role), nil)
	n.services.RegisterHandlers(server)
	remoteDirectory := c.rpc.NewClient(siteB, c.caller.GetIdentity().Role)
	for _, descriptor := range server.ListMethods() {
		_, err := rpc.Call(t.Context(), remoteDirectory, n.endpoint, protocol.Method[protocol.Empty, protocol.Empty]{Descriptor: descriptor}, protocol.Empty{})
		require.Equal(t, errcode.Denied, errcode.GetCode(err), descriptor.Name)
	}
}
