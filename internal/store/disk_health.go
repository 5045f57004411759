package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// sampleCount write errors within recoveryPeriod fail a disk. As many slow syncs in a row make it slow, which is
	// too many for pauses of the process to lengthen them all.
	sampleCount = 3
	// recoveryPeriod without a write error restores a failed disk.
	recoveryPeriod = 10 * time.Minute

	// An idle disk is probed rarely. After an error, or an operation that takes suspectLatency, it is probed for each
	// heartbeat: it gets no new volumes, so only probes can show its recovery.
	idleProbeInterval = 20 * time.Second
	suspectLatency    = 100 * time.Millisecond
)

// diskHealth derives a disk's condition from its operations. It performs no I/O, so a hung disk never blocks it.
type diskHealth struct {
	mutex           sync.Mutex
	mountProgressAt clock.Instant
	// pendingSince has the start of each pending operation, and zero in the slots that freeSlots lists.
	pendingSince []clock.Instant
	freeSlots    []int
	// syncs and writeErrors are oldest first.
	syncs                 []time.Duration
	writeErrors           []clock.Instant
	syncedAt, failedUntil clock.Instant
	// needsProbe is set from an error or a slow operation until the next fast sync.
	needsProbe bool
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
	h.syncs, h.syncedAt = appendBounded(h.syncs, latency), now
	h.needsProbe = latency > suspectLatency
}

// getSyncLatency returns the fastest of the last syncs, or zero before the first.
func (h *diskHealth) getSyncLatency() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.syncs) == 0 {
		return 0
	}
	return slices.Min(h.syncs)
}

// requestProbe reports whether it changed the time of the next probe.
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
	h.writeErrors = appendBounded(h.writeErrors, now)
	wasFailed := now < h.failedUntil
	if wasFailed || len(h.writeErrors) == sampleCount && now.Sub(h.writeErrors[0]) <= recoveryPeriod {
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
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if lastProbeAt = max(lastProbeAt, h.syncedAt); h.needsProbe && lastProbeAt >= h.failedUntil {
		return lastProbeAt.Add(protocol.HeartbeatInterval)
	}
	return lastProbeAt.Add(idleProbeInterval)
}

// appendBounded appends value, and drops the first element if values would exceed sampleCount.
func appendBounded[T any](values []T, value T) []T {
	if len(values) == sampleCount {
		values = slices.Delete(values, 0, 1)
	}
	return append(values, value)
}
