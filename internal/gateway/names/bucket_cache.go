package names

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// BucketLease is how long a bucket's settings count as current, from when their read was sent.
	BucketLease = time.Second
	// bucketLeaseWait delays the acknowledgement of new settings. It allows for clocks whose rates differ by a tenth.
	bucketLeaseWait = BucketLease * 11 / 10
	// bucketRenewalAge is that from which one lookup reads the bucket again, while the others still use the entry.
	bucketRenewalAge    = BucketLease * 3 / 4
	maxBucketCacheBytes = 16 << 20
	bucketEntryBytes    = 512
)

// waitForBucketLeases returns once no gateway uses a bucket that it has read before the call.
func waitForBucketLeases(ctx context.Context) error {
	defer requesttrace.RecordStage(ctx, time.Now(), func() string { return "wait for the leases of cached buckets" })
	wakeup.Sleep(ctx, bucketLeaseWait)
	return context.Cause(ctx)
}

// bucketEntry is the result of one read of a bucket that exists.
type bucketEntry struct {
	bucket     Bucket
	revision   string
	sentAt     clock.Instant
	isRenewing atomic.Bool
}

func (e *bucketEntry) estimateBytes() int {
	return bucketEntryBytes + len(e.bucket.Settings) + e.bucket.Lifecycle.estimateBytes()
}

// bucketCache keeps entries under a lease. It has no entry for an absent bucket, so a new one is usable at once.
type bucketCache struct {
	clock clock.Clock

	mutex     sync.RWMutex
	entries   map[string]*bucketEntry
	byteCount int
}

func (c *bucketCache) hasLease(entry *bucketEntry) bool {
	return c.clock.Now().Sub(entry.sentAt) < BucketLease
}

// findEntry returns nil if the caller has to read the bucket.
func (c *bucketCache) findEntry(name string) *bucketEntry {
	c.mutex.RLock()
	entry := c.entries[name]
	c.mutex.RUnlock()
	if entry == nil {
		return nil
	}
	if age := c.clock.Now().Sub(entry.sentAt); age >= BucketLease || age >= bucketRenewalAge && !entry.isRenewing.Swap(true) {
		return nil
	}
	return entry
}

// storeEntry takes nil for an absent bucket. It keeps no result of a read that has needed the other site, since that
// lease would end during the next lookup, which would then take two slow reads.
func (c *bucketCache) storeEntry(name string, entry *bucketEntry) {
	if entry != nil && c.clock.Now().Sub(entry.sentAt) >= RemoteReadDelay {
		entry = nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries[name]; previous != nil {
		c.byteCount -= previous.estimateBytes()
		delete(c.entries, name)
	}
	if entry == nil {
		return
	}
	size := entry.estimateBytes()
	if c.entries == nil || c.byteCount+size > maxBucketCacheBytes { // no entry is worth more than one read
		c.entries, c.byteCount = map[string]*bucketEntry{}, 0
	}
	c.entries[name], c.byteCount = entry, c.byteCount+size
}
