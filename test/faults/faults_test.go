package faults

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestWallClockShiftLeavesMonotonicReading(t *testing.T) {
	now := time.Now()
	for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		shifted := shiftWallClock(now, offset)
		require.Equal(t, int64(offset), shifted.UnixNano()-now.UnixNano())
		require.Zero(t, shifted.Sub(now))
	}
}

func TestPowerLossUndoesOnlyUnsyncedWrites(t *testing.T) {
	fileSystem, oldPath := NewEnvironment().FS, filepath.Join(t.TempDir(), "old")
	file, err := fileSystem.Open(oldPath, vfs.Create)
	require.NoError(t, err)
	require.NoError(t, file.WriteAt(0, []byte("synced")))
	require.NoError(t, file.Sync())
	require.NoError(t, file.WriteAt(3, []byte("over"), []byte("written")))
	require.NoError(t, fileSystem.Rename(oldPath, oldPath+"-renamed"))
	require.NoError(t, file.WriteAt(14, []byte("appended")))
	require.NoError(t, file.Close())

	require.NoError(t, unsyncedWrites.files[oldPath+"-renamed"].undoWrites())
	content, err := os.ReadFile(oldPath + "-renamed")
	require.NoError(t, err)
	require.Equal(t, "synced", string(content))
}

func TestBlockedSocketIsNotWritable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	wrapped := socket.Wrap(&faultySocket{Conn: connection, address: "peer"})
	require.True(t, wrapped.IsWritable())

	plan := &getProcessPlanFile().plan
	defer plan.Store(plan.Swap(&Plan{BlockedSends: []string{"peer"}}))
	require.False(t, wrapped.IsWritable())
}

func TestSavedPlanAppliesAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plan")
	require.NoError(t, Plan{IsDiskFull: true}.Save(path))
	file := openPlanFile(path)
	require.True(t, file.getPlan().IsDiskFull)
	for delay := range time.Duration(3) {
		require.NoError(t, Plan{DiskDelay: delay}.Save(path))
		require.Equal(t, &Plan{DiskDelay: delay}, file.getPlan())
	}
}
