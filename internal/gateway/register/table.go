// Package register keeps small values for hours, each in the memory of three nodes of a site, and changes them
// atomically by single-value Paxos. A register outlasts the loss of any one of its holders, and restarts of all.
// See journal/upload-registers.md.
package register

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// entryOverhead approximates the memory of an entry without its value.
const entryOverhead = 200

// entry is one register.
type entry struct {
	key         protocol.RegisterKey
	state       protocol.RegisterState
	expiresUnix int64
}

// Table holds one node's registers. It is safe for concurrent use.
type Table struct {
	capacity  int
	evictions prometheus.Counter
	// The table's time starts as the wall time and then ignores its steps, so that they expire nothing.
	startUnix int64
	startedAt time.Time
	// log is nil without OpenLog.
	log *acceptLog

	mutex    sync.Mutex
	elements map[protocol.RegisterKey]*list.Element
	// entries is ordered by the time of the last write.
	entries   list.List
	usedBytes int
}

// NewTable returns a table that drops its oldest registers beyond capacity bytes.
func NewTable(capacity int, wallTime time.Time, registerer prometheus.Registerer) *Table {
	return &Table{
		capacity: capacity, startUnix: wallTime.Unix(), startedAt: time.Now(), elements: map[protocol.RegisterKey]*list.Element{},
		evictions: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "haystore_register_evictions_total", Help: "Idempotency keys and resumable uploads dropped early for lack of memory.",
		}),
	}
}

func (t *Table) getUnixTime() int64 { return t.startUnix + int64(time.Since(t.startedAt)/time.Second) }

// ServeRequest serves protocol.AccessRegister. A new table first lets every operation end in which its predecessor has voted.
func (t *Table) ServeRequest(ctx context.Context, request protocol.RegisterRequest) (protocol.RegisterState, error) {
	if remaining := operationTimeout - time.Since(t.startedAt); remaining > 0 {
		if wakeup.Sleep(ctx, remaining); ctx.Err() != nil {
			return protocol.RegisterState{}, context.Cause(ctx)
		}
	}
	state := t.applyRequest(request)
	if request.IsDurable && t.log != nil {
		t.log.awaitSync(ctx)
	}
	return state, nil
}

func (t *Table) applyRequest(request protocol.RegisterRequest) protocol.RegisterState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, now := entry{key: request.Key}, t.getUnixTime()
	if element := t.elements[request.Key]; element != nil && element.Value.(entry).expiresUnix >= now {
		current = element.Value.(entry)
	}
	// Several proposers share firstBallot, so a ballot accepts only one value.
	if request.Ballot < current.state.Promised || request.Ballot <= current.state.Accepted {
		return current.state
	}
	if current.state.Promised = request.Ballot; len(request.Value) > 0 {
		current.state.Accepted, current.state.Value = request.Ballot, request.Value
	}
	current.expiresUnix = max(current.expiresUnix, now+int64(request.Lifetime/time.Second))
	t.putEntryLocked(current)
	if len(request.Value) > 0 && t.log != nil {
		t.log.addRecord(current)
	}
	return current.state
}

func (t *Table) putEntryLocked(added entry) {
	if previous := t.elements[added.key]; previous != nil {
		t.removeElementLocked(previous)
	}
	t.elements[added.key] = t.entries.PushBack(added)
	t.usedBytes += entryOverhead + len(added.state.Value)
	for oldest := t.entries.Front(); oldest != nil; oldest = t.entries.Front() {
		if oldest.Value.(entry).expiresUnix >= t.getUnixTime() {
			if t.usedBytes <= t.capacity {
				return
			}
			t.evictions.Inc()
		}
		t.removeElementLocked(oldest)
	}
}

func (t *Table) removeElementLocked(element *list.Element) {
	removed := t.entries.Remove(element).(entry)
	delete(t.elements, removed.key)
	t.usedBytes -= entryOverhead + len(removed.state.Value)
}
