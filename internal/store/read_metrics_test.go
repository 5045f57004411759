package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDiskReadOfANeedlesFirstBytesRecordsItsAge(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 3)
	require.NoError(t, f.readNeedle(1, 0))
	f.metrics.diskReadsByTier.ages.Reset()
	previousCount := f.getDiskReport().ImageReadCounts[1]
	f.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpTryRead {
			return vfs.ErrWouldBlock
		}
		return nil
	})
	for _, offset := range []int{needle.ChunkSize, needle.HeaderSize} {
		request := newReadRequest(1, 2)
		request.Offset, request.Length = offset, 1000
		data, err := f.ReadNeedle(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, buildRecord(request.Needle)[offset:][:request.Length], data.Bytes)
		data.Release()
		require.Equal(t, offset == needle.HeaderSize, f.metrics.diskReadsByTier.ages.DeleteLabelValues("image", "hard_disk"))
	}
	require.Positive(t, f.getDiskReport().ReadLatencySum)
	require.Equal(t, [2]int64{0, previousCount + 1}, f.getDiskReport().ImageReadCounts)
}
