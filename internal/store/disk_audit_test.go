package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// startAuditFixture returns a store with one closed replica, and a function that audits its disk against that state.
func startAuditFixture(t *testing.T) (*fixture, *writeReplica, func() protocol.DiskConfirmation) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 3)
	recorded := protocol.RecordedDisk{Disk: f.getDiskReport().Disk, Digest: &metadata.InventoryDigest{}}
	recorded.Digest.AddShard(o.closeAndAwaitReport())
	f.waitUntilReady()
	auditDisk := func() protocol.DiskConfirmation {
		response, err := f.confirmShards(t.Context(), protocol.ConfirmShardsRequest{Process: f.node.Process, Disks: []protocol.RecordedDisk{recorded}})
		require.NoError(t, err)
		return response.Disks[0]
	}
	require.Equal(t, protocol.DiskConfirmation{Unchanged: math.MaxUint64}, auditDisk())
	return f, o, auditDisk
}

func TestAuditFindsAFileThatChangedUnderTheRunningStore(t *testing.T) {
	for name, changeFile := range map[string]func(vfs.FS, string) error{
		"removed": vfs.FS.Remove,
		"truncated": func(memory vfs.FS, path string) error {
			return vfs.WriteFileAtomically(memory, path, make([]byte, 4096))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, o, auditDisk := startAuditFixture(t)
			require.NoError(t, changeFile(f.memory, o.getPath(volume.DataSuffix)))
			reports := auditDisk().Shards
			require.Len(t, reports, 1)
			require.True(t, reports[0].Damaged)
		})
	}
}

func TestAuditDoesNotCountAShardThatWasShortAtTheMount(t *testing.T) {
	f, o, auditDisk := startAuditFixture(t)
	contents, err := vfs.ReadFile(f.memory, o.getPath(volume.DataSuffix))
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomically(f.memory, o.getPath(volume.DataSuffix), contents[:4096]))
	f.restartAfterPowerLoss()
	f.waitUntilReady()
	reports := auditDisk().Shards
	require.Len(t, reports, 1)
	require.True(t, reports[0].Damaged)
	require.False(t, f.ListShards(1)[0].IsDamaged(), "it can still be patched")
}

func TestAuditDoesNotCountAShardDuringItsRepair(t *testing.T) {
	f, _, auditDisk := startAuditFixture(t)
	endRepair := f.ListShards(1)[0].BeginRepair()
	require.True(t, auditDisk().Shards[0].Damaged)
	endRepair()
	require.Empty(t, auditDisk().Shards)
}

func TestAuditListsForeignFiles(t *testing.T) {
	f, _, auditDisk := startAuditFixture(t)
	f.writeFile("/disk", "notes\xff", "")
	f.writeFile("/disk/volumes", "old.vol.bak", "")
	require.Equal(t, []string{"notes?", "volumes/old.vol.bak"}, auditDisk().OtherFiles)
}

func TestHungDiskConfirmsNothing(t *testing.T) {
	t.Parallel()
	f, _, auditDisk := startAuditFixture(t)
	stalled := f.stallOperations(vfs.OpListDirectory, "/disk")
	for range 2 {
		require.Contains(t, auditDisk().Problem, "does not respond")
	}
	require.EqualValues(t, 1, stalled.blockedCount.Load())
}

func TestAnotherProcessAtTheAddressConfirmsNothing(t *testing.T) {
	f := startFixture(t)
	_, err := f.confirmShards(t.Context(), protocol.ConfirmShardsRequest{Process: f.node.Process + 1})
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
}
