package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (f *fixture) tryAddDisk(path string) error {
	_, err := f.addDisk(f.t.Context(), protocol.OpenDiskRequest{AddDiskRequest: protocol.AddDiskRequest{Path: path, IsFlash: true}, Process: f.node.Process})
	return err
}

func (f *fixture) releaseLastDisk() {
	disks := f.ListDisks()
	_, err := f.releaseDisk(f.t.Context(), protocol.ReleaseDiskRequest{Process: f.node.Process, Disk: disks[len(disks)-1].ID})
	require.NoError(f.t, err)
}

func TestHungDiskIsReleasedAtOnceAndKeepsItsShards(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 1)
	stalled := f.stallOperations(vfs.OpWrite, volume.DataSuffix)
	o.sendRecords(1)
	f.waitUntilBlocked(stalled, 1)
	f.releaseLastDisk()
	require.Empty(t, f.exchangeHeartbeat(protocol.HeartbeatResponse{}).Disks)
	require.ErrorIs(t, f.readNeedleOnce(1, 0), errcode.ErrNotHeld)
	require.ErrorIs(t, f.tryAddDisk("/disk"), vfs.ErrLocked, "a write is still pending")

	stalled.resume()
	require.Error(t, o.awaitOutcome())
	f.waitUntil("the disk is unlocked", func() bool { return f.tryAddDisk("/disk") == nil })
	require.Len(t, f.fetchInventory(), 1)
	require.NoError(t, f.readNeedle(1, 0))
}

func TestAddedDiskOutlastsRestartsUntilItIsReleased(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.RegistryPath = "/data/disks.json"
	f.startStore()
	require.ErrorContains(t, f.tryAddDisk("relative"), "absolute")
	require.NoError(t, vfs.CreateDirectories(f.memory, "/added"))
	for _, path := range []string{"/added", "/added/"} {
		require.NoError(t, f.tryAddDisk(path))
	}
	f.restartAfterPowerLoss()
	require.Len(t, f.ListDisks(), 2)
	require.True(t, f.ListDisks()[1].getReport().IsFlash)
	f.releaseLastDisk()
	f.restartAfterPowerLoss()
	require.Len(t, f.ListDisks(), 1)
}
