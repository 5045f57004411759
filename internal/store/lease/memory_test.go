package lease

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

// The budget for index and tombstones is 2 bytes per needle, of which the index of images takes about 1.5.
func TestTombstonesCostAboutOneBitPerNeedle(t *testing.T) {
	const volumeCount, needlesPerVolume = 200, 31_250
	random := rand.New(rand.NewPCG(1, 0))
	var deleted []uint32
	for sequence := range uint32(needlesPerVolume) {
		if random.IntN(4) == 0 {
			deleted = append(deleted, sequence)
		}
	}
	bitmap := roaring.BitmapOf(deleted...)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // pooled memory survives one collection
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}

	heapBefore := measureHeap()
	m := newMachine(cluster.SiteA, [2]int{1, 1}, random)
	for id := range cluster.VolumeID(volumeCount) {
		m.acquireVolume(id, 0).tombstones.addBitmap(bitmap)
	}
	bytesPerNeedle := float64(measureHeap()-heapBefore) / (volumeCount * needlesPerVolume)
	runtime.KeepAlive(m)
	t.Logf("%.3f bytes per needle", bytesPerNeedle)
	require.Less(t, bytesPerNeedle, 0.16)
}
