package store

import (
	"sync"
	"sync/atomic"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
)

// recordEntryOverhead approximates an entry's bookkeeping.
const recordEntryOverhead = 256

// recordCache keeps whole verified records that were recently appended or are often read. It holds the very
// buffers in which appends arrived, so filling it copies nothing. A record is the same in every copy of its volume
// and never changes, so entries need no invalidation; leases and tombstones are checked as for a disk read.
// Eviction is first in, first out, with a second chance for a record that was read since its last turn.
type recordCache struct {
	capacity int64

	mutex      sync.RWMutex
	entries    map[cluster.NeedleKey]*recordEntry
	head, tail *recordEntry
	size       int64
}

type recordEntry struct {
	key     cluster.NeedleKey
	record  buffer.Ref
	wasRead atomic.Bool
	next    *recordEntry
}

func getCachedSize(record buffer.Ref) int64 { return int64(cap(record.Bytes) + recordEntryOverhead) }

// hasRoomFor keeps one record from displacing most others.
func (c *recordCache) hasRoomFor(length int) bool { return int64(length) <= c.capacity/4 }

// findRecord returns a new reference to the record.
func (c *recordCache) findRecord(key cluster.NeedleKey) (_ buffer.Ref, isFound bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.entries[key]
	if entry == nil {
		return buffer.Ref{}, false
	}
	if !entry.wasRead.Load() {
		entry.wasRead.Store(true)
	}
	return entry.record.Retain(), true
}

// addRecord takes a reference of its own.
func (c *recordCache) addRecord(key cluster.NeedleKey, record buffer.Ref) {
	if !c.hasRoomFor(len(record.Bytes)) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[key] != nil {
		return
	}
	for c.size += getCachedSize(record); c.size > c.capacity && c.head != nil; {
		oldest := c.head
		c.head = oldest.next
		if oldest.wasRead.Swap(false) {
			c.enqueueLocked(oldest)
			continue
		}
		delete(c.entries, oldest.key)
		c.size -= getCachedSize(oldest.record)
		oldest.record.Release()
	}
	entry := &recordEntry{key: key, record: record.Retain()}
	c.entries[key] = entry
	c.enqueueLocked(entry)
}

func (c *recordCache) enqueueLocked(entry *recordEntry) {
	entry.next = nil
	if c.head == nil {
		c.head = entry
	} else {
		c.tail.next = entry
	}
	c.tail = entry
}

func (c *recordCache) getSize() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.size
}
