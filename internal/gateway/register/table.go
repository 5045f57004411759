package register

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// entryOverhead approximates the memory of an entry without its value.
	entryOverhead = 200
	// lifetimeTolerance spares contending proposers a sync for each rejection.
	lifetimeTolerance = time.Minute
	// sweepIntervalSeconds spaces the searches for expired entries.
	sweepIntervalSeconds = 60
)

var (
	errTableFull    = &errcode.Error{Code: errcode.Overloaded, Message: "the registers fill their share of memory_limit"}
	errStaleHolders = &errcode.Error{Code: errcode.Conflict, Message: "the request has an earlier epoch or another log ID than the holder"}
)

// entry is one register.
type entry struct {
	key         protocol.RegisterKey
	state       protocol.RegisterState
	expiresUnix int64
	// batch is the write of the log that makes state durable. It is nil without a log.
	batch *logBatch
	// class follows from the remaining lifetime when the entry was stored or loaded.
	class lifetimeClass
}

// Table holds one node's registers. It is safe for concurrent use.
type Table struct {
	capacity int
	refusals prometheus.Counter
	// The table's time starts as the wall time, and then counts only the running time of this and later processes, so
	// that no step of the clock expires anything.
	startUnix int64
	startedAt time.Time
	// startWallUnix is the wall time at startUnix.
	startWallUnix int64
	// silence lets every operation end that relies on a promise which the table may have forgotten. Builds of cluster
	// version 2 log none, and in epoch 0 no proposer notices a lost log. With a RollbackDetector it is at least RestartVoteDelay.
	silence time.Duration
	// logID changes whenever the node may have lost a vote.
	logID atomic.Uint64
	// uncheckedUnix has, for each directory, the earliest loaded position that it has not checked, or zero. The
	// directory gets no position until a zero is durable.
	uncheckedUnix [2]atomic.Int64
	// isRejoining is protocol.RegisterState.IsRejoining.
	isRejoining atomic.Bool
	// hasRestarted is protocol.RegisterState.HasRestarted.
	hasRestarted bool
	// rollbackCheck is done once the log may vote. It is nil without a RollbackDetector.
	rollbackCheck context.Context
	// log is nil without OpenLog.
	log *acceptLog
	// placement is nil until the site has a layout. layoutOutdated is notified when a request has a later epoch.
	placement      atomic.Pointer[placement]
	layoutOutdated wakeup.Signal
	// The table has had the layout of each epoch that it has entered from continuousSinceEpoch on, except the latest.
	continuousSinceEpoch atomic.Uint64
	// layoutExpectedAt is the time of the last heartbeat before the first layout, or nil.
	layoutExpectedAt atomic.Pointer[time.Time]
	// version2Unix is the table's last time under cluster version 2, or zero.
	version2Unix atomic.Int64
	// version2NoticedAt is the time of the last protocol.RegisterLayoutUpdate with HasVersion2Keys, or nil.
	version2NoticedAt atomic.Pointer[time.Time]

	mutex   sync.Mutex
	entries map[protocol.RegisterKey]*entry
	// epoch is the latest that the table has seen. It votes in no earlier one.
	epoch            uint64
	usedBytes        int
	usedBytesByClass [classCount]int
	sweptUnix        int64
}

// NewTable returns a table that refuses new registers beyond capacity bytes.
func NewTable(capacity int, wallTime time.Time, registerer prometheus.Registerer) *Table {
	t := &Table{
		capacity: capacity, startUnix: wallTime.Unix(), startWallUnix: wallTime.Unix(), startedAt: time.Now(), silence: operationTimeout,
		entries: map[protocol.RegisterKey]*entry{}, layoutOutdated: wakeup.NewSignal(),
		refusals: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "haystore_register_evictions_total", Help: "New idempotency keys, signed paths and resumable uploads refused for lack of memory.",
		}),
	}
	t.logID.Store(cluster.NewRandomID[uint64]())
	registerGauge := func(name, help string, count func(epochCount, memberCount int) int) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(count(cmp.Or(t.GetLayout(), &metadata.RegisterLayout{}).CountActive()))
		})
	}
	registerGauge("haystore_register_epochs", "Epochs in the layout of the registers; above 1 while they are transferred.", func(epochCount, _ int) int { return epochCount })
	registerGauge("haystore_register_members", "Members of all epochs in the layout of the registers.", func(_, memberCount int) int { return memberCount })
	return t
}

func (t *Table) getUnixTime() int64 { return t.startUnix + int64(time.Since(t.startedAt)/time.Second) }

// IsReady reports whether the silence after the table's start and its rollback check have ended.
func (t *Table) IsReady() bool {
	return time.Since(t.startedAt) >= t.silence && (t.rollbackCheck == nil || t.rollbackCheck.Err() != nil)
}

// ServeRequest serves protocol.AccessRegister.
func (t *Table) ServeRequest(ctx context.Context, request protocol.RegisterRequest) (state protocol.RegisterState, err error) {
	t.answerRequests(ctx, []protocol.RegisterRequest{request}, func(answered protocol.RegisterState, failure error) { state, err = answered, failure })
	return state, err
}

// ServeRequests serves protocol.AccessRegisters.
func (t *Table) ServeRequests(ctx context.Context, requests []protocol.RegisterRequest) ([]protocol.RegisterReply[protocol.RegisterState], error) {
	if err := checkBatchCount(requests); err != nil {
		return nil, err
	}
	replies := make([]protocol.RegisterReply[protocol.RegisterState], 0, len(requests))
	t.answerRequests(ctx, requests, func(state protocol.RegisterState, err error) {
		replies = append(replies, protocol.NewRegisterReply(state, err))
	})
	return replies, nil
}

