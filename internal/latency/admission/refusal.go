package admission

import "time"

const (
	// Refusals within this rate per second are not held.
	immediateRefusalRate  = 100
	immediateRefusalBurst = 256
	// The others are held for long enough to keep to one for grantsPerRefusal grants, or minHeldRefusalRate per second.
	// A refusal takes about a sixth of the CPU time of a success.
	grantsPerRefusal   = 4
	minHeldRefusalRate = 200
	// MinRefusalDelay is the least time from a request's arrival to a held refusal.
	MinRefusalDelay = time.Second
	maxRefusalDelay = 2500 * time.Millisecond
	// maxWriteRefusalDelay keeps the promise that an upload is refused within 2 s of a link cut.
	maxWriteRefusalDelay = 1500 * time.Millisecond
)

// GetRefusalDelay returns for how long a refusal is held, if unreadCount connections wait for one too.
func (s *Scheduler) GetRefusalDelay(unreadCount int, isWrite bool) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requestCount := unreadCount + s.waitingCount + int(s.heldRefusalCount.Load())
	refusalRate := max(s.load.grantRate/grantsPerRefusal, minHeldRefusalRate)
	delay := max(time.Duration(requestCount)*time.Second/time.Duration(refusalRate), MinRefusalDelay)
	if isWrite {
		return min(delay, maxWriteRefusalDelay)
	}
	return min(delay, maxRefusalDelay)
}

// HoldsManyWrites reports whether uploads and deletes alone are refused at about minHeldRefusalRate. One that has
// expired in its queue is held for half a second.
func (s *Scheduler) HoldsManyWrites() bool { return s.heldWriteCount.Load() >= minHeldRefusalRate/2 }

// PaceRefusal returns when a retryable error may be sent for a request of age requestAge. A few go at once, so that a
// balancer can try another node. The others are held, because only that slows a client which retries without a pause.
// The request must hold no resource but its connection.
func (s *Scheduler) PaceRefusal(requestAge time.Duration, isWrite bool) {
	if s.immediateRefusals.Allow() {
		return
	}
	s.heldRefusalCount.Add(1)
	defer s.heldRefusalCount.Add(-1)
	if isWrite {
		s.heldWriteCount.Add(1)
		defer s.heldWriteCount.Add(-1)
	}
	time.Sleep(s.GetRefusalDelay(0, isWrite) - requestAge)
}
