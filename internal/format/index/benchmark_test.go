package index

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
)

func measureHeapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLocate looks up uniformly random images in one store's indexes, each of a full 32 GiB volume.
// Each lookup depends on the previous result, so the time is a latency, with its cache misses.
func BenchmarkLocate(b *testing.B) {
	const needlesPerVolume = 228_000
	for _, millions := range []int{1, 50, 500} {
		b.Run(fmt.Sprintf("needles=%dM", millions), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			heapBefore := measureHeapBytes()
			indexes := make([]*Index, (millions*1_000_000+needlesPerVolume-1)/needlesPerVolume)
			for number := range indexes {
				builder := NewBuilder(0)
				for range needlesPerVolume {
					if err := builder.Append(drawImageLength(random)); err != nil {
						b.Fatal(err)
					}
				}
				var err error
				if indexes[number], err = Parse(builder.Finish().AppendTo(nil)); err != nil {
					b.Fatal(err)
				}
			}
			heapBytes := measureHeapBytes() - heapBefore
			var extent Extent
			for b.Loop() {
				choice := random.Uint64() + uint64(extent.Length)<<32
				extent, _ = indexes[choice>>32%uint64(len(indexes))].Locate(cluster.Sequence(uint32(choice) % needlesPerVolume))
			}
			b.ReportMetric(heapBytes/float64(len(indexes)*needlesPerVolume), "heap-B/needle")
		})
	}
}

// BenchmarkAppendAndSnapshot is the index's share of a group commit of one needle.
func BenchmarkAppendAndSnapshot(b *testing.B) {
	builder := NewBuilder(0)
	for b.Loop() {
		if builder.Append(300*unitSize) != nil {
			builder = NewBuilder(0)
		}
		builder.TakeSnapshot()
	}
}
