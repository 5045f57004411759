package writer

import (
	"slices"
	"sync"
)

// losingAttempt has lost to a hedge. Its record stays in memory until the late store takes it or the volume is closed.
type losingAttempt struct {
	*attempt
	pool *volumePool
}

// loserList bounds the records that outlive their upload, and so its share of the upload memory.
type loserList struct {
	maxBytes int64
	mutex    sync.Mutex
	// attempts is ordered by age.
	attempts []losingAttempt
}

// addLosers has the volumes of the oldest losers closed while the others exceed maxBytes.
func (l *loserList) addLosers(u *upload) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, a := range u.attempts {
		l.attempts = append(l.attempts, losingAttempt{a, u.volumePool})
	}
	l.attempts = slices.DeleteFunc(l.attempts, func(a losingAttempt) bool {
		status := a.entry.GetStatus()
		return status.IsAborted || !status.CommittedAt.IsZero()
	})
	var pendingBytes int64
	for _, a := range slices.Backward(l.attempts) {
		if pendingBytes += int64(a.entry.GetStatus().RecordBytes); pendingBytes > l.maxBytes {
			a.volume.exceedsMemory.Store(true)
			a.pool.needsMaintenance.Notify()
		}
	}
}
