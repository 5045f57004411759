package store

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

const pinnedIdentity = `{"format_version":1,"cluster":"c0ffee","site":"b","disk":"0000000000000abc","checksum":"8bed560e"}` + "\n"

var pinnedOwner = identity.Identity{Cluster: "c0ffee", Site: cluster.SiteB}

func TestIdentityFormatIsPinned(t *testing.T) {
	require.Equal(t, pinnedIdentity, string(encodeDiskIdentity(pinnedOwner, 0xabc)))
	id, err := parseDiskIdentity([]byte(pinnedIdentity), pinnedOwner)
	require.NoError(t, err)
	require.EqualValues(t, 0xabc, id)
}

func FuzzParseDiskIdentity(f *testing.F) {
	f.Add([]byte(pinnedIdentity))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		id, err := parseDiskIdentity(encoded, pinnedOwner)
		require.Equal(t, err == nil, id != 0)
	})
}

func (f *fixture) writeFile(directory, name, contents string) {
	require.NoError(f.t, vfs.CreateDirectories(f.memory, directory))
	require.NoError(f.t, vfs.WriteFileAtomically(f.memory, directory+"/"+name, []byte(contents)))
}

func TestUnknownDirectoryIsRefusedUntouched(t *testing.T) {
	owner := func(f *fixture) identity.Identity { return f.options.Directory.Client.GetIdentity() }
	for name, test := range map[string]struct {
		fileName    string
		getContents func(*fixture) string
		expected    string
	}{
		"other cluster": {identityFileName, func(*fixture) string { return pinnedIdentity }, "belongs to site b of cluster c0ffee"},
		"other site": {identityFileName, func(f *fixture) string {
			return string(encodeDiskIdentity(identity.Identity{Cluster: owner(f).Cluster, Site: cluster.SiteB}, 1))
		}, "but this node is in site a"},
		"newer version":  {identityFileName, func(*fixture) string { return `{"format_version":2}` }, "format version 2"},
		"empty identity": {identityFileName, func(*fixture) string { return "" }, "no intact identity.json"},
		"no identity":    {"photos.tar", func(*fixture) string { return "data" }, `contains "photos.tar" but no intact identity.json`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "/foreign")
			f.writeFile("/foreign", test.fileName, test.getContents(f))
			f.setHook(func(operation vfs.Operation) error {
				if strings.HasPrefix(operation.Path, "/foreign") {
					assert.Contains(t, []vfs.OperationKind{vfs.OpListDirectory, vfs.OpOpen, vfs.OpGetSize, vfs.OpRead}, operation.Kind)
				}
				return nil
			})
			_, err := f.openStore()
			require.ErrorContains(t, err, test.expected)

			f.options.DiskPaths = append(f.options.DiskPaths, "/disk")
			f.startStore()
			require.Len(t, f.GetNode().Disks, 1)
			f.createWriteReplica(1, 1)
			require.Equal(t, []string{test.fileName}, f.listFiles("/foreign"))
		})
	}
}

func TestDiskIsLockedAndKeepsItsIDUntilWiped(t *testing.T) {
	f := startFixture(t)
	id := f.disks[0].ID
	_, err := f.openStore()
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.ErrorContains(t, err, "disk /disk: another node uses this directory")

	f.restartAfterPowerLoss()
	require.Equal(t, id, f.disks[0].ID)
	f.restartOn(vfs.NewMemory())
	require.NotEqual(t, id, f.disks[0].ID)
}

func TestInterruptedFormatIsCompleted(t *testing.T) {
	f := newFixture(t, "/data/disk")
	var crashes []*vfs.Memory
	f.setHook(func(vfs.Operation) error {
		for seed := range uint64(8) {
			crashes = append(crashes, f.memory.CloneAfterPowerLoss(seed, 0.5))
		}
		return nil
	})
	_, err := f.openStore()
	require.NoError(t, err)
	f.hook.Store(nil)
	for _, f.memory = range crashes {
		_, err := f.openStore()
		require.NoError(t, err)
	}
}

func TestCloneOfAnotherNodesDiskTakesNoWritesAndLosesNoShard(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 2)
	f.restartAfterPowerLoss()
	f.exchangeHeartbeat(protocol.HeartbeatResponse{ClonedDisks: f.node.Disks, InventoryNeeded: f.node.Disks})
	require.ErrorContains(t, f.tryRemoval(o.getRemovalOrder()), "has a clone")
	require.ErrorContains(t, f.assignWriteReplica(2).openSink(t.Context()), "another disk has too")
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 2}, o.fenceShard())

	require.Len(t, f.fetchInventory(), 1, "after the other node has gone")
	f.createWriteReplica(2, 1)
}

