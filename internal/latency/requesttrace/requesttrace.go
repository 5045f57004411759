// Package requesttrace collects the stages of one request, for the log line of a slow or failed one, and bounds its time in queues.
package requesttrace

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minStageDuration keeps the stages of a normal read from costing an allocation.
	minStageDuration = 30 * time.Millisecond
	maxStageCount    = 16
)

// Trace is a context that never ends, and that the contexts derived from it find. The zero value is ready to use.
type Trace struct {
	// IsBatch is set for a request that yields to ordinary traffic.
	IsBatch atomic.Bool
	// IsShedding, if set, reports whether the node is refusing requests for lack of CPU. It is constant.
	IsShedding func() bool

	// queueBudget is the rest of the request's time in all queues together, or zero without a limit.
	queueBudget atomic.Int64

	mutex  sync.Mutex
	stages []string
}

type traceKey struct{}

// Deadline implements context.Context.
func (*Trace) Deadline() (time.Time, bool) { return time.Time{}, false }

// Done implements context.Context.
func (*Trace) Done() <-chan struct{} { return nil }

// Err implements context.Context.
func (*Trace) Err() error { return nil }

// Value implements context.Context.
func (t *Trace) Value(key any) any {
	if key == (traceKey{}) {
		return t
	}
	return nil
}

// IsBatch reports whether ctx belongs to a request of batch traffic.
func IsBatch(ctx context.Context) bool {
	t, isTraced := ctx.Value(traceKey{}).(*Trace)
	return isTraced && t.IsBatch.Load()
}

// WithoutTrace is for work that may outlast its request, whose stages the connection's next request would log.
func WithoutTrace(ctx context.Context) context.Context {
	return context.WithValue(ctx, traceKey{}, nil)
}

// SetQueueBudget limits the request's further waits while IsShedding is true. Zero lifts the limit.
func (t *Trace) SetQueueBudget(budget time.Duration) { t.queueBudget.Store(int64(budget)) }

// FindQueueBudget returns a nil trace unless ctx has one with a limit.
func FindQueueBudget(ctx context.Context) (*Trace, time.Duration) {
	if t, isTraced := ctx.Value(traceKey{}).(*Trace); isTraced && t.IsShedding != nil {
		if budget := t.queueBudget.Load(); budget > 0 {
			return t, time.Duration(budget)
		}
	}
	return nil, 0
}

// RecordStage notes a stage that began at start, if it was slow and ctx has a trace. Only then does it call describe.
func RecordStage(ctx context.Context, start time.Time, describe func() string) {
	duration := time.Since(start)
	if duration < minStageDuration {
		return
	}
	if t, isTraced := ctx.Value(traceKey{}).(*Trace); isTraced {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if len(t.stages) < maxStageCount {
			t.stages = append(t.stages, fmt.Sprintf("%v %s", duration.Round(time.Millisecond), describe()))
		}
	}
}

// DrainStages returns and forgets the stages.
func (t *Trace) DrainStages() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stages := strings.Join(t.stages, ", ")
	t.stages = nil
	return stages
}

// NewBatchContext returns a context whose work yields to ordinary traffic, and which ends with parent.
func NewBatchContext(parent context.Context) (context.Context, context.CancelFunc) {
	trace := &Trace{}
	trace.IsBatch.Store(true)
	ctx, cancel := context.WithCancel(trace)
	stop := context.AfterFunc(parent, cancel)
	return ctx, func() { stop(); cancel() }
}
