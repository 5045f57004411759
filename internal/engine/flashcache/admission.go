package flashcache

import (
	"errors"
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// minReadCount admits a record while the ring has room.
	minReadCount = 2
	// A record displaces others if its count exceeds the lowest of sampleCount entries by countMargin.
	sampleCount = 5
	countMargin = 2
	// maxRewriteCount bounds the popular entries that one admission writes again instead of evicting them.
	maxRewriteCount = 8
	// All counts halve after agingReadsPerEntry reads for each of Location.MaxEntryCount.
	agingReadsPerEntry = 12
	// The cache writes at most a byte for each writeBudgetDivisor bytes that miss it, after a burst of that share of the ring.
	writeBudgetDivisor = 4
)

// admissionPolicy follows TinyLFU: a record must be read more often than those that it displaces.
type admissionPolicy struct {
	// sketch counts the reads of the records that are not cached. It is nil before the first.
	sketch      sketch
	readCount   int
	budgetBytes int64
}

// Candidate is a record that deserves to be cached.
type Candidate struct {
	Key cluster.NeedleKey
	// Entries with at least the count threshold are kept.
	readCount, threshold uint8
}

// RecordMiss counts a read of a whole record from the hard disk, and reports whether the caller should admit it.
func (c *Cache) RecordMiss(key cluster.NeedleKey, recordLength int) (_ Candidate, isPopular bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	policy, r, storedLength := &c.policy, &c.ring, getStoredLength(recordLength)
	if recordLength > MaxRecordLength || storedLength > r.CapacityBytes/writeBudgetDivisor {
		return Candidate{}, false
	}
	if policy.sketch == nil {
		policy.sketch = newSketch(r.MaxEntryCount * agingReadsPerEntry)
	}
	candidate := Candidate{Key: key, readCount: policy.sketch.incrementCount(key), threshold: minReadCount}
	policy.budgetBytes = min(policy.budgetBytes+int64(recordLength)/writeBudgetDivisor, r.CapacityBytes/writeBudgetDivisor)
	c.ageCountsLocked()
	if len(r.queue) > 0 && (r.isOldestAhead() || r.sizeBytes+storedLength > r.CapacityBytes || r.cursor < r.sizeBytes || len(r.queue) >= r.MaxEntryCount) {
		lowestCount := uint8(maxReadCount)
		for range sampleCount {
			lowestCount = min(lowestCount, r.queue[rand.IntN(len(r.queue))].readCount)
		}
		candidate.threshold = lowestCount + countMargin
	}
	return candidate, candidate.readCount >= candidate.threshold && policy.budgetBytes >= storedLength
}

func (c *Cache) ageCountsLocked() {
	if c.policy.readCount++; c.policy.readCount < c.ring.MaxEntryCount*agingReadsPerEntry {
		return
	}
	c.policy.readCount = 0
	c.policy.sketch.halveCounts()
	for _, stored := range c.ring.queue {
		stored.readCount /= 2
	}
}

// pendingRecord waits for its range of the ring.
type pendingRecord struct {
	key       cluster.NeedleKey
	readCount uint8
	record    buffer.Ref
}

// Admit caches a verified record within the write budget, and returns the bytes that it has written to flash. Unless
// mayGrow is set, the ring's file keeps its size.
func (c *Cache) Admit(candidate Candidate, record buffer.Ref, mayGrow bool) (writtenBytes int64, err error) {
	limit := c.ring.CapacityBytes
	if !mayGrow {
		limit = c.ring.sizeBytes
	}
	if getStoredLength(len(record.Bytes)) > limit || c.Contains(candidate.Key) || !c.takeBudget(len(record.Bytes)) {
		return 0, nil
	}
	if c.ring.file == nil {
		if err := c.createRingFile(); err != nil {
			return 0, err
		}
	}
	pending := []pendingRecord{{candidate.Key, candidate.readCount, record.Retain()}}
	for index := 0; index < len(pending); index++ {
		next := pending[index]
		added := &entry{key: next.key, length: int32(len(next.record.Bytes)), slot: noSlot, readCount: next.readCount}
		for _, evicted := range c.allocateEntry(added, limit) {
			if evicted.readCount < candidate.threshold || len(pending) > maxRewriteCount || !c.takeBudget(int(evicted.length)) {
				continue
			}
			if kept, err := readRecord(c.ring.file, &evicted); err == nil {
				pending = append(pending, pendingRecord{evicted.key, evicted.readCount, kept})
			}
		}
		writeErr := writeRecord(c.ring.file, added, next.record.Bytes)
		if next.record.Release(); writeErr == nil {
			writtenBytes += added.getEnd() - added.offset
			writeErr = c.publishEntry(added)
		}
		err = errors.Join(err, writeErr)
	}
	return writtenBytes, err
}

func (c *Cache) takeBudget(recordLength int) (isTaken bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isTaken = c.policy.budgetBytes >= getStoredLength(recordLength); isTaken {
		c.policy.budgetBytes -= getStoredLength(recordLength)
	}
	return isTaken
}

// allocateEntry sets the offset of added, and returns the previous state of the entries that it has evicted.
func (c *Cache) allocateEntry(added *entry, limit int64) (previous []entry) {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	var evicted []*entry
	c.mutex.Lock()
	added.offset, evicted = c.ring.allocateRange(getStoredLength(int(added.length)), limit)
	for _, removed := range evicted {
		previous = append(previous, *removed)
	}
	c.mutex.Unlock()
	for _, removed := range evicted {
		c.removeEntryLocked(removed)
	}
	return previous
}

// publishEntry stores the secret of a written record, unless an erasure of its needle has begun since it was read.
func (c *Cache) publishEntry(added *entry) error {
	c.tableMutex.Lock()
	defer c.tableMutex.Unlock()
	if c.pauseCounts[added.key.Volume] > 0 || !c.options.IsStored(added.key) {
		return nil
	}
	if unreadable := c.entries[added.key]; unreadable != nil {
		c.removeEntryLocked(unreadable)
	}
	c.table.addSlot(added)
	if failure := c.table.failure; failure != nil {
		return errors.Join(failure, c.syncTableLocked())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[added.key], c.ring.queue = added, append(c.ring.queue, added)
	return nil
}
