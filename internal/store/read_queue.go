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
	// meanSquare is the mean square of that interval, in square seconds.
	meanSquare float64
}

// predictWait requires a pending read. An arrival is likelier to fall into a long interval than into a short one, which
// matters on a rate-limited device: it completes reads in bursts, and then none for up to 100 ms.
func (q *readQueue) predictWait(now clock.Instant) time.Duration {
	currentInterval := time.Duration(q.meanSquare / max(q.serviceTime.Seconds(), 1e-9) * float64(time.Second))
	return max(currentInterval+time.Duration(q.length-1)*q.serviceTime, now.Sub(q.progressAt))
}

// tryEnter reports whether the expected wait is at most maxWait, in which case leave must follow. Zero is no limit.
func (q *readQueue) tryEnter(maxWait time.Duration, now clock.Instant) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.length == 0 {
		q.progressAt = now
	} else if maxWait > 0 && q.predictWait(now) > maxWait {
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
	interval := min(now.Sub(q.progressAt), maxServiceTime)
	q.serviceTime += (interval - q.serviceTime) / serviceTimeWindow
	q.meanSquare += (interval.Seconds()*interval.Seconds() - q.meanSquare) / serviceTimeWindow
	q.progressAt = now
}
