package flashcache

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// BenchmarkCache has the entries of a ring of 34 GB, of which only one has bytes.
func BenchmarkCache(b *testing.B) {
	const entryCount, imageLength = 350_000, 150_000
	directory := b.TempDir()
	options := Options{FS: vfs.OS{}, TablePath: filepath.Join(directory, "keys"), IsStored: func(cluster.NeedleKey) bool { return true }}
	c := New(options)
	require.NoError(b, c.Load())
	require.NoError(b, c.SetLocation(Location{Path: filepath.Join(directory, "ring"), CapacityBytes: 1 << 30, MaxEntryCount: entryCount}))
	defer c.Close()
	c.policy.budgetBytes = 1 << 30
	_, err := c.Admit(Candidate{}, buffer.Ref{Bytes: make([]byte, imageLength)}, true)
	require.NoError(b, err)
	for index := range entryCount {
		require.NoError(b, c.publishEntry(&entry{key: cluster.NeedleKey{Volume: 1 + rand.N[cluster.VolumeID](2000), Sequence: cluster.Sequence(index)}, length: 1}))
	}
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			record, err := c.Read(cluster.NeedleKey{})
			require.NoError(b, err)
			record.Release()
		}
	})
	b.Run("miss", func(b *testing.B) {
		for b.Loop() {
			c.RecordMiss(cluster.NeedleKey{Volume: rand.N[cluster.VolumeID](1 << 40)}, imageLength)
		}
	})
	b.Run("erase", func(b *testing.B) {
		for b.Loop() {
			resume, err := c.Erase(1, func(cluster.NeedleKey) bool { return false })
			require.NoError(b, err)
			resume()
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loaded := New(options)
			require.NoError(b, loaded.Load())
			loaded.Close()
		}
	})
}
