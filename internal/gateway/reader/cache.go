package reader

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	// cacheValidity is how long after a check was sent its entry may answer new requests. It adds to the lease.
	cacheValidity = time.Second
	// refreshAge starts the next check early, so that requests for a busy entry never wait for one.
	refreshAge = cacheValidity * 3 / 4
	// entryOverhead approximates an entry's bookkeeping and the rounding of its buffer.
	entryOverhead = 4 << 10
)

// cacheFlight is a fill or revalidation in progress. err is valid once done is closed.
type cacheFlight struct {
	done chan struct{}
	err  error
}

type cacheEntry struct {
	// whole names every field of the needle, which record holds once isFilled is set.
	whole    Query
	record   buffer.Ref
	isFilled bool
	// checkedAt is when the last successful flight began, and usedAt when the last request arrived.
	checkedAt, usedAt clock.Instant
	flight            *cacheFlight
	element           *list.Element
}

func (e *cacheEntry) getSize() int64 { return int64(e.whole.LocateRecord().Length + entryOverhead) }

// cache holds whole needles that are read repeatedly, so that any range of a viral object costs its holder one
// check per second. Buffers are reference-counted, which rules out a library that evicts asynchronously.
type cache struct {
	capacity int64
	// fetch reads from the sources.
	fetch   func(Query) (buffer.Ref, error)
	getTime func() clock.Instant

	mutex      sync.Mutex
	entries    map[cluster.NeedleKey]*cacheEntry
	recency    list.List // of *cacheEntry, most recently used first
	size       int64
	popularity popularity
}

// readNeedle reports whether the cache dealt with the query. If so, err is the outcome.
func (c *cache) readNeedle(ctx context.Context, query Query, result *Result) (isHandled bool, err error) {
	arrival := c.getTime()
	for {
		c.mutex.Lock()
		entry := c.findEntryLocked(query, arrival)
		if entry == nil {
			c.mutex.Unlock()
			return false, nil
		}
		age := arrival.Sub(entry.checkedAt)
		if entry.flight == nil && (!entry.isFilled || age > refreshAge) {
			entry.flight = &cacheFlight{done: make(chan struct{})}
			go c.runFlight(entry, entry.isFilled)
		}
		if entry.isFilled && age < cacheValidity {
			record := entry.record.Retain()
			c.mutex.Unlock()
			query.sliceWhole(record, result)
			return true, nil
		}
		flight, wasFilled := entry.flight, entry.isFilled
		c.mutex.Unlock()
		select {
		case <-flight.done:
		case <-ctx.Done():
			return true, context.Cause(ctx)
		}
		if flight.err != nil {
			// Damage elsewhere in the needle fails a fill, but need not fail this range.
			isFinal := wasFilled || query.Content == entry.whole.Content || errors.Is(flight.err, rpc.ErrDeleted)
			return isFinal, flight.err
		}
		// The flight may have begun too long before this request arrived, so the age is checked again.
	}
}

// findEntryLocked returns the needle's entry, which it adds if the needle has become popular, or nil.
func (c *cache) findEntryLocked(query Query, now clock.Instant) *cacheEntry {
	if entry := c.entries[query.Needle]; entry != nil {
		entry.usedAt = now
		c.recency.MoveToFront(entry.element)
		return entry
	}
	if !c.popularity.recordRead(query, now) {
		return nil
	}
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

func (c *cache) runFlight(entry *cacheEntry, isFilled bool) {
	query := entry.whole
	if isFilled {
		query = query.narrowToProbe()
	}
	sentAt := c.getTime()
	record, err := c.fetch(query)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.flight.err = err
	close(entry.flight.done)
	entry.flight = nil
	switch {
	case err == nil && !isFilled:
		entry.record, entry.isFilled, entry.checkedAt = record, true, sentAt
	case err == nil:
		entry.checkedAt = sentAt
	case !isFilled || errors.Is(err, rpc.ErrDeleted):
		c.removeLocked(entry)
	}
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
