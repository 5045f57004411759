package leases

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxSessions leaves room for every store of both sites, and for the sessions that they have abandoned.
	maxSessions    = 1 << 14
	sessionTimeout = protocol.LeaseDuration + protocol.MaxLongPoll
	// maxRecentUpdates bounds the updates that a session holds in memory, and maxRecentBitmapBytes each of them.
	maxRecentUpdates     = 1024
	maxRecentBitmapBytes = 1024
	// readSlotTimeout is how long a renewal waits for a permit to read the state. It is well below the store's
	// timeout.
	readSlotTimeout = time.Second
	// maxUnqueuedVolumes lets a store that is current add a few volumes without waiting for a slot.
	maxUnqueuedVolumes = 16

	// Limits of one response.
	maxPageBytes   = 2 << 20
	maxPageVolumes = 1 << 13
)

// Source is the member's replica of the directory.
type Source interface {
	AwaitImportedBarrier(ctx context.Context) (state.Meta, error)
	CheckCursor(ctx context.Context, cursor metadata.Cursor, holder string) error
	View(read func(state.View) error) error
}

// Table holds one member's sessions. It has to observe the commits of its Source.
type Table struct {
	source Source
	signal wakeup.Signal
	// readSlots leaves half of the cores to Raft and to the renewals of current sessions.
	readSlots *semaphore.Weighted
	// coldSlots bounds the sessions without cursors that hold or await a read slot, so that a store whose lease may
	// expire does not wait behind hundreds that have no lease yet.
	coldSlots *semaphore.Weighted
	// peerCursor holds for every read barrier that begins after it was loaded. It is nil until it is known.
	peerCursor atomic.Pointer[metadata.Cursor]

	// inbox has its own mutex, so that the Raft goroutine never waits for a large subscription.
	inbox struct {
		sync.Mutex
		changes    []state.Changes
		observed   observedRange
		confirmed  confirmedRange
		isRestored bool
	}

	mutex       sync.Mutex
	sessions    map[uint64]*session
	subscribers subscriberIndex
	versions    versionIndex
	// slots holds each session at its slot, and nil elsewhere.
	slots []*session
}

// session is guarded by Table.mutex.
type session struct {
	id        uint64
	renewedAt time.Time
	slot      uint32
	volumes   []cluster.VolumeID
	// latestStep keeps its response, of at most about maxPageBytes, until the next step acknowledges it.
	latestStep *step
	// queued holds the subscriptions that wait for a read slot, so that an abandoned request costs little.
	queued []protocol.Subscription
	// pending holds the volumes for which the store may lack tombstones, with the cursor that it has reached.
	pending map[cluster.VolumeID]metadata.Cursor
	// recent holds the subscribed volumes' tombstones since the last step, oldest first.
	recent []protocol.TombstoneUpdate
	// AwaitTombstones has returned the first pushedCount of recent, and last reported a change at pushedAt.
	pushedCount int
	pushedAt    time.Time
	// signal is notified when pending or recent grows, or the session ends.
	signal wakeup.Signal
}

func (s *session) addUpdate(update protocol.TombstoneUpdate) {
	if s.recent = append(s.recent, update); len(s.recent) == s.pushedCount+1 {
		s.signal.Notify()
	}
	if len(s.recent) > maxRecentUpdates || len(update.Bitmap) > maxRecentBitmapBytes {
		s.markRecentPending()
	}
}

// markRecentPending replaces the updates in memory by reads of the state. An existing mark has an earlier cursor.
func (s *session) markRecentPending() {
	for _, update := range s.recent {
		if _, isPending := s.pending[update.Volume]; !isPending {
			s.pending[update.Volume] = update.Cursor
		}
	}
	s.recent, s.pushedCount = nil, 0
}

// takePush returns the answer to AwaitTombstones if one is due. Otherwise delay is positive if one will be.
func (s *session) takePush(now time.Time) (_ protocol.AwaitTombstonesResponse, delay time.Duration) {
	needsStep := len(s.queued)+len(s.pending) > 0 || len(s.recent) > maxRecentUpdates/2
	if !needsStep && len(s.recent) == s.pushedCount {
		return protocol.AwaitTombstonesResponse{}, 0
	}
	if delay = protocol.PushInterval - now.Sub(s.pushedAt); delay > 0 {
		return protocol.AwaitTombstonesResponse{}, delay
	}
	response := protocol.AwaitTombstonesResponse{Changed: true}
	if s.pushedAt = now; !needsStep {
		response.Updates, s.pushedCount = slices.Clone(s.recent[s.pushedCount:]), len(s.recent)
	}
	return response, 0
}

// NewTable returns a table without sessions.
func NewTable(source Source) *Table {
	slotCount := int64(max(runtime.GOMAXPROCS(0)/2, 1))
	return &Table{
		source: source, signal: wakeup.NewSignal(), readSlots: semaphore.NewWeighted(slotCount), coldSlots: semaphore.NewWeighted(slotCount),
		sessions: map[uint64]*session{}, subscribers: newSubscriberIndex(), versions: newVersionIndex(),
	}
}

