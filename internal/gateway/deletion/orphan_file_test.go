package deletion

import (
	"encoding/hex"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

var sampleOrphans = []cluster.NeedleKey{{Volume: 1, Sequence: 2}, {Volume: 3, Sequence: 4}, {Volume: 5, Sequence: 6}}

func TestOrphansSurviveACrashUntilTheyAreCommitted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, memory := newFixture(t), vfs.NewMemory()
		listReplayed := func() []cluster.NeedleKey {
			restarted := NewBatcher(f.directory, f.link, slog.New(slog.DiscardHandler))
			restarted.LoadOrphans(memory.CloneAfterPowerLoss(0, 1), "/")
			return restarted.orphans
		}
		waitUntilReplayed := func(expected []cluster.NeedleKey) {
			waittest.WaitUntil(t, "the file has the queue", func() bool { return slices.Equal(expected, listReplayed()) })
		}
		f.LoadOrphans(memory, "/")
		f.startLoop(f.Run)
		f.DiscardNeedles(sampleOrphans[:2]...)
		call := f.receiveCall()
		f.DiscardNeedles(sampleOrphans[2])
		waitUntilReplayed(sampleOrphans)
		call.answer <- nil
		waitUntilReplayed(sampleOrphans[2:])
		f.receiveCall().answer <- nil
		waitUntilReplayed(nil)
	})
}

func TestDurablyDiscardedNeedlesSurviveAPowerLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, memory := newFixture(t), vfs.NewMemory()
		f.LoadOrphans(memory, "/")
		f.startLoop(f.mirrorOrphans)
		for index, orphan := range sampleOrphans {
			f.DiscardNeedlesDurably(t.Context(), orphan)
			require.Equal(t, sampleOrphans[:index+1], readOrphansAfterPowerLoss(f.file, memory.CloneAfterPowerLoss(0, 0)))
		}
	})
}

func TestFailedWriteOfTheOrphanFileIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher, memory := NewBatcher(nil, nil, slog.New(slog.DiscardHandler)), vfs.NewMemory()
		var hasSpace atomic.Bool
		batcher.file = &orphanFile{path: "/orphans", fileSystem: vfs.WithHook(memory, func(vfs.Operation) error {
			if hasSpace.Load() {
				return nil
			}
			return syscall.ENOSPC
		})}
		go batcher.mirrorOrphans(t.Context())
		batcher.DiscardNeedles(sampleOrphans...)
		synctest.Wait()
		hasSpace.Store(true)
		time.Sleep(2 * orphanFileBackoff)
		require.Equal(t, sampleOrphans, readOrphansAfterPowerLoss(batcher.file, memory.CloneAfterPowerLoss(0, 0)))
	})
}

func readOrphansAfterPowerLoss(file *orphanFile, survivor vfs.FS) []cluster.NeedleKey {
	encoded, _ := vfs.ReadFile(survivor, file.path) // a missing file has no records
	return parseOrphans(encoded, file.salt)
}

func TestPowerLossDuringARewriteKeepsTheQueuedOrphans(t *testing.T) {
	memory, keys := vfs.NewMemory(), make([]cluster.NeedleKey, 200)
	for index := range keys {
		keys[index].Sequence = cluster.Sequence(index)
	}
	file, expected := &orphanFile{path: "/orphans"}, keys[:0]
	checkPowerLoss := func(vfs.Operation) error {
		for seed := range uint64(8) {
			require.Subset(t, readOrphansAfterPowerLoss(file, memory.CloneAfterPowerLoss(seed, 0.5)), expected)
		}
		return nil
	}
	file.fileSystem = vfs.WithHook(memory, checkPowerLoss)
	savedEnd := 0
	for _, queue := range []struct{ start, end int }{{0, 100}, {40, 120}, {120, 120}, {120, 180}, {150, 200}} {
		expected = keys[queue.start:savedEnd]
		require.NoError(t, file.writeRecords(0, keys[queue.start:queue.end]))
		expected, savedEnd = keys[queue.start:queue.end], queue.end
		require.NoError(t, checkPowerLoss(vfs.Operation{}))
	}
}

func TestDurableDiscardCommitsTheTombstoneIfTheDiskStalls(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, returned := newFixture(t), make(chan struct{})
		f.startLoop(f.sendOrdinaryBatches) // nothing writes the file, or sends the queue
		go func() {
			f.DiscardNeedlesDurably(t.Context(), sampleOrphans...)
			close(returned)
		}()
		call := f.receiveCall()
		require.Equal(t, sampleOrphans, call.needles)
		call.answer <- nil
		<-returned
	})
}

func TestOrphanRecordsArePinnedAndVerifiedSingly(t *testing.T) {
	encoded := encodeOrphans(sampleOrphans, computeOrphanSalt("c1"))
	require.Equal(t, "0100000000000000020000001e0b8644", hex.EncodeToString(encoded[:orphanRecordSize]))
	require.Empty(t, parseOrphans(encoded, computeOrphanSalt("c2")))
	for bit := range 8 * orphanRecordSize {
		damaged := slices.Clone(encoded[:len(encoded)-1])
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, sampleOrphans[1:2], parseOrphans(damaged, computeOrphanSalt("c1")))
	}
}