func TestUnreadableShardIsReportedAsDamaged(t *testing.T) {
	f := startFixture(t)
	broken, intact := f.createWriteReplica(1, 2), f.createWriteReplica(2, 2)
	f.stop()
	for _, suffix := range []string{volume.DataSuffix, volume.IndexSuffix} {
		require.NoError(t, vfs.WriteFileAtomically(f.memory, broken.getPath(suffix), make([]byte, 8192)))
	}
	f.startStore()
	require.Len(t, f.fetchInventory(), 2)
	require.True(t, f.awaitReport(broken.request.WriteReplica.Shard).Damaged)
	require.False(t, f.awaitReport(intact.request.WriteReplica.Shard).Damaged)
	require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrNotHeld)
	require.Equal(t, protocol.FenceResponse{LengthSource: protocol.Restarted}, broken.fenceShard())
	require.NoError(t, f.readNeedle(2, 0))

	require.Len(t, f.listFiles("/disk/volumes"), 4, "only an order removes it")
	f.inspectAndRemove(broken.getRemovalOrder())
	require.Len(t, f.listFiles("/disk/volumes"), 2)
}

func TestNeedlesMissingAtMountAreQueuedForRepair(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	f.stop()
	file, err := f.memory.Open(o.getPath(volume.DataSuffix), vfs.ReadWrite)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(8192))
	f.startStore()
	for _, expected := range []cluster.Sequence{1, 2} {
		key, err := f.TakeBadNeedle(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, key.Sequence)
	}
	require.Equal(t, errcode.Corrupt, errcode.GetCode(f.readNeedle(1, 2)))
}

func TestMountIsParallelAndServesEachShardAsSoonAsItIsOpen(t *testing.T) {
	f := startFixture(t)
	for id := range cluster.VolumeID(9) {
		f.createWriteReplica(0xf0+id, 1)
	}
	f.createWriteReplica(0x100, 1)
	f.stop()
	stalled := f.stallOperations(vfs.OpRead, "/00000000000000f")
	f.startStore()
	f.waitUntilBlocked(stalled, 9)
	f.waitUntil("the last copy is served", func() bool { return f.readNeedleOnce(0x100, 0) == nil })
	require.ErrorIs(t, f.readNeedle(0xf0, 0), errcode.ErrNotHeld)
	require.False(t, f.IsReady())

	stalled.resume()
	require.Len(t, f.fetchInventory(), 10)
	f.waitUntilReady()
}

func TestUnlistableDiskSendsNoInventoryAndDoesNotStopTheOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "/disk", "/broken")
	f.failOperations(vfs.OpListDirectory, "/broken/volumes")
	f.startStore()
	f.exchangeHeartbeat(protocol.HeartbeatResponse{InventoryNeeded: f.node.Disks})
	f.createWriteReplica(1, 1)
	f.waitUntilReady()
	require.True(t, f.exchangeHeartbeat(protocol.HeartbeatResponse{}).Disks[1].Failed)
	for _, report := range f.directories[0].listReports() {
		require.Equal(t, f.disks[0].ID, report.Disk)
	}
}

func TestFullDiskKeepsItsReserveForCompactionAndRecovers(t *testing.T) {
	f := newFixture(t, "/disk")
	f.memory.SetCapacity(8 << 20)
	f.options.Config.ReserveFraction = 0.25
	f.startStore()
	o := f.createWriteReplica(1, 0)
	var err error
	for err == nil {
		o.sendRecords(1)
		err = o.awaitOutcome()
	}
	require.Equal(t, errcode.NoSpace, errcode.GetCode(err))
	require.InDelta(t, 6<<20, f.awaitReport(o.request.WriteReplica.Shard).SizeBytes, 300_000)
	require.Less(t, f.getDiskReport().FreeBytes, int64(300_000))
	require.False(t, f.getDiskReport().Failed)
	require.NoError(t, f.readNeedle(1, 0))

	_, err = f.BeginBuild(t.Context(), f.disks[0].ID, cluster.ShardInfo{Volume: 2, Shard: 2}, 1<<20, nil)
	require.Equal(t, errcode.NoSpace, errcode.GetCode(err), "an incoming copy may not use the reserve")
	compaction, _ := f.beginReplica(f.disks[0], 1, 3, 1)
	require.Equal(t, errcode.NoSpace, errcode.GetCode(f.assignWriteReplica(3).openSink(t.Context())))
	_, err = compaction.Commit()
	require.NoError(t, err)
	f.inspectAndRemove(o.getRemovalOrder())

	require.Greater(t, f.getDiskReport().FreeBytes, int64(5<<20))
	f.createWriteReplica(4, 10)
}