// answerRequests calls sendAnswer for each request in order, with a durable state or an error.
func (t *Table) answerRequests(ctx context.Context, requests []protocol.RegisterRequest, sendAnswer func(protocol.RegisterState, error)) {
	if !t.IsReady() {
		t.awaitRollbackCheck(ctx)
		if wakeup.Sleep(ctx, t.silence-time.Since(t.startedAt)); ctx.Err() != nil {
			for range requests {
				sendAnswer(protocol.RegisterState{}, context.Cause(ctx))
			}
			return
		}
	}
	isRejoining := t.isRejoining.Load() // read first: once it is clear, the table refuses the earlier epochs
	entries, errs := make([]entry, len(requests)), make([]error, len(requests))
	t.mutex.Lock() // for all requests, so that one write of the log has them
	for index, request := range requests {
		entries[index], errs[index] = t.applyRequestLocked(request)
	}
	t.mutex.Unlock()
	for index, request := range requests {
		if err := cmp.Or(errs[index], t.log.awaitSync(ctx, entries[index].batch)); err != nil {
			sendAnswer(protocol.RegisterState{}, err)
			continue
		}
		state := t.exportState(&entries[index])
		if state.Uptime, state.HasRestarted, state.IsRejoining = time.Since(t.startedAt), t.hasRestarted, isRejoining; request.Ballot == 0 {
			if p := t.placement.Load(); p != nil {
				state.LayoutEpoch, state.HoldingEpoch = p.GetEpoch(), max(p.holdingEpoch, t.continuousSinceEpoch.Load())
			}
		}
		sendAnswer(state, nil)
	}
}

func (t *Table) exportState(source *entry) protocol.RegisterState {
	state := source.state
	state.Lifetime = time.Duration(max(source.expiresUnix-t.getUnixTime(), 0)) * time.Second
	return state
}

func (t *Table) applyRequestLocked(request protocol.RegisterRequest) (entry, error) {
	if err := t.enterEpochLocked(request.Epoch, request.LogID); err != nil {
		return entry{}, err
	}
	current := t.getEntryLocked(request.Key)
	// Several proposers share firstBallot, so a ballot accepts only one value.
	if request.Ballot < current.state.Promised || request.Ballot <= current.state.Accepted {
		// The proposer of a slow upload relies on its Lifetime even if its prepare is rejected.
		if request.Ballot > 0 && request.Lifetime > t.exportState(&current).Lifetime+lifetimeTolerance {
			return t.saveEntryLocked(current, request.Lifetime), nil
		}
		return current, nil
	}
	if current.state.Promised == 0 && !t.hasCapacityLocked(request.Lifetime) {
		t.refusals.Inc()
		return entry{}, errTableFull
	}
	if current.state.Promised = request.Ballot; len(request.Value) > 0 {
		current.state = protocol.RegisterState{Promised: request.Ballot, Accepted: request.Ballot, AcceptedEpoch: request.Epoch, Value: request.Value}
	}
	return t.saveEntryLocked(current, request.Lifetime), nil
}

// enterEpochLocked admits a request. The next write of the log makes a later epoch durable.
func (t *Table) enterEpochLocked(epoch, logID uint64) error {
	if epoch < t.epoch || logID != 0 && logID != t.logID.Load() {
		return errStaleHolders
	}
	if epoch > t.epoch {
		t.advanceEpochLocked(epoch)
		t.layoutOutdated.Notify()
	}
	return nil
}

// getEntryLocked returns an empty entry for an unused or expired register.
func (t *Table) getEntryLocked(key protocol.RegisterKey) entry {
	now := t.getUnixTime()
	if now-t.sweptUnix >= sweepIntervalSeconds {
		t.sweptUnix = now
		maps.DeleteFunc(t.entries, func(_ protocol.RegisterKey, old *entry) bool {
			if old.expiresUnix < now {
				t.addUsedBytesLocked(old.class, -old.getSize())
			}
			return old.expiresUnix < now
		})
	}
	if current := t.entries[key]; current != nil && current.expiresUnix >= now {
		return *current
	}
	return entry{key: key}
}

func (e *entry) getSize() int { return entryOverhead + len(e.state.Value) }

func (t *Table) saveEntryLocked(changed entry, lifetime time.Duration) entry {
	changed.expiresUnix = max(changed.expiresUnix, t.getUnixTime()+int64(lifetime/time.Second))
	changed.batch = t.log.addRecords(appendEntry(nil, changed))
	t.putEntryLocked(changed)
	return changed
}

func (t *Table) putEntryLocked(added entry) {
	if previous := t.entries[added.key]; previous != nil {
		t.addUsedBytesLocked(previous.class, -previous.getSize())
	}
	added.class = classifyLifetime(t.exportState(&added).Lifetime)
	t.entries[added.key] = &added
	t.addUsedBytesLocked(added.class, added.getSize())
}

// listEntriesLocked returns the unexpired entries. They are replaced, never modified, so the caller may keep them.
func (t *Table) listEntriesLocked() []*entry {
	live, now := make([]*entry, 0, len(t.entries)), t.getUnixTime()
	for _, current := range t.entries {
		if current.expiresUnix >= now {
			live = append(live, current)
		}
	}
	return live
}
