package writer

import (
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/transport/replication"
)

// losingAttempt has lost to a hedge. Its record stays in memory until the late store takes it or the volume is closed.
type losingAttempt struct {
	*attempt
	pool  *volumePool
	grant memory.Grant
}

// loserList bounds the records that outlive their upload, and so its share of the upload memory.
type loserList struct {
	memory *memory.Pool
	mutex  sync.Mutex
	// attempts is ordered by age.
	attempts []losingAttempt
}

// addLosers has the volumes of the oldest losers closed while the others exceed the limit of their memory.
func (l *loserList) addLosers(u *upload) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, a := range u.attempts {
		if status := a.entry.GetStatus(); !hasEnded(status) {
			l.attempts = append(l.attempts, losingAttempt{a, u.volumePool, l.memory.ForceAcquire(status.RecordBytes)})
		}
	}
	l.releaseEndedLocked()
	maxBytes := l.memory.GetStatus().Limit
	var pendingBytes int64
	for _, a := range slices.Backward(l.attempts) {
		if pendingBytes += int64(a.grant.GetSize()); pendingBytes > maxBytes {
			a.volume.exceedsMemory.Store(true)
			a.pool.needsMaintenance.Notify()
		}
	}
}

func hasEnded(status replication.EntryStatus) bool {
	return status.IsAborted || !status.CommittedAt.IsZero()
}

// releaseEnded returns the memory of the losers that were committed or aborted.
func (l *loserList) releaseEnded() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releaseEndedLocked()
}

func (l *loserList) releaseEndedLocked() {
	l.attempts = slices.DeleteFunc(l.attempts, func(a losingAttempt) bool {
		if !hasEnded(a.entry.GetStatus()) {
			return false
		}
		a.grant.Release()
		return true
	})
}

// exceedsLimit includes the records that wait for a third replica, which share the memory.
func (l *loserList) exceedsLimit() bool {
	if l.memory == nil {
		return false
	}
	status := l.memory.GetStatus()
	return status.Used > status.Limit
}