// HandleChanges queues new tombstones for the sessions.
func (t *Table) HandleChanges(changes state.Changes) {
	t.inbox.Lock()
	defer t.inbox.Unlock()
	// In a new session, a store reports the tombstones that a new incarnation lacks.
	if previous := t.inbox.observed.latest.Incarnation; previous != 0 && previous != changes.Meta.Incarnation {
		t.inbox.isRestored = true
		t.signal.Notify()
	}
	t.inbox.observed.extendRange(changes.Meta)
	t.inbox.confirmed.extendRange(changes.Meta)
	if len(changes.Tombstones) > 0 {
		t.inbox.changes = append(t.inbox.changes, changes)
		t.signal.Notify()
	}
}

// HandleRestore ends all sessions, because they have missed changes.
func (t *Table) HandleRestore() {
	t.inbox.Lock()
	t.inbox.isRestored, t.inbox.observed, t.inbox.confirmed = true, observedRange{}, confirmedRange{}
	t.inbox.Unlock()
	t.signal.Notify()
}

// Run wakes the sessions that have updates and ends idle ones, until ctx ends.
func (t *Table) Run(ctx context.Context) {
	for expiredAt := time.Now(); ctx.Err() == nil; t.signal.Wait(ctx, protocol.MaxLongPoll) {
		t.mutex.Lock()
		t.drainInbox()
		if now := time.Now(); now.Sub(expiredAt) >= protocol.MaxLongPoll {
			t.expireSessions(now)
			expiredAt = now
		}
		t.mutex.Unlock()
	}
}

// CountSessions returns the numbers of sessions and of volumes that have a subscriber.
func (t *Table) CountSessions() (sessionCount, volumeCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sessions), t.subscribers.volumeCount
}

// The methods below expect t.mutex to be held.

func (t *Table) drainInbox() {
	t.inbox.Lock()
	queued, isRestored := t.inbox.changes, t.inbox.isRestored
	t.inbox.changes, t.inbox.isRestored = nil, false
	t.versions.observed = t.inbox.observed
	t.inbox.Unlock()

	if isRestored {
		for _, current := range t.sessions {
			t.endSession(current)
		}
	}
	for _, changes := range queued {
		for _, set := range changes.Tombstones {
			t.versions.recordTombstone(set.Volume, changes.Meta.Version)
			// A command may have several sets of one volume, so only the previous version is certain to be complete.
			cursor := metadata.Cursor{Incarnation: changes.Meta.Incarnation, Version: changes.PreviousVersion}
			for slot := range t.subscribers.listSlots(set.Volume) {
				t.slots[slot].addUpdate(protocol.TombstoneUpdate{Volume: set.Volume, Cursor: cursor, Bitmap: set.Bitmap})
			}
		}
	}
}

func (t *Table) expireSessions(now time.Time) {
	for _, current := range t.sessions {
		if now.Sub(current.renewedAt) > sessionTimeout {
			t.endSession(current)
		}
	}
}

func (t *Table) endSession(ended *session) {
	if t.sessions[ended.id] != ended {
		return
	}
	for _, volume := range ended.volumes {
		t.subscribers.removeSubscriber(volume, ended.slot)
	}
	delete(t.sessions, ended.id)
	t.slots[ended.slot] = nil
	ended.signal.Notify()
}

func (t *Table) startSession(id uint64) *session {
	slot := slices.Index(t.slots, nil)
	if slot < 0 {
		slot, t.slots = len(t.slots), append(t.slots, nil)
	}
	started := &session{id: id, slot: uint32(slot), signal: wakeup.NewSignal(), pending: map[cluster.VolumeID]metadata.Cursor{}}
	t.sessions[id], t.slots[slot] = started, started
	return started
}

func (t *Table) subscribeQueued(subscriber *session) {
	for _, subscription := range subscriber.queued {
		if t.subscribers.addSubscriber(subscription.Volume, subscriber.slot) {
			subscriber.volumes = append(subscriber.volumes, subscription.Volume)
		}
		if !t.versions.isCurrent(subscription) {
			subscriber.pending[subscription.Volume] = subscription.Cursor
		}
	}
	subscriber.queued = nil
}

func (t *Table) unsubscribeVolumes(subscriber *session, volumes []cluster.VolumeID) {
	if len(volumes) == 0 {
		return
	}
	isDropped := make(map[cluster.VolumeID]bool, len(volumes))
	for _, volume := range volumes {
		isDropped[volume] = true
		t.subscribers.removeSubscriber(volume, subscriber.slot)
		delete(subscriber.pending, volume)
	}
	subscriber.volumes = slices.DeleteFunc(subscriber.volumes, func(volume cluster.VolumeID) bool { return isDropped[volume] })
	subscriber.queued = slices.DeleteFunc(subscriber.queued, func(queued protocol.Subscription) bool { return isDropped[queued.Volume] })
	subscriber.recent = slices.DeleteFunc(subscriber.recent, func(update protocol.TombstoneUpdate) bool { return isDropped[update.Volume] })
	subscriber.pushedCount = 0
}
