package recordcache

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const testCapacity = 32 * buffer.Alignment

func buildKey(number int) cluster.NeedleKey {
	return cluster.NeedleKey{Sequence: cluster.Sequence(number)}
}

func buildContent(number, size int) []byte { return bytes.Repeat([]byte{byte(number)}, size) }

// addRecord returns the caller's reference.
func addRecord(c *Cache, number, size int) buffer.Ref {
	record := c.GetBuffer(size)
	copy(record.Bytes, buildContent(number, size))
	c.AddRecord(buildKey(number), record)
	return record
}

func TestEntriesAndReferencesAreNeverOverwritten(t *testing.T) {
	type reference struct {
		buffer.Ref
		number int
	}
	rapid.Check(t, func(t *rapid.T) {
		c, err := New(testCapacity)
		require.NoError(t, err)
		var held []reference
		checkContent := func(record buffer.Ref, number int) {
			require.True(t, bytes.Equal(buildContent(number, len(record.Bytes)), record.Bytes), "record %d", number)
		}
		for range 300 {
			number := rapid.IntRange(0, 40).Draw(t, "number")
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action < 6:
				addRecord(c, number, rapid.IntRange(1, testCapacity/3).Draw(t, "size")).Release()
			case action < 8:
				held = append(held, reference{c.FindRecord(buildKey(number)), number})
			case len(held) > 0:
				index := number % len(held)
				held[index].Release()
				held = slices.Delete(held, index, index+1)
			}
			for _, reference := range held {
				checkContent(reference.Ref, reference.number)
			}
			for key, record := range c.records {
				checkContent(record, int(key.Sequence))
			}
		}
	})
}

func TestOldestUnreferencedRecordsAreEvicted(t *testing.T) {
	c, err := New(testCapacity)
	require.NoError(t, err)
	defer addRecord(c, 0, buffer.Alignment).Release()
	for number := 1; number < 100; number++ {
		addRecord(c, number, buffer.Alignment).Release()
	}
	for number := range 100 {
		require.Equal(t, number == 0 || number >= 69, c.FindRecord(buildKey(number)).Bytes != nil, "record %d", number)
	}
}

func TestFullyReferencedRingFallsBackAndRecovers(t *testing.T) {
	c, err := New(testCapacity)
	require.NoError(t, err)
	var held []buffer.Ref
	for number := range 33 {
		held = append(held, addRecord(c, number, buffer.Alignment))
	}
	require.Empty(t, c.FindRecord(buildKey(32)).Bytes)
	buffer.ReleaseAll(held)
	addRecord(c, 33, 10).Release()
	require.Equal(t, buildContent(33, 10), c.FindRecord(buildKey(33)).Bytes)
}
