package deletion

import (
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// minCallInterval separates two calls. They overlap, so that no delete waits for an earlier one's round trip.
	minCallInterval = 5 * time.Millisecond
	// lowPriorityCallInterval precedes a call of batch traffic with fewer than minLowPriorityNeedles.
	// A commit costs the directories as much as hundreds of needles in it.
	lowPriorityCallInterval = 200 * time.Millisecond
	minLowPriorityNeedles   = 256
	// overdueCallAge exceeds the time of a commit in both sites.
	overdueCallAge = 200 * time.Millisecond
)

// pacer spaces a gateway's calls, so that thousands of gateways send a busy leader larger batches instead of more calls.
type pacer struct {
	mutex sync.Mutex
	// pending has the start of each call in progress, oldest first.
	pending     []time.Time
	lastStartAt time.Time
	// interval is what the leader last asked for, and resumeAt follows its last refusal.
	interval time.Duration
	resumeAt time.Time
}

// tryStartCall reports whether a call may start now. The caller then has to pass now to endCall.
func (p *pacer) tryStartCall(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval := p.interval
	if len(p.pending) > 0 { // a leader that is too busy to answer gets calls at doubling intervals
		interval = max(interval, p.lastStartAt.Sub(p.pending[0])-overdueCallAge)
	}
	if now.Sub(p.lastStartAt) < interval || now.Before(p.resumeAt) {
		return false
	}
	p.pending, p.lastStartAt = append(p.pending, now), now
	return true
}

func (p *pacer) getTimeSinceCall(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.lastStartAt)
}

func (p *pacer) endCall(startedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending = slices.DeleteFunc(p.pending, startedAt.Equal)
}

func (p *pacer) recordAnswer(response protocol.DeleteNeedlesResponse, err error, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.interval = min(response.CallInterval, commitTimeout)
	} else if errcode.GetCode(err) == errcode.Overloaded {
		p.resumeAt = now.Add(retryDelay)
	}
}
