package store

import "sync/atomic"

// quota bounds a resource without locking or queueing.
type quota struct {
	limit int64
	used  atomic.Int64
}

func (q *quota) tryAcquire(amount int) bool {
	if q.used.Add(int64(amount)) > q.limit {
		q.releaseAmount(amount)
		return false
	}
	return true
}

func (q *quota) releaseAmount(amount int) { q.used.Add(-int64(amount)) }
