package store

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestAppendsAreAcknowledgedAfterOneSharedSync(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 0)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(1)
	f.waitUntilBlocked(stalled, 1)
	o.sendRecords(20)
	require.Zero(t, o.getDurableCount())

	stalled.resume()
	require.NoError(t, o.awaitOutcome())
	require.EqualValues(t, 2, stalled.blockedCount.Load(), "syncs")
	report := o.closeAndAwaitReport()
	require.EqualValues(t, 21, report.End)
	require.False(t, report.Open)
}

// The power fails before each file operation in turn, while appends are pipelined.
func TestAcknowledgedNeedlesSurvivePowerLossAtEveryOperation(t *testing.T) {
	type crash struct {
		memory            *vfs.Memory
		acknowledgedCount cluster.Sequence
	}
	f := startFixture(t)
	f.waitUntilReady()
	o := f.assignWriteReplica(1)
	crashes := make(chan crash, 1000)
	var seed atomic.Uint64
	memory := f.memory
	f.setHook(func(vfs.Operation) error {
		acknowledgedCount := o.getDurableCount()
		crashes <- crash{memory.CloneAfterPowerLoss(seed.Add(1), float64(seed.Load()%3)/2), acknowledgedCount}
		return nil
	})
	require.NoError(t, o.openSink(t.Context()))
	for range 4 {
		o.sendRecords(2)
		require.NoError(t, o.awaitOutcome())
	}
	o.closeAndAwaitReport()
	f.hook.Store(nil)
	f.stop()

	require.Greater(t, len(crashes), 15)
	for len(crashes) > 0 {
		crashed := <-crashes
		f.restartOn(crashed.memory)
		lengthSource := o.fenceShard()
		require.NotEqual(t, protocol.Authoritative, lengthSource.LengthSource)
		require.GreaterOrEqual(t, lengthSource.NeedleCount, crashed.acknowledgedCount)
		for sequence := range lengthSource.NeedleCount {
			require.NoError(t, f.readNeedle(1, sequence))
		}
	}
}

func TestWriteReplicaIsCreatedOnceAndOnlyInTheNamedProcess(t *testing.T) {
	f := startFixture(t)
	o, unopened := f.createWriteReplica(1, 2), f.assignWriteReplica(2)
	repeated := &writeReplica{fixture: f, request: o.request}
	require.Equal(t, errcode.Conflict, errcode.GetCode(repeated.openSink(t.Context())))
	o.sendRecords(1)
	require.NoError(t, o.awaitOutcome(), "the repeated request must not disturb the first")

	f.inspectAndRemove(o.getRemovalOrder())
	require.Equal(t, errcode.Conflict, errcode.GetCode(repeated.openSink(t.Context())))

	f.restartAfterPowerLoss()
	require.Equal(t, errcode.Conflict, errcode.GetCode(unopened.openSink(t.Context())))
	require.Empty(t, f.listFiles("/disk/volumes"))
}

func TestInvalidRecordClosesTheShard(t *testing.T) {
	next := cluster.NeedleKey{Volume: 1, Sequence: 2}
	flipped := buildRecord(next)
	flipped[70_000] ^= 1
	for name, record := range map[string][]byte{
		"flipped bit":       flipped,
		"skipped sequence":  buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 3}),
		"repeated sequence": buildRecord(cluster.NeedleKey{Volume: 1, Sequence: 1}),
		"other volume":      buildRecord(cluster.NeedleKey{Volume: 2, Sequence: 2}),
		"truncated":         buildRecord(next)[:512],
		"trailing bytes":    append(buildRecord(next), make([]byte, 512)...),
		"empty":             nil,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			o := f.createWriteReplica(1, 2)
			o.sendBytes(record)
			require.Equal(t, errcode.Corrupt, errcode.GetCode(o.awaitOutcome()))
			require.EqualValues(t, 2, f.awaitReport(o.request.WriteReplica.Shard).End)
			require.False(t, f.getDiskReport().Failed)
		})
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 2)
	f.failOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(1)
	require.ErrorIs(t, o.awaitOutcome(), syscall.EIO)

	f.hook.Store(nil)
	o.sendRecords(1)
	report := f.awaitReport(o.request.WriteReplica.Shard)
	require.EqualValues(t, 2, report.End)
	require.False(t, report.Open)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: 2, UnconfirmedCount: 1}, o.fenceShard())
	require.NoError(t, f.readNeedle(1, 1))
	require.ErrorIs(t, f.readNeedle(1, 2), errcode.ErrNotHeld)
	f.createWriteReplica(2, 1) // one error does not fail the disk
}

func TestHungDiskBoundsAppendMemoryAndOpenVolumes(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.Config.MaxOpenVolumes = 2
	f.startStore()
	o := f.createWriteReplica(1, 0)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(1)
	f.waitUntilBlocked(stalled, 1)
	batchBytes := f.disks[0].pendingAppendBytes.GetUsed()
	record := make([]byte, 1<<20)
	for range protocol.MaxAppendBacklog / len(record) {
		o.sendBytes(record)
	}
	require.Equal(t, batchBytes, f.disks[0].pendingAppendBytes.GetUsed(), "the queue is freed before the disk returns")

	ctx, cancel := context.WithCancel(t.Context())
	abandoned := make(chan error)
	go func() { abandoned <- f.assignWriteReplica(2).openSink(ctx) }()
	f.waitUntilBlocked(stalled, 2)
	cancel()
	require.ErrorIs(t, <-abandoned, context.Canceled)
	require.Equal(t, errcode.Overloaded, errcode.GetCode(f.assignWriteReplica(3).openSink(t.Context())))

	stalled.resume()
	require.Equal(t, errcode.Overloaded, errcode.GetCode(o.awaitOutcome()))
	f.waitUntil("the quotas are released", func() bool { return f.disks[0].openVolumes.GetUsed() == 0 })
	require.Zero(t, f.disks[0].pendingAppendBytes.GetUsed())
}
