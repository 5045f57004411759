package buffer

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// classesPerDoubling bounds the unused part of a block to a fifth.
	classesPerDoubling = 4
	// maxFreeBytes bounds the free blocks of all classes.
	maxFreeBytes = 256 << 20
	// trimInterval is how long a free block may stay unused before it is left to the garbage collector.
	trimInterval = 10 * time.Second
)

// block is a pooled allocation of one size class.
type block struct {
	memory     []byte
	list       *freeList
	references atomic.Int32
	// generation counts the times that the block was freed.
	generation atomic.Uint32
}

func (b *block) Retain() { b.references.Add(1) }

func (b *block) Release() {
	switch references := b.references.Add(-1); {
	case references == 0:
		b.generation.Add(1)
		b.list.putBlock(b)
	case references < 0:
		panic("buffer: Release without a matching Get or Retain")
	}
}

// freeList holds the free blocks of one size class. sync.Pool would drop them at every second collection, and
// replacing them causes page faults and the next collection.
type freeList struct {
	mutex sync.Mutex
	// blocks is a stack, so that the block in use is likely to be in the processor's cache.
	blocks []*block
	// unusedCount blocks at the bottom of the stack have not been taken since the last trim.
	unusedCount int
	// isTrimScheduled is set whenever blocks is not empty.
	isTrimScheduled bool
}

var (
	freeLists [classesPerDoubling * 32]freeList
	freeBytes atomic.Int64
	// freeLimit is zero until SetFreeLimit.
	freeLimit atomic.Int64
)

// SetFreeLimit lowers the bound of the process's free blocks to byteCount.
func SetFreeLimit(byteCount int64) { freeLimit.Store(min(byteCount, maxFreeBytes)) }

// Get returns an aligned buffer of size bytes with arbitrary contents. Its capacity is that of its size class.
func Get(size int) Ref {
	class, capacity := findSizeClass(size)
	return freeLists[class].getBuffer(size, capacity, allocateAligned)
}

func (l *freeList) getBuffer(size, capacity int, allocate func(capacity int) []byte) Ref {
	taken := l.takeBlock()
	if taken == nil {
		taken = &block{memory: allocate(capacity), list: l}
	}
	taken.references.Store(1)
	return Ref{Bytes: taken.memory[:size], Owner: taken, generation: taken.generation.Load()}
}

func (l *freeList) takeBlock() *block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.blocks) - 1
	if last < 0 {
		return nil
	}
	taken := l.blocks[last]
	l.blocks, l.unusedCount = slices.Delete(l.blocks, last, last+1), min(l.unusedCount, last)
	freeBytes.Add(-int64(len(taken.memory)))
	return taken
}

func (l *freeList) putBlock(free *block) {
	if size := int64(len(free.memory)); freeBytes.Add(size) > cmp.Or(freeLimit.Load(), maxFreeBytes) {
		freeBytes.Add(-size)
		// The pages of a large block would stay resident until long after the next collection.
		if size >= minContiguousBytes {
			_ = unix.Madvise(free.memory, unix.MADV_DONTNEED)
		}
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blocks = append(l.blocks, free)
	if !l.isTrimScheduled {
		l.isTrimScheduled = true
		time.AfterFunc(trimInterval, l.trimBlocks)
	}
}

func (l *freeList) trimBlocks() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, unused := range l.blocks[:l.unusedCount] {
		freeBytes.Add(-int64(len(unused.memory)))
	}
	l.blocks = slices.Delete(l.blocks, 0, l.unusedCount)
	l.unusedCount = len(l.blocks)
	if l.isTrimScheduled = len(l.blocks) > 0; l.isTrimScheduled {
		time.AfterFunc(trimInterval, l.trimBlocks)
	}
}

func findSizeClass(size int) (class, capacity int) {
	lastPage := max(size-1, 0) / Alignment
	shift := max(bits.Len(uint(lastPage))-bits.Len(classesPerDoubling), 0)
	step := lastPage >> shift
	return shift*classesPerDoubling + step, (step + 1) << shift * Alignment
}

func allocateAligned(capacity int) []byte {
	memory := make([]byte, capacity)
	if findMisalignment(memory) == 0 {
		return memory
	}
	memory = make([]byte, capacity+Alignment)
	start := (Alignment - findMisalignment(memory)) % Alignment
	return memory[start : start+capacity : start+capacity]
}

func findMisalignment(memory []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % Alignment)
}
