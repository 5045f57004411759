package reader

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// cacheValidity is how long after a check was sent its entry may answer new requests. It adds to the lease.
	cacheValidity = time.Second
	// refreshAge starts the next check early, so that requests for a busy entry never wait for one.
	refreshAge = cacheValidity * 3 / 4
	// entryOverhead approximates an entry's bookkeeping and the rounding of its buffer.
	entryOverhead = 4 << 10
	// Concurrent reads of a whole needle of minSharedBytes share one fetch even before it is known to be hot.
	minSharedBytes = 1 << 20
)

// cacheFlight is a fill or revalidation in progress. err is valid once done is closed.
type cacheFlight struct {
	// maxWait is that of the query that began the flight.
	maxWait time.Duration
	done    chan struct{}
	err     error
}

type cacheEntry struct {
	// whole names every field of the needle, which record holds once isFilled is set.
	whole    Query
	record   buffer.Ref
	isFilled bool
	// An entry that is not hot is removed once it has no flight and no readers.
	isHot       bool
	readerCount int
	// checkedAt is when the last successful flight began, and usedAt when the last request arrived.
	checkedAt, usedAt clock.Instant
	flight            *cacheFlight
	element           *list.Element
}

func (e *cacheEntry) getSize() int64 { return int64(e.whole.LocateRecord().Length + entryOverhead) }

// cache holds whole needles that their holders have marked as hot, so that any range of a viral object costs its holder one
// check per second. Buffers are reference-counted, which rules out a library that evicts asynchronously.
type cache struct {
	capacity int64
	// fetch reads from the sources.
	fetch   func(Query) (record buffer.Ref, isHot bool, err error)
	getTime func() clock.Instant

	mutex   sync.Mutex
	entries map[cluster.NeedleKey]*cacheEntry
	recency list.List // of *cacheEntry, most recently used first
	size    int64
}

// readNeedle reports whether the cache dealt with the query. If so, err is the outcome.
func (c *cache) readNeedle(ctx context.Context, query Query, result *Result) (isHandled bool, err error) {
	arrival := c.getTime()
	// A reader is charged for its range, and would keep the whole needle in memory after the entry's eviction.
	defer func() {
		if isHandled && err == nil && !query.isWhole() {
			result.copyFields()
		}
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[query.Needle]
	if entry == nil && query.isWhole() && query.Content.Length >= minSharedBytes {
		entry = c.addEntryLocked(query, arrival)
	}
	if entry == nil {
		return false, nil
	}
	if query.LocateRecord().Length == 0 {
		query.WithHeader = entry.whole.WithHeader
	} else if query.WithHeader != entry.whole.WithHeader {
		if entry.flight == nil {
			c.removeLocked(entry)
		}
		return false, nil
	}
	entry.usedAt = arrival
	c.recency.MoveToFront(entry.element)
	entry.readerCount++
	defer func() {
		entry.readerCount--
		c.removeIfUnusedLocked(entry)
	}()
	// A flight may have begun too long before this request arrived, so the age is checked again after each.
	for c.entries[query.Needle] == entry {
		age := arrival.Sub(entry.checkedAt)
		if entry.flight == nil && (!entry.isFilled || age > refreshAge) {
			entry.flight = &cacheFlight{done: make(chan struct{}), maxWait: query.MaxWait}
			go c.runFlight(entry, entry.isFilled)
		}
		if entry.isFilled && age < cacheValidity {
			query.sliceWhole(entry.record.Retain(), result)
			return true, nil
		}
		wasFilled, flight := entry.isFilled, entry.flight
		if err := c.awaitFlightLocked(ctx, flight); err != nil {
			if flight.maxWait != query.MaxWait {
				return false, nil
			}
			// Damage elsewhere in the needle fails a fill, but need not fail this range.
			return wasFilled || query.isWhole() || errors.Is(err, errcode.ErrDeleted) || ctx.Err() != nil, err
		}
	}
	return false, nil
}

// awaitFlightLocked releases the mutex while it waits.
func (c *cache) awaitFlightLocked(ctx context.Context, flight *cacheFlight) error {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-flight.done:
		return flight.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// addHotNeedle caches the needle of a read that was sent at sentAt. If that read a range, the next one fills the entry.
func (c *cache) addHotNeedle(query Query, record buffer.Ref, sentAt clock.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[query.Needle] != nil {
		return
	}
	if entry := c.addEntryLocked(query, c.getTime()); entry != nil {
		if entry.isHot = true; query.isWhole() && len(record.Bytes) > 0 {
			entry.record, entry.isFilled, entry.checkedAt = record.Retain(), true, sentAt
		}
	}
}

// addEntryLocked returns nil if there is no room.
func (c *cache) addEntryLocked(query Query, now clock.Instant) *cacheEntry {
	entry := &cacheEntry{whole: query.widenToWhole(), usedAt: now}
	if entry.getSize() > c.capacity/2 {
		return nil
	}
	for c.size+entry.getSize() > c.capacity {
		// An entry in active use stays: replacing it would only move the misses to another needle.
		oldest := c.recency.Back().Value.(*cacheEntry)
		if oldest.flight != nil || now.Sub(oldest.usedAt) < cacheValidity/10 {
			return nil
		}
		c.removeLocked(oldest)
	}
	entry.element = c.recency.PushFront(entry)
	c.entries[query.Needle] = entry
	c.size += entry.getSize()
	return entry
}

func (c *cache) removeIfUnusedLocked(entry *cacheEntry) {
	if !entry.isHot && entry.readerCount == 0 && entry.flight == nil && c.entries[entry.whole.Needle] == entry {
		c.removeLocked(entry)
	}
}

func (c *cache) runFlight(entry *cacheEntry, isFilled bool) {
	query := entry.whole
	query.MaxWait = entry.flight.maxWait
	if isFilled {
		query = query.narrowToProbe()
	}
	sentAt := c.getTime()
	record, isHot, err := func() (_ buffer.Ref, _ bool, err error) {
		defer panics.Recover("read", &err)
		return c.fetch(query)
	}()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.flight.err = err
	close(entry.flight.done)
	entry.flight = nil
	switch {
	case err == nil && !isFilled:
		entry.record, entry.isFilled, entry.checkedAt = record, true, sentAt
		entry.isHot = entry.isHot || isHot || entry.readerCount > 1
	case err == nil:
		entry.checkedAt = sentAt
	case !isFilled || errors.Is(err, errcode.ErrDeleted):
		c.removeLocked(entry)
	}
	c.removeIfUnusedLocked(entry)
}

// removeLocked takes an entry without a flight.
func (c *cache) removeLocked(entry *cacheEntry) {
	delete(c.entries, entry.whole.Needle)
	c.recency.Remove(entry.element)
	c.size -= entry.getSize()
	entry.record.Release()
}

// removeIdle drops the entries that have been unused for idleTime.
func (c *cache) removeIdle(idleTime time.Duration) {
	now := c.getTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.recency.Len() > 0 {
		oldest := c.recency.Back().Value.(*cacheEntry)
		if oldest.flight != nil || now.Sub(oldest.usedAt) < idleTime {
			return
		}
		c.removeLocked(oldest)
	}
}

func (c *cache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}
