package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	codeLinkDown = "link_down"
	// An outage of the link is lasting once gateways have reported it for minOutageTime, and no write has succeeded.
	// After outageExpiry without a report, the next one begins another outage.
	minOutageTime = time.Second
	outageExpiry  = 5 * time.Second
	// While a lasting outage has been reported within maxReportAge, at most outageWriteCount writes wait for its end.
	// Without a short deadline the bound is defaultMaxWriteCount, since a job's workers would otherwise fail all of its items at once.
	maxReportAge     = 500 * time.Millisecond
	outageWriteCount = 64
)

var errWritesResuming = finalError{fmt.Errorf("%w: the write was not sent, because the gateways are overloaded after an outage of the link", ErrUnavailable)}

// linkHealth bounds the writes during an outage of the link, and after it. Their retries would take the reads' CPU time, and
// then overload both sites, since a retry costs several first attempts. See journal/decisions/tools/site-failover.md.
type linkHealth struct {
	mutex sync.Mutex
	// report is the latest refusal, which came at refusedAt, or nil after a successful write.
	report                                              *StatusError
	firstReportAt, lastReportAt, refusedAt, recoveredAt time.Time
	usedSlotCount                                       int
}

func (h *linkHealth) isLastingLocked() bool {
	return h.report != nil && h.lastReportAt.Sub(h.firstReportAt) >= minOutageTime
}

// recordWrite takes the outcome of a write's attempt, and reports whether that has ended a lasting outage.
func (h *linkHealth) recordWrite(err error) (hasRecovered bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		if hasRecovered, h.report = h.isLastingLocked(), nil; hasRecovered {
			h.recoveredAt = time.Now()
		}
	} else if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == codeLinkDown {
		now := time.Now()
		if h.report == nil || now.Sub(h.lastReportAt) > outageExpiry {
			h.firstReportAt = now
		}
		h.report, h.lastReportAt, h.refusedAt = status, now, now
	}
	return hasRecovered
}

// getOutage returns the current report of a lasting outage or nil, and whether one has ended within rampDuration.
func (h *linkHealth) getOutage() (report *StatusError, isResuming bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isLastingLocked() && time.Since(h.lastReportAt) <= maxReportAge {
		return h.report, false
	}
	return nil, time.Since(h.recoveredAt) < rampDuration
}

// prolongOutage follows a write that has found all slots taken. Gateways stop their reports once the other site's nodes answer,
// which after a restart is seconds before a write can succeed. The writes that have the slots find that out, unless all are long transfers.
func (h *linkHealth) prolongOutage() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.refusedAt) < rampDuration {
		h.lastReportAt = time.Now()
	}
}

// takeSlot fails if maxCount are in use.
func (h *linkHealth) takeSlot(maxCount int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.usedSlotCount >= maxCount {
		return false
	}
	h.usedSlotCount++
	return true
}

func (h *linkHealth) releaseSlot() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.usedSlotCount--
}

// admitWrite returns the error of a new write that exceeds the budget. After an outage, the writes have to open
// connections and volumes while one site still serves most reads, so they get only the capacity that those leave.
func (c *call) admitWrite(ctx context.Context) error {
	switch report, isResuming := c.client.link.getOutage(); {
	case report != nil && !c.takeOutageSlot(ctx):
		c.client.link.prolongOutage()
		return finalError{fmt.Errorf("%w: the write was not sent, because %w", ErrUnavailable, report)}
	case isResuming && c.client.reads.hasBacklog() && !c.takeOutageSlot(ctx):
		return errWritesResuming
	}
	return nil
}

// mayRetryInOutage reports whether the budget allows a retry after codeLinkDown.
func (c *call) mayRetryInOutage(ctx context.Context) bool {
	report, _ := c.client.link.getOutage()
	return report == nil || c.takeOutageSlot(ctx)
}

// takeOutageSlot also succeeds for batch traffic, which is meant to wait. The slot is kept until the call ends.
func (c *call) takeOutageSlot(ctx context.Context) bool {
	if hasBatchPriority(ctx) {
		return true
	}
	maxCount := defaultMaxWriteCount
	if hasShortDeadline(ctx) {
		maxCount = outageWriteCount
	}
	c.hasOutageSlot = c.hasOutageSlot || c.client.link.takeSlot(maxCount)
	return c.hasOutageSlot
}

func (c *call) releaseOutageSlot() {
	if c.hasOutageSlot {
		c.hasOutageSlot = false
		c.client.link.releaseSlot()
	}
}
