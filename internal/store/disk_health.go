package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/clock"
)

const (
	// A disk fails when failureErrorCount write errors fall within failureWindow. It recovers after
	// recoveryPeriod without one, during which it is probed.
	failureErrorCount = 3
	failureWindow     = time.Minute
	recoveryPeriod    = 10 * time.Minute

	// The reported sync latency covers the last syncSampleCount samples within syncWindow of the newest.
	// More samples would delay the detection of a disk that has become slow, and so completes few syncs.
	syncSampleCount = 5
	syncWindow      = 3 * time.Second
	// fastestSyncSampleCount syncs in a row are too many for pauses of the process to lengthen them all.
	fastestSyncSampleCount = 3

	// An idle disk is probed rarely. One that looks slow or has errors is probed often, because it gets no new
	// volumes, so that only probes can show its recovery.
	idleProbeInterval    = 20 * time.Second
	suspectProbeInterval = time.Second
	suspectSyncLatency   = 50 * time.Millisecond
)

// diskHealth derives a disk's condition from its operations. It performs no I/O, so a hung disk never blocks it.
type diskHealth struct {
	mutex           sync.Mutex
	mountProgressAt clock.Instant
	// pendingSince has the start of each pending operation, and zero in the slots that freeSlots lists.
	pendingSince []clock.Instant
	freeSlots    []int
	// syncs and writeErrors are oldest first.
	syncs       []syncSample
	writeErrors []clock.Instant
	failedUntil clock.Instant
	// needsProbe is set from an error until the next successful sync.
	needsProbe bool
}

type syncSample struct {
	finishedAt clock.Instant
	latency    time.Duration
}

// beginOperation returns the slot to pass to endOperation.
func (h *diskHealth) beginOperation(now clock.Instant) (slot int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	last := len(h.freeSlots) - 1
	if last < 0 {
		h.pendingSince = append(h.pendingSince, now)
		return len(h.pendingSince) - 1
	}
	slot, h.freeSlots = h.freeSlots[last], h.freeSlots[:last]
	h.pendingSince[slot] = now
	return slot
}

func (h *diskHealth) endOperation(slot int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pendingSince[slot] = 0
	h.freeSlots = append(h.freeSlots, slot)
}

// setMountProgress makes the mount count as an operation that is pending since at, or ends it if at is zero.
func (h *diskHealth) setMountProgress(at clock.Instant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.mountProgressAt = at
}

func (h *diskHealth) getOldestPending(now clock.Instant) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	oldest := cmp.Or(h.mountProgressAt, now)
	for _, since := range h.pendingSince {
		if since != 0 {
			oldest = min(oldest, since)
		}
	}
	return now.Sub(oldest)
}

func (h *diskHealth) recordSync(latency time.Duration, now clock.Instant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.syncs = appendBounded(h.syncs, syncSample{now, latency}, syncSampleCount)
	h.needsProbe = false
}

// getFastestSync returns zero until there are enough samples.
func (h *diskHealth) getFastestSync() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.syncs) < fastestSyncSampleCount {
		return 0
	}
	latest := h.syncs[len(h.syncs)-fastestSyncSampleCount:]
	return slices.MinFunc(latest, func(left, right syncSample) int { return cmp.Compare(left.latency, right.latency) }).latency
}

// getSyncLatency returns the lower median, so that one fast probe outweighs one slow one.
func (h *diskHealth) getSyncLatency() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latencies := make([]time.Duration, 0, syncSampleCount)
	for _, sample := range h.syncs {
		if h.syncs[len(h.syncs)-1].finishedAt.Sub(sample.finishedAt) <= syncWindow {
			latencies = append(latencies, sample.latency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// requestProbe follows any I/O error. It reports whether it changed the time of the next probe.
func (h *diskHealth) requestProbe() (isChanged bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isChanged, h.needsProbe = !h.needsProbe, true
	return isChanged
}

// recordWriteError reports whether the error changed the disk to failed.
func (h *diskHealth) recordWriteError(now clock.Instant) (hasJustFailed bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writeErrors = appendBounded(h.writeErrors, now, failureErrorCount)
	wasFailed := now < h.failedUntil
	if wasFailed || len(h.writeErrors) == failureErrorCount && now.Sub(h.writeErrors[0]) <= failureWindow {
		h.failedUntil = now.Add(recoveryPeriod)
		return !wasFailed
	}
	return false
}

func (h *diskHealth) isFailed(now clock.Instant) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now < h.failedUntil
}

// getNextProbeTime returns when a probe is due, given the end of the previous one. Appends postpone it.
func (h *diskHealth) getNextProbeTime(lastProbeAt clock.Instant) clock.Instant {
	isSlow := h.getSyncLatency() > suspectSyncLatency
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.syncs) > 0 {
		lastProbeAt = max(lastProbeAt, h.syncs[len(h.syncs)-1].finishedAt)
	}
	if (isSlow || h.needsProbe) && lastProbeAt >= h.failedUntil {
		return lastProbeAt.Add(suspectProbeInterval)
	}
	return lastProbeAt.Add(idleProbeInterval)
}

// appendBounded appends value, and drops the first element if values would exceed limit.
func appendBounded[T any](values []T, value T, limit int) []T {
	if len(values) == limit {
		values = slices.Delete(values, 0, 1)
	}
	return append(values, value)
}
