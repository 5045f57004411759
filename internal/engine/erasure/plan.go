package erasure

import (
	"sort"

	"github.com/mipic/haystore/internal/cluster"
)

// PlanBounds cuts a volume into four contiguous runs of whole needles. recordLengths is indexed by sequence number
// and is zero for a deleted needle. The longest run, which sets the size of the parity, is as short as possible:
// it exceeds a quarter of the total by less than one record.
func PlanBounds(recordLengths []uint32) [cluster.DataFragments + 1]cluster.Sequence {
	total := 0
	for _, length := range recordLengths {
		total += int(length)
	}
	limit := sort.Search(total, func(limit int) bool {
		return int(fillRuns(recordLengths, limit)[cluster.DataFragments]) == len(recordLengths)
	})
	return fillRuns(recordLengths, limit)
}

// fillRuns extends each run in turn for as long as it stays within limit bytes.
func fillRuns(recordLengths []uint32, limit int) (bounds [cluster.DataFragments + 1]cluster.Sequence) {
	next := 0
	for fragment := range cluster.DataFragments {
		for size := 0; next < len(recordLengths) && size+int(recordLengths[next]) <= limit; next++ {
			size += int(recordLengths[next])
		}
		bounds[fragment+1] = cluster.Sequence(next)
	}
	return bounds
}
