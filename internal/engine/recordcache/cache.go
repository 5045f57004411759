// Package recordcache keeps a store's recent and popular needle records in one ring of memory.
//
// An append is assembled in the ring and written from there with direct I/O, so caching it costs no further copy,
// and reading it costs no system call. The ring lies outside the Go heap, on huge pages where the kernel has them.
// It is overwritten in order, except for extents that are still referenced. See journal/decisions/store/record-cache.md.
//
// A record is the same in every copy of its volume and never changes, so entries need no invalidation. The cache
// knows nothing of leases and tombstones, and readers verify its bytes like any others.
package recordcache

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// maxSkipCount bounds the referenced extents that one allocation passes.
	maxSkipCount = 64
	// prefaultLength is the step in which memory is made resident ahead of the cursor.
	prefaultLength = 16 << 20
)

// Cache is safe for concurrent use.
type Cache struct {
	memory []byte

	mutex   sync.RWMutex
	records map[cluster.NeedleKey]buffer.Ref

	// allocationMutex guards the fields below. It is locked before mutex, which is not held during system calls.
	allocationMutex sync.Mutex
	// cursor is the next position to allocate. Positions only grow; modulo len(memory) they are offsets.
	cursor int
	// extents is ordered by position.
	extents []*extent
	// prefaultEnd is the offset up to which prefaulting has been started.
	prefaultEnd int
}

// extent is one allocation. Its records hold no reference, so it can be reused once readers have none.
type extent struct {
	// cache keeps the memory mapped.
	cache            *Cache
	position, length int
	references       atomic.Int32
	keys             []cluster.NeedleKey
}

func (e *extent) Retain() { e.references.Add(1) }

func (e *extent) Release() {
	if e.references.Add(-1) < 0 {
		panic("recordcache: Release without a matching reference")
	}
}

// New returns a cache of capacity bytes, which become resident as they are first used.
func New(capacity int) (*Cache, error) {
	memory, err := unix.Mmap(-1, 0, roundUpLength(capacity), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map a record cache of %d bytes: %w", capacity, err)
	}
	// The kernel may refuse either advice without harm.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_DONTDUMP)
	c := &Cache{memory: memory, records: map[cluster.NeedleKey]buffer.Ref{}}
	runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return c, nil
}

func roundUpLength(length int) int {
	return (length + buffer.Alignment - 1) / buffer.Alignment * buffer.Alignment
}

// GetBuffer is buffer.Get with memory of the ring, whose oldest records it evicts. It returns an ordinary buffer
// if size exceeds a quarter of the ring, or if readers hold too much of the ring.
func (c *Cache) GetBuffer(size int) buffer.Ref {
	length := roundUpLength(size)
	c.allocationMutex.Lock()
	defer c.allocationMutex.Unlock()
	if length > len(c.memory)/4 || !c.makeRoomLocked(length) {
		return buffer.Get(size)
	}
	added := &extent{cache: c, position: c.cursor, length: length}
	added.references.Store(1)
	c.extents = append(c.extents, added)
	c.cursor += length
	c.prefaultLocked()
	return buffer.Ref{Bytes: c.memory[added.position%len(c.memory):][:size:size], Owner: added}
}

// prefaultLocked takes the first touch of memory, which lasts milliseconds per huge page in some virtual machines,
// off the appends. It leaves a cache that is hardly used alone.
func (c *Cache) prefaultLocked() {
	start := max(c.prefaultEnd, c.cursor)
	if c.cursor < prefaultLength || start >= min(c.cursor+prefaultLength, len(c.memory)) {
		return
	}
	end := min(start+prefaultLength, len(c.memory))
	c.prefaultEnd = end
	go func() {
		_ = unix.Madvise(c.memory[start:end], unix.MADV_POPULATE_WRITE) // Linux before 5.14 refuses
		runtime.KeepAlive(c)
	}()
}

// makeRoomLocked moves the cursor to length contiguous bytes that no extent uses, and reports whether it could.
func (c *Cache) makeRoomLocked(length int) bool {
	capacity := len(c.memory)
	for skipCount := 0; skipCount < maxSkipCount; {
		if remaining := capacity - c.cursor%capacity; remaining < length {
			c.cursor += remaining
		}
		if len(c.extents) == 0 || c.extents[0].position+capacity >= c.cursor+length {
			return true
		}
		if c.tryEvictOldestLocked() {
			continue
		}
		oldest := c.extents[0]
		c.extents[0], c.extents = nil, c.extents[1:]
		oldest.position += capacity
		c.extents = append(c.extents, oldest)
		c.cursor = max(c.cursor, oldest.position+oldest.length)
		skipCount++
	}
	return false
}

// tryEvictOldestLocked fails if the oldest extent is referenced.
func (c *Cache) tryEvictOldestLocked() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := c.extents[0]
	if oldest.references.Load() > 0 {
		return false
	}
	c.extents[0], c.extents = nil, c.extents[1:]
	for _, key := range oldest.keys {
		if c.records[key].Owner == oldest {
			delete(c.records, key)
		}
	}
	return true
}

// AddRecord makes record, a slice of a result of GetBuffer, the entry for key. The caller keeps its reference.
func (c *Cache) AddRecord(key cluster.NeedleKey, record buffer.Ref) {
	if owner, isInRing := record.Owner.(*extent); isInRing {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		owner.keys = append(owner.keys, key)
		c.records[key] = record
	}
}

// FindRecord returns a new reference to the record, or an empty one.
func (c *Cache) FindRecord(key cluster.NeedleKey) buffer.Ref {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.records[key].Retain()
}

// RemoveRecord drops the entry for key, if there is one.
func (c *Cache) RemoveRecord(key cluster.NeedleKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.records, key)
}
