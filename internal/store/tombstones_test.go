package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const tombstonePath = "/disk/" + tombstonefile.Name

func loadSavedTombstones(memory *vfs.Memory) tombstonefile.Contents {
	encoded, _ := vfs.ReadFile(memory, tombstonePath)
	contents, _ := tombstonefile.Parse(encoded)
	return contents
}

func (f *fixture) deleteAndWait(id cluster.VolumeID, sequence uint32) {
	f.directories[cluster.SiteA].deleteNeedles(id, sequence)
	f.waitUntil("the store has the tombstone", func() bool { return f.leases.GetTombstones(id).Contains(sequence) })
}

func TestTombstonesAreSyncedInBatchesAndOnlyChangesAreFetched(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createWriteReplica(1, 12)
	f.deleteAndWait(1, 0)
	f.waitUntil("the file exists", func() bool { return loadSavedTombstones(f.memory).Cursor.Version > 0 })
	var syncCount atomic.Int32
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpSync && strings.HasPrefix(operation.Path, tombstonePath) {
			syncCount.Add(1)
		}
		return nil
	})
	for sequence := range uint32(9) {
		f.deleteAndWait(1, 1+sequence)
	}
	f.waitUntil("the tombstones are durable", func() bool {
		saved := loadSavedTombstones(f.memory.CloneAfterPowerLoss(1, 0)).Volumes[1].Tombstones
		return saved != nil && saved.GetCardinality() == 10
	})
	require.Less(t, syncCount.Load(), int32(5))

	directory := f.directories[cluster.SiteA]
	f.stop()
	directory.runLocked(func() { directory.sentCount = 0 })
	directory.deleteNeedles(1, 10)
	f.restartAfterPowerLoss()
	f.waitUntilReady()
	require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrDeleted)
	require.ErrorIs(t, f.readNeedle(1, 10), errcode.ErrDeleted)
	require.NoError(t, f.readNeedle(1, 11))
	directory.runLocked(func() { require.Equal(t, 1, directory.sentCount) })
}

func TestUnusableTombstoneFileIsFetchedAgainAndReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createWriteReplica(1, 2)
	f.deleteAndWait(1, 0)
	f.stop()
	intact, err := vfs.ReadFile(f.memory, tombstonePath)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, intact[:40], []byte(strings.Replace(string(intact), "tombstones 1", "tombstones 2", 1))} {
		require.NoError(t, vfs.WriteFileAtomically(f.memory, tombstonePath, content))
		f.restartAfterPowerLoss()
		f.waitUntilReady()
		require.ErrorIs(t, f.readNeedle(1, 0), errcode.ErrDeleted)
		require.NoError(t, f.readNeedle(1, 1))
		f.stop()
		require.True(t, loadSavedTombstones(f.memory).Volumes[1].Tombstones.Contains(0))
	}
}

func TestReturningStoreRepeatsTheDeletesThatARestoreLacks(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for id := range cluster.VolumeID(2) {
		f.createWriteReplica(id, 2)
	}
	f.deleteAndWait(0, 0)
	f.deleteAndWait(0, 1)
	f.deleteAndWait(1, 0)
	f.stop()
	directory := f.directories[cluster.SiteA]
	directory.runLocked(func() { directory.incarnation, directory.log = 2, map[cluster.VolumeID][]versionedSet{} })
	directory.deleteNeedles(0, 0)
	f.restartAfterPowerLoss()
	f.waitUntil("the directory has the tombstones", func() (isComplete bool) {
		directory.runLocked(func() {
			isComplete = directory.getTombstones(0, 0).Contains(1) && directory.getTombstones(1, 0).Equals(roaring.BitmapOf(0))
		})
		return isComplete
	})
	f.waitUntilReady() // the report can precede the mount of the shards
	require.NoError(t, f.readNeedle(1, 1))
}

func TestVolumeListingHasTheTombstonesOfAnEmptiedVolumeAfterARestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	emptied, moved := f.createWriteReplica(1, 2), f.createWriteReplica(2, 2)
	f.deleteAndWait(2, 1)
	f.inspectAndRemove(moved.getRemovalOrder())
	// The order overtakes the tombstones that caused it.
	f.directories[cluster.SiteA].setDown(true)
	f.directories[cluster.SiteA].deleteNeedles(1, 0, 1)
	f.inspectAndRemove(emptied.getRemovalOrder())
	f.directories[cluster.SiteA].setDown(false)
	f.waitUntil("only the emptied volume is saved", func() bool {
		saved := loadSavedTombstones(f.memory)
		return len(saved.Emptied) == 1 && len(saved.Volumes) == 0
	})
	f.stop()
	f.restartAfterPowerLoss()
	response, err := f.listStoreVolumes(t.Context(), protocol.PageRequest{})
	require.NoError(t, err)
	expected := protocol.ListedVolume{ID: 1, IsRemoved: true, Tombstones: metadata.EncodeBitmap(roaring.BitmapOf(0, 1))}
	require.Equal(t, []protocol.ListedVolume{expected}, response.Volumes)
}

// A saved cursor is the only evidence of a rollback of both directories while the holders of a lost tombstone are down.
func TestCursorWithoutATombstoneIsSavedAfter30Seconds(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createWriteReplica(1, 1)
	f.deleteAndWait(1, 0)
	f.stop()
	saver := &f.disks[0].tombstones
	saver.savedCursor.Version--
	for _, age := range []time.Duration{29 * time.Second, 30 * time.Second} {
		hasWritten, err := saver.writeFrame(saver.savedAt.Add(age), false)
		require.NoError(t, err)
		require.Equal(t, age == 30*time.Second, hasWritten, age)
	}
}
