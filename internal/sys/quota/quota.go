// Package quota bounds a resource without locks or queues. A request that does not fit is refused, because a queue
// would only add latency to a backlog that outlives its cause.
package quota

import "sync/atomic"

// Quota counts the units in use. It is safe for concurrent use once Limit is set.
type Quota struct {
	Limit int64
	used  atomic.Int64
}

// TryAcquire takes amount units if they fit.
func (q *Quota) TryAcquire(amount int) bool { return q.TryAcquireWithin(amount, q.Limit) }

// TryAcquireWithin is TryAcquire with a lower limit, which keeps the rest for more important requests.
func (q *Quota) TryAcquireWithin(amount int, limit int64) bool {
	if q.used.Add(int64(amount)) > limit {
		q.Release(amount)
		return false
	}
	return true
}

// Release returns units that were acquired.
func (q *Quota) Release(amount int) { q.used.Add(-int64(amount)) }

// GetUsed may briefly include the amount of a request that is being refused.
func (q *Quota) GetUsed() int64 { return q.used.Load() }
