package consensus

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

// leadership is one term as leader or, if term is zero, the time between two.
type leadership struct {
	term  uint64
	ended chan struct{}

	mutex sync.Mutex
	// cancels is nil once the period has ended. context.AfterFunc would cancel too late, in another goroutine.
	cancels map[context.Context]context.CancelCauseFunc
}

// errTermEnded is not errcode.ErrNotLeader, because a proposal that it interrupts may still commit.
var errTermEnded = errcode.Errorf(errcode.Unavailable, "term as leader has ended")

func newLeadership(term uint64) *leadership {
	return &leadership{term: term, ended: make(chan struct{}), cancels: map[context.Context]context.CancelCauseFunc{}}
}

// deriveContext fails unless the period is a term that has not ended.
func (l *leadership) deriveContext(parent context.Context) (context.Context, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.term == 0 || l.cancels == nil {
		return nil, false
	}
	ctx, cancel := context.WithCancelCause(parent)
	l.cancels[ctx] = cancel
	context.AfterFunc(ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.cancels, ctx)
	})
	return ctx, true
}

func (l *leadership) end() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, cancel := range l.cancels {
		cancel(errTermEnded)
	}
	l.cancels = nil
	close(l.ended)
}
