package flashcache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const recordLength, ringEntryCount = vfs.DirectAlignment - tagSize, 200

// meteredCache counts the bytes that miss the cache, and those that it writes.
type meteredCache struct {
	*Cache
	t                         *testing.T
	missedBytes, writtenBytes int64
}

func openMeteredCache(t *testing.T, fileSystem vfs.FS) *meteredCache {
	c := &meteredCache{Cache: New(Options{FS: fileSystem, TablePath: tablePath, IsStored: func(cluster.NeedleKey) bool { return true }}), t: t}
	require.NoError(t, c.Load())
	require.NoError(t, c.SetLocation(Location{Path: ringPath, CapacityBytes: ringEntryCount * vfs.DirectAlignment, MaxEntryCount: 2 * ringEntryCount}))
	t.Cleanup(c.Close)
	return c
}

func (c *meteredCache) readNeedle(sequence int) (isHit bool) {
	key := cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(sequence)}
	record, err := c.Read(key)
	require.NoError(c.t, err)
	if len(record.Bytes) > 0 {
		record.Release()
		return true
	}
	c.missedBytes += recordLength
	if candidate, isPopular := c.RecordMiss(key, recordLength); isPopular {
		writtenBytes, err := c.Admit(candidate, buffer.Ref{Bytes: make([]byte, recordLength)}, true)
		require.NoError(c.t, err)
		c.writtenBytes += writtenBytes
	}
	return false
}

func TestPopularRecordsOutlastAScanAndARestartUntilOthersArePopular(t *testing.T) {
	const popularCount = ringEntryCount * 3 / 4
	memory, scanSequence := vfs.NewMemory(), 1_000_000
	c := openMeteredCache(t, memory)
	// Each read of a popular record is followed by a record of the scan, which reads everything twice.
	measureHitShare := func(firstPopular, readCount int) (share float64) {
		for range readCount {
			if c.readNeedle(firstPopular + rand.IntN(popularCount)) {
				share += 1 / float64(readCount)
			}
			scanSequence++
			c.readNeedle(scanSequence / 2)
		}
		return share
	}
	measureHitShare(0, 10_000)
	require.Greater(t, measureHitShare(0, 5000), 0.9)
	require.LessOrEqual(t, c.writtenBytes, c.missedBytes/writeBudgetDivisor)

	c.Close()
	c = openMeteredCache(t, memory)
	require.Greater(t, measureHitShare(0, 300), 0.6)
	measureHitShare(popularCount, 20_000)
	require.Greater(t, measureHitShare(popularCount, 5000), 0.9)
}

func TestRecordsThatAreReadOnceAreSeldomWritten(t *testing.T) {
	c := openMeteredCache(t, vfs.NewMemory())
	for sequence := range 50_000 {
		c.readNeedle(sequence)
	}
	require.Less(t, c.writtenBytes, c.missedBytes/10)
}
