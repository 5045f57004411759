package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/index"
)

func TestPurgeBatchCountsEachBlockOnce(t *testing.T) {
	var records []purgedRecord
	for block := range 3000 {
		for position := range 2 {
			records = append(records, purgedRecord{index.Extent{Offset: int64(block*8192 + position*512), Length: 512}, uint32(len(records))})
		}
	}
	batches := groupPurgeBatches(records)
	require.Len(t, batches, 2)
	require.LessOrEqual(t, batches[0].byteCount, int64(maxPurgeBatchBytes))
	require.EqualValues(t, 3000*4096, batches[0].byteCount+batches[1].byteCount-4096, "one block is in both batches")
}
