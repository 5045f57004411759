package buffer

import (
	"bytes"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSizeClassesAreOrderedAndWasteAtMostAFifth(t *testing.T) {
	previousClass, previousCapacity := findSizeClass(0)
	for size := 1; size <= 1<<30; size += Alignment {
		class, capacity := findSizeClass(size)
		lastClass, _ := findSizeClass(size + Alignment - 1)
		isSameClass := class == previousClass && capacity == previousCapacity
		isNextClass := class == previousClass+1 && size == previousCapacity+1
		if class != lastClass || capacity < size || capacity-size > max(capacity/5, Alignment) || (!isSameClass && !isNextClass) {
			t.Fatalf("size %d has class %d and capacity %d, after class %d and capacity %d", size, class, capacity, previousClass, previousCapacity)
		}
		previousClass, previousCapacity = class, capacity
	}
}

func TestBuffersAreAligned(t *testing.T) {
	for size := 0; size < 1<<20; size += 3000 {
		data := Get(size)
		require.Len(t, data.Bytes, size)
		require.Zero(t, findMisalignment(data.Bytes))
		data.Release()
	}
}

func TestBufferIsNotReusedWhileReferenced(t *testing.T) {
	var workers sync.WaitGroup
	for worker := range byte(8) {
		workers.Go(func() {
			expected := bytes.Repeat([]byte{worker}, 5000)
			for range 500 {
				first := Get(len(expected))
				copy(first.Bytes, expected)
				retained := first.Slice(10, 20).Retain()
				first.Release()
				other := Get(len(expected))
				clear(other.Bytes)
				assert.Equal(t, expected[10:20], retained.Bytes)
				other.Release()
				retained.Release()
			}
		})
	}
	workers.Wait()
}

func TestExcessReleasePanics(t *testing.T) {
	data := Get(7 << 20) // no other test uses this size class
	data.Release()
	require.Panics(t, data.Release)
}

func TestSecondReleasePanicsAfterTheBlockIsReused(t *testing.T) {
	stale := Get(9<<20).Slice(0, 1) // no other test uses this size class
	stale.Release()
	reused := Get(9 << 20)
	require.Same(t, stale.Owner, reused.Owner)
	require.Panics(t, stale.Release)
	require.Panics(t, func() { stale.Retain() })
	require.NotPanics(t, reused.Release)
}

func TestRefWithoutOwnerNeedsNoCounting(t *testing.T) {
	require.NotPanics(t, func() {
		Ref{}.Retain().Release()
		Ref{Bytes: []byte("a")}.Release()
	})
}

func TestFreeBlocksStayWithinTheLimit(t *testing.T) {
	const blockSize = 1 << 20
	limit := freeBytes.Load() + 3*blockSize
	SetFreeLimit(limit)
	defer SetFreeLimit(maxFreeBytes)
	var taken []Ref
	for range 10 {
		taken = append(taken, Get(blockSize))
	}
	ReleaseAll(taken)
	require.LessOrEqual(t, freeBytes.Load(), limit)
}

func TestContiguousBuffersStartAtAHugePage(t *testing.T) {
	for _, size := range []int{0, minContiguousBytes, minContiguousBytes + 1, 6 << 20, 8 << 20, 8<<20 + 1} {
		data := GetContiguous(size)
		require.Len(t, data.Bytes, size)
		require.Zero(t, findMisalignment(data.Bytes))
		if size > minContiguousBytes && size <= 8<<20 {
			require.Zero(t, uintptr(unsafe.Pointer(&data.Bytes[0]))%hugePageBytes)
		}
		data.Release()
	}
}
