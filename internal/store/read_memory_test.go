package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

func TestBurstOfClipsWaitsForReadMemoryAndLeavesRoomForImages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clipBytes, imageBytes, clipCount, readTime = 4 << 20, 1 << 20, 64, 100 * time.Millisecond
		memory, outcomes := newReadMemory(8*clipBytes), make(chan error, clipCount)
		for range clipCount {
			go func() {
				err := memory.acquireBytes(t.Context(), clipBytes, 2*time.Second)
				if err == nil {
					time.Sleep(readTime)
					memory.releaseBytes(clipBytes)
				}
				outcomes <- err
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 6*clipBytes, memory.total.GetUsed())
		require.Equal(t, readTime, errcode.GetExpectedLatency(memory.acquireBytes(t.Context(), clipBytes, readTime/2)))
		for range 2 * clipBytes / imageBytes {
			require.NoError(t, memory.acquireBytes(t.Context(), imageBytes, 0))
		}
		require.ErrorIs(t, memory.acquireBytes(t.Context(), imageBytes, 0), errDiskOverloaded)
		for range clipCount {
			require.NoError(t, <-outcomes)
		}
		require.NoError(t, newReadMemory(maxReadLength).acquireBytes(t.Context(), maxReadLength, 0), "the longest read fits alone")
	})
}
