package flashcache

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// EntryMemoryBytes is the memory that each of Location.MaxEntryCount takes, with its share of the sketch.
const EntryMemoryBytes = 160

// Options are the dependencies of a Cache.
type Options struct {
	FS        vfs.FS
	TablePath string
	// IsStored reports whether the hard disk has the needle, and may go on caching it. It must not call the cache.
	IsStored func(cluster.NeedleKey) bool
}

// entry describes a record in the ring.
type entry struct {
	key    cluster.NeedleKey
	secret [secretSize]byte
	offset int64
	length int32
	// slot is the index in the key table, or noSlot once the entry has been removed. It needs tableMutex.
	slot int32
	// readCount and isUnreadable need mutex.
	readCount    uint8
	isUnreadable bool
}

// Cache is safe for concurrent use, except that calls of Load, SetLocation and Admit must not overlap.
type Cache struct {
	options Options

	// tableMutex is held during I/O on the hard disk, but never on flash. It is locked before mutex.
	tableMutex sync.Mutex
	table      keyTable
	// pauseCounts has the volumes of which nothing may be admitted.
	pauseCounts map[cluster.VolumeID]int

	// mutex is never held during I/O. A change of entries needs both mutexes.
	mutex   sync.Mutex
	entries map[cluster.NeedleKey]*entry
	ring    ring
	policy  admissionPolicy
}

// New returns a cache that needs Load before any other call but Contains, Read and RecordMiss.
func New(options Options) *Cache {
	return &Cache{
		options: options, table: keyTable{fileSystem: options.FS, path: options.TablePath},
		pauseCounts: map[cluster.VolumeID]int{}, entries: map[cluster.NeedleKey]*entry{},
	}
}

// Load reads the key table, and erases the entries for which IsStored is false. After an error the cache is empty.
func (c *Cache) Load() error {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	loaded, err := c.table.loadEntries()
	entries := make(map[cluster.NeedleKey]*entry, len(loaded))
	var kept []*entry
	for _, added := range loaded {
		if entries[added.key] != nil || !c.options.IsStored(added.key) {
			c.table.clearSlot(added)
			continue
		}
		entries[added.key], kept = added, append(kept, added)
	}
	c.mutex.Lock()
	c.entries = entries
	c.ring.restoreQueue(kept)
	c.mutex.Unlock()
	// The previous process may have left cleared slots unsynced.
	return errors.Join(err, c.syncTableLocked())
}

// Contains reports whether Read is worth a call.
func (c *Cache) Contains(key cluster.NeedleKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.entries[key]
	return found != nil && !found.isUnreadable
}

// Read returns the authenticated record, or an empty reference. An entry that fails is not read again.
func (c *Cache) Read(key cluster.NeedleKey) (buffer.Ref, error) {
	c.mutex.Lock()
	found, file := c.entries[key], c.ring.file
	isReadable := found != nil && !found.isUnreadable && file != nil
	c.mutex.Unlock()
	if !isReadable {
		return buffer.Ref{}, nil
	}
	record, err := readRecord(file, found)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err == nil:
		found.readCount = min(found.readCount+1, maxReadCount)
		c.ageCountsLocked()
	case errors.Is(err, fs.ErrClosed), c.entries[key] != found: // it was moved or evicted meanwhile
		err = nil
	default:
		found.readCount, found.isUnreadable = 0, true
	}
	return record, err
}

// Erase durably destroys the secrets of the volume's entries that match. Even after an error, nothing of the volume is
// admitted until resume is called.
func (c *Cache) Erase(volume cluster.VolumeID, matches func(cluster.NeedleKey) bool) (resume func(), err error) {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	c.pauseCounts[volume]++
	for key, found := range c.entries {
		if key.Volume == volume && matches(key) {
			c.removeEntryLocked(found)
		}
	}
	if c.table.needsSync(volume) {
		err = c.syncTableLocked()
	}
	return func() {
		c.tableMutex.Lock()
		defer c.tableMutex.Unlock()
		if c.pauseCounts[volume]--; c.pauseCounts[volume] == 0 {
			delete(c.pauseCounts, volume)
		}
	}, err
}

// removeEntryLocked needs tableMutex. The entry stays in the ring's queue, whose order it does not change.
func (c *Cache) removeEntryLocked(removed *entry) {
	if removed.slot == noSlot {
		return
	}
	c.table.clearSlot(removed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, removed.key)
	removed.readCount = 0
}

// syncTableLocked needs tableMutex. It deletes a table that has failed, and with it all entries.
func (c *Cache) syncTableLocked() error {
	if c.table.syncSlots(); c.table.failure == nil {
		return nil
	}
	c.mutex.Lock()
	for _, removed := range c.entries {
		removed.slot, removed.readCount = noSlot, 0
	}
	clear(c.entries)
	c.mutex.Unlock()
	return c.table.removeFile()
}

// GetEntryCount returns the number of cached records.
func (c *Cache) GetEntryCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.entries)
}

// Close keeps both files for the next process. Only reads may run beside it or follow it.
func (c *Cache) Close() {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	c.table.closeFile()
	c.replaceRingFile(nil)
}
