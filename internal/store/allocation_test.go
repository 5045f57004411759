//go:build !race

package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector makes sync.Pool drop buffers, so this file is not built with it.
func TestReadsDoNotAllocate(t *testing.T) {
	t.Setenv("TMPDIR", "") // it may name a tmpfs, where every read takes the blocking path
	f := newFixtureOnDisk(t)
	f.startStore()
	f.createWriteReplica(1<<40, 3)
	require.NoError(t, f.readNeedle(1<<40, 2))
	request, shard := newReadRequest(1<<40, 2), f.ListShards(1 << 40)[0]
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		data, _ := f.TryReadNeedle(request)
		data.Release()
		data, _ = f.ReadNeedle(t.Context(), request)
		data.Release()
	}))
	require.LessOrEqual(t, testing.AllocsPerRun(1000, func() {
		data, _ := shard.readFromDisk(t.Context(), request)
		data.Release()
	}), 3.0, "a disk read allocates only the closures for its queue")
}
