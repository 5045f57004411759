package admission

import "time"

// Ticket belongs to one admitted request, and holds no resource. The zero value is that of a request which has not
// passed the scheduler, and never waits.
type Ticket struct {
	// WaitTime is how long the request was queued before its start.
	WaitTime time.Duration

	scheduler      *Scheduler
	class          Class
	cost           Cost
	unchargedBytes int
	// turnCost is that of the next WaitForShare, and prepaidCost that of the previous one.
	turnCost, prepaidCost Cost
}

// Admit waits until a request may start, or returns ErrRefused. inputAge is how long it has waited in its socket.
func (s *Scheduler) Admit(class Class, cost Cost, inputAge time.Duration) (Ticket, error) {
	return s.AdmitUnless(class, cost, inputAge, nil)
}

// AdmitUnless is Admit that also refuses a waiting request once abort is closed.
func (s *Scheduler) AdmitUnless(class Class, cost Cost, inputAge time.Duration, abort <-chan struct{}) (Ticket, error) {
	if class.isRead() && !s.startGate.waitForToken(s.options.MaxWait) {
		s.recordRefusal(class)
		return Ticket{}, ErrRefused
	}
	isGranted, waitTime := s.waitForGrant(class, cost, inputAge, false, abort)
	if !isGranted {
		return Ticket{}, ErrRefused
	}
	return Ticket{WaitTime: waitTime, scheduler: s, class: class, cost: cost}, nil
}

// WaitForTurn is Admit for work that cannot be refused. It goes before the other waiters of its class.
func (s *Scheduler) WaitForTurn(class Class, cost Cost, inputAge time.Duration) {
	s.waitForGrant(class, cost, inputAge, true, nil)
}

// IsAdmitted is false for the zero value.
func (t *Ticket) IsAdmitted() bool { return t.scheduler != nil }

// GetMaxWait returns how long an admitted request may wait in a long queue for another resource, or zero without a limit.
func (t *Ticket) GetMaxWait() time.Duration { return t.scheduler.queues[t.class].maxWait }

// ChargeBytes counts transferred bytes of a body against the share of the request's class.
func (t *Ticket) ChargeBytes(byteCount int) {
	if t.unchargedBytes += byteCount; t.unchargedBytes < minChargedBytes || !t.IsAdmitted() {
		return
	}
	s, cost := t.scheduler, t.cost*Cost(t.unchargedBytes/bytesPerRequest)
	// A turn has paid for this piece, on the assumption that it equals the previous one.
	t.unchargedBytes, t.turnCost, cost = 0, cost, max(cost-t.prepaidCost, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchPacer.recordCost(t.class, cost)
	if s.credit -= cost; s.waitingCount > 0 && !s.isPacingOnly {
		s.queues[t.class].virtualTime += float64(cost) / classes[t.class].weight
	}
}

// WaitForShare precedes each piece of a body. It waits while the request's class is beyond its share.
func (t *Ticket) WaitForShare() {
	if t.turnCost > 0 {
		t.scheduler.WaitForTurn(t.class, t.turnCost, 0)
		t.prepaidCost, t.turnCost = t.turnCost, 0
	}
}

// ReportClientTimeout notes that the client left during WaitTime. With timeouts below Options.MaxWait no wait
// would expire, and the queue would serve each client just as it leaves.
func (t *Ticket) ReportClientTimeout() {
	if s := t.scheduler; t.WaitTime > s.options.MaxWait/8 {
		s.recordRefusal(t.class)
	}
	*t = Ticket{} // such a request is no answer
}

func (s *Scheduler) recordRefusal(class Class) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordOverloadLocked(&s.queues[class], time.Now())
	s.queues[class].refusalCount++
}
