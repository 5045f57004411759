package erasure

import (
	"sort"

	"github.com/mipic/haystore/internal/cluster"
)

// PlanBounds cuts a volume into width contiguous runs of whole needles. recordLengths is indexed by sequence number
// and is zero for a deleted needle. The longest run, which sets the size of the parity, is as short as possible:
// it exceeds the mean by less than one record.
func PlanBounds(recordLengths []uint32, width int) cluster.StripeBounds {
	total := 0
	for _, length := range recordLengths {
		total += int(length)
	}
	limit := sort.Search(total, func(limit int) bool {
		return int(fillRuns(recordLengths, width, limit)[width]) == len(recordLengths)
	})
	return fillRuns(recordLengths, width, limit)
}

// fillRuns extends each run in turn for as long as it stays within limit bytes.
func fillRuns(recordLengths []uint32, width, limit int) (bounds cluster.StripeBounds) {
	next := 0
	for fragment := range width {
		for size := 0; next < len(recordLengths) && size+int(recordLengths[next]) <= limit; next++ {
			size += int(recordLengths[next])
		}
		bounds[fragment+1] = cluster.Sequence(next)
	}
	return bounds
}
