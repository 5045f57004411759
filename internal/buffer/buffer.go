// Package buffer provides pooled, reference-counted byte buffers, so that one copy of a needle can serve a
// socket, a disk and a cache at once.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment is the memory alignment of a new buffer, which suits direct I/O.
const Alignment = 4096

// Owner counts the references to a region of memory.
type Owner interface {
	Retain()
	Release()
}

// Ref is a counted reference to bytes. The zero value is empty and valid. Bytes are read-only once a second
// reference exists, and must not be used after Release.
type Ref struct {
	Bytes []byte
	Owner Owner // nil for memory that the garbage collector manages
}

// Retain returns an additional reference, which needs its own Release.
func (r Ref) Retain() Ref {
	if r.Owner != nil {
		r.Owner.Retain()
	}
	return r
}

// Release drops the reference.
func (r Ref) Release() {
	if r.Owner != nil {
		r.Owner.Release()
	}
}

// Slice narrows the reference to Bytes[start:end] without changing the count.
func (r Ref) Slice(start, end int) Ref { return Ref{Bytes: r.Bytes[start:end], Owner: r.Owner} }

// RetainAll adds a reference to each of refs, and returns refs.
func RetainAll(refs []Ref) []Ref {
	for _, ref := range refs {
		ref.Retain()
	}
	return refs
}

// ReleaseAll drops a reference to each of refs, and returns the list emptied for reuse.
func ReleaseAll(refs []Ref) []Ref {
	for _, ref := range refs {
		ref.Release()
	}
	clear(refs)
	return refs[:0]
}

// block is a pooled allocation of one size class.
type block struct {
	memory     []byte
	class      int
	references atomic.Int32
}

func (b *block) Retain() { b.references.Add(1) }

func (b *block) Release() {
	switch references := b.references.Add(-1); {
	case references == 0:
		pools[b.class].Put(b)
	case references < 0:
		panic("buffer: Release without a matching Get or Retain")
	}
}

// classesPerDoubling bounds the unused part of a block to a fifth.
const classesPerDoubling = 4

var pools [classesPerDoubling * 32]sync.Pool

// Get returns an aligned buffer of size bytes with arbitrary contents. Its capacity is that of its size class.
func Get(size int) Ref {
	class, capacity := findSizeClass(size)
	pooled, _ := pools[class].Get().(*block)
	if pooled == nil {
		pooled = &block{memory: allocateAligned(capacity), class: class}
	}
	pooled.references.Store(1)
	return Ref{Bytes: pooled.memory[:size], Owner: pooled}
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
