package volume

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/sys/vfs"
)

// handle is a shared descriptor for reads through the page cache. The cache and each read hold one reference.
type handle struct {
	file       vfs.File
	references atomic.Int32
	isRecent   atomic.Bool
}

func (h *handle) release() {
	if h.references.Add(-1) == 0 {
		// Closing a removed file frees its extents, which is too slow for a caller that must not block.
		go h.file.Close()
	}
}

// tryAcquireHandle returns the shard's descriptor with a new reference, or nil if it has none. It takes no lock.
func (sh *Shard) tryAcquireHandle() *handle {
	h := sh.handle.Load()
	for h != nil {
		references := h.references.Load()
		if references == 0 {
			break
		}
		if h.references.CompareAndSwap(references, references+1) {
			h.isRecent.Store(true)
			return h
		}
	}
	return nil
}

// acquireHandle is tryAcquireHandle that opens the file if necessary.
func (sh *Shard) acquireHandle() (*handle, error) {
	if h := sh.tryAcquireHandle(); h != nil {
		return h, nil
	}
	file, err := sh.openDataFile(vfs.Random)
	if err != nil {
		return nil, err
	}
	h := &handle{file: file}
	h.references.Store(1)
	// This caller may block, and closing in the background could fall behind the opens.
	if evicted := sh.disk.options.Handles.insert(sh, h); evicted != nil && evicted.references.Add(-1) == 0 {
		_ = evicted.file.Close() // read-only
	}
	return h, nil
}

// HandleCache bounds the descriptors of one or more disks, so that a store can mount more shards than it may open files.
// It evicts by the CLOCK algorithm.
type HandleCache struct {
	capacity int

	// mutex guards the fields below, and stores to Shard.handle. It is never held across I/O.
	mutex sync.Mutex
	// shards lists exactly the shards whose handle is not nil.
	shards []*Shard
	cursor int
}

// NewHandleCache returns a cache that keeps at most capacity descriptors, and at least one.
func NewHandleCache(capacity int) *HandleCache { return &HandleCache{capacity: max(capacity, 1)} }

// insert caches h, unless the shard has been closed or another read has cached a handle first. It returns the handle
// that h has displaced, if any, with the cache's reference.
func (cache *HandleCache) insert(c *Shard, h *handle) (evicted *handle) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if c.isClosed.Load() || c.handle.Load() != nil {
		return nil
	}
	h.references.Add(1)
	c.handle.Store(h)
	if len(cache.shards) < cache.capacity {
		cache.shards = append(cache.shards, c)
		return nil
	}
	for range cache.shards {
		cache.cursor = (cache.cursor + 1) % len(cache.shards)
		if !cache.shards[cache.cursor].handle.Load().isRecent.Swap(false) {
			break
		}
	}
	evicted, cache.shards[cache.cursor] = cache.shards[cache.cursor].handle.Swap(nil), c
	return evicted
}

func (cache *HandleCache) evict(c *Shard) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if h := c.handle.Swap(nil); h != nil {
		position := slices.Index(cache.shards, c)
		cache.shards = slices.Delete(cache.shards, position, position+1)
		h.release()
	}
}
