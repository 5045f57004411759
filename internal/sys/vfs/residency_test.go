package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A miss that started a disk read would cost a seek for every read that a busy store refuses.
func TestTryReadDoesNotFetchMissingPages(t *testing.T) {
	const pageCount = 16
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, pageCount*os.Getpagesize())
	file, err := OS{}.Open(path, Create)
	require.NoError(t, err)
	defer file.Close()
	probe, err := os.Open(path)
	require.NoError(t, err)
	defer probe.Close()
	descriptor := int(probe.Fd())

	require.NoError(t, file.WriteAt(0, content))
	require.True(t, isResident(descriptor, 100, len(content)-100))
	require.True(t, arePagesInCore(descriptor, 0, pageCount))
	require.NoError(t, file.Sync())
	require.NoError(t, file.DropCache())
	if arePagesInCore(descriptor, 0, pageCount) {
		t.Skip("the file system keeps its files in memory")
	}
	for range 100 {
		require.ErrorIs(t, file.TryReadAt(content, 0), ErrWouldBlock)
	}
	require.False(t, isResident(descriptor, 0, len(content)))
}
