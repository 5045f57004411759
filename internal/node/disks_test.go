package node

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDefaultDiskIsCreatedOnlyAtTheFirstStart(t *testing.T) {
	memory, config := vfs.NewMemory(), Config{ProcessConfig: ProcessConfig{DataDirectory: "/data"}}
	require.NoError(t, createDefaultDisk(memory, config))
	require.NoError(t, memory.Remove("/data/disk"))
	require.NoError(t, vfs.WriteFileAtomically(memory, "/data/"+diskRegistryFileName, nil))
	require.NoError(t, createDefaultDisk(memory, config))
	_, err := memory.ListDirectory("/data/disk")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
