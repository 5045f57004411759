package flashcache

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	// MaxRecordLength covers the record of an image, with its header, checksums and attributes.
	MaxRecordLength = needle.MaxImageLength + 16<<10
	tagSize         = 16
)

// zeroNonce suffices, because each secret encrypts one record once.
var zeroNonce [12]byte

// Location is the file and the bounds of the ring. The zero value is no ring.
type Location struct {
	Path          string
	CapacityBytes int64
	MaxEntryCount int
}

// ring allocates the file in order. The file grows with the admissions, so an unused cache takes no space.
type ring struct {
	Location
	// file is nil until the first admission.
	file              vfs.File
	sizeBytes, cursor int64
	// queue has the entries from cursor on, and then those before it, each by ascending offset.
	queue []*entry
}

func getStoredLength(recordLength int) int64 {
	return int64(recordLength+tagSize+vfs.DirectAlignment-1) / vfs.DirectAlignment * vfs.DirectAlignment
}

func (e *entry) getEnd() int64 { return e.offset + getStoredLength(int(e.length)) }

// restoreQueue takes the newest entry first. After a power loss entries may overlap, and the older one then fails to read.
func (r *ring) restoreQueue(entries []*entry) {
	if len(entries) == 0 {
		return
	}
	r.cursor = entries[0].getEnd()
	slices.SortFunc(entries, func(left, right *entry) int { return cmp.Compare(left.offset, right.offset) })
	first, _ := slices.BinarySearchFunc(entries, r.cursor, func(stored *entry, cursor int64) int { return cmp.Compare(stored.offset, cursor) })
	r.queue = slices.Concat(entries[first:], entries[:first])
}

// isOldestAhead reports whether the cursor meets the oldest entry before it wraps.
func (r *ring) isOldestAhead() bool { return len(r.queue) > 0 && r.queue[0].offset >= r.cursor }

// allocateRange returns the offset of storedLength bytes below limit, and the entries that must leave.
func (r *ring) allocateRange(storedLength, limit int64) (offset int64, evicted []*entry) {
	evictOldest := func() {
		evicted = append(evicted, r.queue[0])
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	if r.cursor+storedLength > limit || len(r.queue) >= r.MaxEntryCount && !r.isOldestAhead() {
		for r.isOldestAhead() {
			evictOldest()
		}
		r.cursor = 0
	}
	for len(r.queue) >= r.MaxEntryCount || r.isOldestAhead() && r.queue[0].offset < r.cursor+storedLength {
		evictOldest()
	}
	offset = r.cursor
	r.cursor += storedLength
	r.sizeBytes = max(r.sizeBytes, r.cursor)
	return offset, evicted
}

// SetLocation moves or resizes the ring, and drops the entries that no longer fit. After an error there is no ring.
func (c *Cache) SetLocation(location Location) error {
	file, sizeBytes, err := openRingFile(c.options.FS, location)
	if err != nil || location.MaxEntryCount <= 0 {
		location, sizeBytes = Location{}, 0
	}
	c.replaceRingFile(file)
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	var kept []*entry
	for index, stored := range c.ring.queue {
		if stored.getEnd() <= sizeBytes && len(c.ring.queue)-index <= location.MaxEntryCount {
			kept = append(kept, stored)
		} else {
			c.removeEntryLocked(stored)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if location.MaxEntryCount != c.ring.MaxEntryCount {
		c.policy = admissionPolicy{}
	}
	c.ring = ring{Location: location, file: file, sizeBytes: sizeBytes, cursor: min(c.ring.cursor, sizeBytes), queue: kept}
	return err
}

// openRingFile returns nil if the file does not exist yet, and otherwise truncates it to the capacity.
func openRingFile(fileSystem vfs.FS, location Location) (_ vfs.File, sizeBytes int64, _ error) {
	if location.Path == "" {
		return nil, 0, nil
	}
	file, err := fileSystem.Open(location.Path, vfs.ReadWrite|vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	if sizeBytes, err = file.GetSize(); err == nil && sizeBytes > location.CapacityBytes {
		err = file.Truncate(location.CapacityBytes)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, min(sizeBytes, location.CapacityBytes) / vfs.DirectAlignment * vfs.DirectAlignment, nil
}

func (c *Cache) createRingFile() error {
	if err := c.options.FS.CreateDirectory(filepath.Dir(c.ring.Path)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := c.options.FS.Open(c.ring.Path, vfs.Create|vfs.Direct)
	if err == nil {
		c.replaceRingFile(file)
	}
	return err
}

func (c *Cache) replaceRingFile(file vfs.File) {
	c.mutex.Lock()
	previous := c.ring.file
	c.ring.file = file
	c.mutex.Unlock()
	if previous != nil {
		_ = previous.Close() // the ring needs no durability
	}
}

func (e *entry) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(e.secret[:]) // fails only for another key size
	aead, _ := cipher.NewGCM(block)        // fails only for another block size
	return aead
}

// writeRecord draws the entry's secret.
func writeRecord(file vfs.File, added *entry, record []byte) error {
	_, _ = rand.Read(added.secret[:]) // documented never to fail
	stored := buffer.Get(int(getStoredLength(len(record))))
	defer stored.Release()
	// A pooled buffer holds other objects' bytes.
	clear(stored.Bytes[len(added.newCipher().Seal(stored.Bytes[:0], zeroNonce[:], record, nil)):])
	return file.WriteAt(added.offset, stored.Bytes)
}

func readRecord(file vfs.File, found *entry) (buffer.Ref, error) {
	stored := buffer.Get(int(getStoredLength(int(found.length))))
	_, err := file.ReadAt(stored.Bytes, found.offset)
	if err == nil {
		_, err = found.newCipher().Open(stored.Bytes[:0], zeroNonce[:], stored.Bytes[:found.length+tagSize], nil)
	}
	if err != nil {
		stored.Release()
		return buffer.Ref{}, fmt.Errorf("cached needle %s at offset %d: %w", found.key, found.offset, err)
	}
	return stored.Slice(0, int(found.length)), nil
}
