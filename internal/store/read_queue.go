package store

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/clock"
)

const (
	// serviceTimeWindow is the number of reads over which the service time is averaged.
	serviceTimeWindow = 16
	// maxServiceTime keeps one pause of the process out of the average.
	maxServiceTime = 100 * time.Millisecond
)

// readQueue predicts how long a new read would wait for a disk. A read cannot be withdrawn from the kernel, so one
// that would come too late to be of use has to be refused beforehand.
type readQueue struct {
	mutex  sync.Mutex
	length int
	// progressAt is when a read last ended, or when the queue stopped being empty.
	progressAt clock.Instant
	// serviceTime is the mean interval between completions while reads are pending, whatever the disk's parallelism.
	serviceTime time.Duration
}

// tryEnter reports whether the expected wait is at most maxWait, in which case leave must follow. Zero is no limit.
func (q *readQueue) tryEnter(maxWait time.Duration, now clock.Instant) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.length == 0 {
		q.progressAt = now
	} else if maxWait > 0 && max(time.Duration(q.length)*q.serviceTime, now.Sub(q.progressAt)) > maxWait {
		return false
	}
	q.length++
	return true
}

func (q *readQueue) leave(now clock.Instant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.length--
	now = max(now, q.progressAt)
	q.serviceTime += (min(now.Sub(q.progressAt), maxServiceTime) - q.serviceTime) / serviceTimeWindow
	q.progressAt = now
}
