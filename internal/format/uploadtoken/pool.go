package uploadtoken

import (
	"crypto/rand"
	"sync"
	"time"
)

const (
	// maxTokenAge limits the drift between the clocks, and the tokens of gateways that have restarted.
	maxTokenAge = 10 * time.Minute
	// After maxMisroutedCount first attempts in a row have reached other processes, the URL is a balancer that ignores
	// AffinityHeader. It then gets no token for a time that doubles from minSuspension.
	maxMisroutedCount            = 8
	minSuspension, maxSuspension = 10 * time.Second, time.Hour
)

// Slot leads to one gateway behind a URL. It carries one upload at a time, like a connection, so a client uses as many
// gateways as it has concurrent uploads, and a slow one gets fewer. The zero value adds no header.
type Slot struct {
	// Affinity is the value of AffinityHeader.
	Affinity   string
	token      string
	receivedAt time.Time
}

// FormatFirstAttempt returns the value of AttemptHeader, or "" if the slot has no token yet.
func (s Slot) FormatFirstAttempt() string {
	if s.token == "" {
		return ""
	}
	return FormatFirstAttempt(s.token, time.Since(s.receivedAt))
}

// Pool has a client's idle slots for one URL. It is safe for concurrent use, and its zero value is empty.
type Pool struct {
	mutex          sync.Mutex
	idle           []Slot
	misroutedCount int
	suspendedUntil time.Time
	suspension     time.Duration
}

// TakeSlot returns the slot that has been idle for longest, a new one, or during a suspension the zero value.
func (p *Pool) TakeSlot() Slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Until(p.suspendedUntil) > 0 {
		return Slot{}
	}
	for len(p.idle) > 0 {
		slot := p.idle[0]
		if p.idle = p.idle[1:]; time.Since(slot.receivedAt) < maxTokenAge {
			return slot
		}
	}
	return Slot{Affinity: rand.Text()}
}

// RecordResponse takes the TokenHeader of the 201 that the request with slot has got, or "".
func (p *Pool) RecordResponse(slot Slot, token string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch now := time.Now(); {
	case slot.Affinity == "" || now.Before(p.suspendedUntil):
	case token != "":
		if slot.token != "" {
			p.misroutedCount, p.suspension = 0, 0
		}
		p.idle = append(p.idle, Slot{Affinity: slot.Affinity, token: token, receivedAt: now})
	case slot.token != "": // another process has answered, so further tokens may be of one that has ended
		if p.idle, p.misroutedCount = nil, p.misroutedCount+1; p.misroutedCount >= maxMisroutedCount {
			p.suspension = min(max(2*p.suspension, minSuspension), maxSuspension)
			p.suspendedUntil = now.Add(p.suspension)
		}
	}
}

// ReturnSlot takes a slot whose request has failed, although its gateway works.
func (p *Pool) ReturnSlot(slot Slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot.token != "" {
		p.idle = append(p.idle, slot)
	}
}

// DropSlots follows a failure after which a gateway's process may have ended.
func (p *Pool) DropSlots() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = nil
}