func TestDiskWithPersistentErrorsFailsButStillServesReads(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	o := f.createWriteReplica(1, 1)
	f.failOperations(vfs.OpSync, "/disk/")
	o.sendRecords(1)
	require.Error(t, o.awaitOutcome())
	f.waitUntil("the disk fails", func() bool { return f.getDiskReport().Failed })
	require.ErrorContains(t, f.assignWriteReplica(2).openSink(t.Context()), "has failed")
	require.NoError(t, f.readNeedle(1, 0))
}

func TestDiskHealth(t *testing.T) {
	at := func(seconds int) clock.Instant { return clock.Instant(time.Duration(1000+seconds) * time.Second) }

	t.Run("only a burst of errors fails the disk, and an error-free period restores it", func(t *testing.T) {
		var h diskHealth
		for _, seconds := range []int{0, 400, 800, 1200} {
			require.False(t, h.recordWriteError(at(seconds)))
		}
		require.True(t, h.recordWriteError(at(1201)))
		require.False(t, h.recordWriteError(at(1500)))
		require.True(t, h.isFailed(at(1499).Add(recoveryPeriod)))
		require.False(t, h.isFailed(at(1500).Add(recoveryPeriod)))
	})
	t.Run("a disk is probed often after a slow sync, and is slow after three", func(t *testing.T) {
		var h diskHealth
		h.recordSync(time.Millisecond, at(0))
		require.Equal(t, at(0).Add(idleProbeInterval), h.getNextProbeTime(at(-5)))
		for index, latency := range []time.Duration{200, 400, 300} {
			require.Equal(t, time.Millisecond, h.getSyncLatency())
			h.recordSync(latency*time.Millisecond, at(10+index))
			require.Equal(t, at(11+index), h.getNextProbeTime(at(0)))
		}
		require.Equal(t, 200*time.Millisecond, h.getSyncLatency())
		h.recordSync(time.Millisecond, at(13))
		require.Equal(t, time.Millisecond, h.getSyncLatency())
		require.Equal(t, at(13).Add(idleProbeInterval), h.getNextProbeTime(at(0)))
	})
	t.Run("the oldest pending operation is reported", func(t *testing.T) {
		var h diskHealth
		first := h.beginOperation(at(0))
		h.beginOperation(at(1))
		require.Equal(t, 5*time.Second, h.getOldestPending(at(5)))
		h.endOperation(first)
		h.beginOperation(at(4))
		require.Equal(t, 4*time.Second, h.getOldestPending(at(5)))
	})
}

func TestConfigValidationNamesEveryBadKey(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	err := Config{ReserveFraction: 1}.Validate()
	for _, key := range []string{"reserve_fraction", "max_pending_reads", "max_pending_read_bytes", "max_open_volumes", "max_pending_append_bytes", "background.max_share"} {
		require.ErrorContains(t, err, key+" is ")
	}
}

func TestLongScanDoesNotLookLikeAHungDisk(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 150)
	f.stop()
	require.NoError(t, f.memory.Remove(o.getPath(volume.IndexSuffix)))
	reads, resumed := make(chan clock.Instant), make(chan struct{})
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && operation.Path == o.getPath(volume.DataSuffix) && operation.Offset > 0 {
			select {
			case reads <- clock.Clock{}.Now():
				<-resumed
			case <-t.Context().Done():
			}
		}
		return nil
	})
	f.startStore()
	defer close(resumed)
	f.waitUntil("the probe has ended", func() bool { return f.getDiskReport().SyncLatency > 0 })
	firstReadAt := <-reads
	resumed <- struct{}{}
	<-reads
	now := clock.Clock{}.Now()
	require.Less(t, f.disks[0].health.getOldestPending(now), now.Sub(firstReadAt))
	require.Positive(t, f.getDiskReport().OldestPending)
}
