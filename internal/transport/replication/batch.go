package replication

import (
	"sync"
	"time"
)

// A record needs a round trip more in the other site than in the writer's. So the local stores can get the images of half a
// round trip together, which then share a packet, a sync and a confirmation. See journal/decisions/gateway/upload-work.md.

const (
	// A shorter delay than minBatchDelay is not worth a timer. maxBatchDelay leaves a longer round trip to late stores.
	minBatchDelay = 2 * time.Millisecond
	maxBatchDelay = 15 * time.Millisecond
	// maxMeanGapFactor is the mean time between records, in delays, above which the timer costs more than the batches save.
	maxMeanGapFactor = 4
	// maxDelayedBytes take longer to write than to sync.
	maxDelayedBytes = 1 << 20
)

// localBatcher decides when the senders to the writer's site get to know of their queued records.
type localBatcher struct {
	// getRoundTrip is sitelink.Sender.GetClearRoundTrip.
	getRoundTrip  func() (time.Duration, bool)
	notifySenders func()

	mutex   sync.Mutex
	addedAt time.Time
	meanGap time.Duration
	// timer runs while delayedBytes is positive.
	timer        *time.Timer
	delayedBytes int
}

// addRecord follows the queueing of a record.
func (b *localBatcher) addRecord(byteCount int) {
	roundTrip, _ := b.getRoundTrip()
	delay, now := min(roundTrip/2, maxBatchDelay), time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A pause counts for little, so that the batches resume within a few records. A new volume begins without them.
	maxGap := 2 * maxMeanGapFactor * maxBatchDelay
	if b.addedAt.IsZero() {
		b.meanGap = maxGap
	}
	b.meanGap, b.addedAt = b.meanGap+(min(now.Sub(b.addedAt), maxGap)-b.meanGap)/8, now
	switch b.delayedBytes += byteCount; {
	case delay < minBatchDelay || b.meanGap > maxMeanGapFactor*delay || b.delayedBytes >= maxDelayedBytes:
		b.flushLocked()
	case b.timer == nil:
		b.timer = time.AfterFunc(delay, b.flushRecords)
	case b.delayedBytes == byteCount:
		b.timer.Reset(delay)
	}
}

func (b *localBatcher) flushRecords() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.delayedBytes > 0 {
		b.flushLocked()
	}
}

func (b *localBatcher) flushLocked() {
	if b.delayedBytes = 0; b.timer != nil {
		b.timer.Stop()
	}
	b.notifySenders()
}
