package source

import (
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
)

// UseLowMemory sets Options.HasLowMemory. No read of a record may have begun.
func (s *Set) UseLowMemory() { s.options.HasLowMemory = true }

// FitMemory makes the areas of indexes hold pieces of records if EstimateWindowMemory exceeds maxBytes. A large record is
// then read twice. It requires low memory, and that no AreaReader is open.
func (s *Set) FitMemory(indexes []*index.Index, maxBytes int64) {
	if s.EstimateWindowMemory(indexes) > maxBytes {
		s.wholeRecords = semaphore.NewWeighted(1)
	}
}

func (s *Set) usesPieces() bool { return s.wholeRecords != nil }

// EstimateWindowMemory returns the bytes that ProduceWindows holds for indexes if it has to decode two areas.
func (s *Set) EstimateWindowMemory(indexes []*index.Index) (byteCount int64) {
	width := max(len(indexes), cluster.NarrowWidth)
	var batchCount, maxAreaBytes, wholeRecordBytes int64 = remoteBatchConcurrency + 1, 0, 0
	if s.options.HasLowMemory {
		batchCount = 1
	}
	for _, area := range indexes {
		if area == nil {
			continue
		}
		batchBytes := int64(iosched.MaxRequestBytes)
		for _, record := range area.IterateFrom(area.GetFirst()) {
			batchBytes = max(batchBytes, record.Length)
		}
		if s.usesPieces() {
			batchBytes, wholeRecordBytes = pieceBytes+s.getGapBudget(), max(wholeRecordBytes, batchBytes)
		}
		byteCount += min(batchCount*batchBytes, area.GetAreaBytes())
		maxAreaBytes = max(maxAreaBytes, area.GetAreaBytes())
	}
	return byteCount + wholeRecordBytes + int64(cluster.ParityFragments*width)*min(int64(s.options.getDecodeWindowBytes(width)), maxAreaBytes) +
		int64(width+cluster.ParityFragments)*min(WindowBytes, maxAreaBytes)
}
