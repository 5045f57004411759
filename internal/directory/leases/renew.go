package leases

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

func newUnknownSessionError(id uint64) error {
	return errcode.Errorf(errcode.Conflict, "this member has no lease session %016x", id)
}

// step is the only execution of a RenewLease request. A second execution would lack the updates that the first took.
type step struct {
	number uint64
	// done is closed once response and err are set.
	done     chan struct{}
	response protocol.RenewLeaseResponse
	err      error
}

func (s *step) awaitResponse(ctx context.Context) (protocol.RenewLeaseResponse, error) {
	select {
	case <-s.done:
		return s.response, s.err
	case <-ctx.Done():
		return protocol.RenewLeaseResponse{}, ctx.Err()
	}
}

// RenewLease serves protocol.RenewLease. A repeat needs no read barrier, because its lease counts from the first request.
func (t *Table) RenewLease(ctx context.Context, request protocol.RenewLeaseRequest) (protocol.RenewLeaseResponse, error) {
	if repeated := t.findStep(request); repeated != nil {
		return repeated.awaitResponse(ctx)
	}
	peerCursor := t.peerCursor.Load()
	for index, subscription := range request.Subscribe {
		if index > 0 && subscription.Cursor == request.Subscribe[index-1].Cursor {
			continue
		}
		if err := t.source.CheckCursor(ctx, subscription.Cursor, "a store"); err != nil {
			return protocol.RenewLeaseResponse{}, err
		}
	}
	if _, err := t.source.AwaitImportedBarrier(ctx); err != nil {
		return protocol.RenewLeaseResponse{}, err
	}
	current, latest, isRepeat, err := t.beginStep(request)
	if err != nil {
		return protocol.RenewLeaseResponse{}, err
	}
	if isRepeat { // another copy of the request passed its barrier first
		return latest.awaitResponse(ctx)
	}
	latest.err = newUnknownSessionError(request.Session) // stays after a panic
	defer t.completeStep(current, latest)
	latest.response, latest.err = t.executeStep(ctx, current)
	if latest.response.Granted && peerCursor != nil {
		latest.response.PeerCursor = *peerCursor
	}
	return latest.response, latest.err
}

// completeStep ends the session of a failed step, which may have taken updates that it has not sent.
func (t *Table) completeStep(current *session, completed *step) {
	defer close(completed.done)
	if completed.err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endSession(current)
	}
}

// findStep returns the step that request repeats, or nil. It keeps the session from expiring while barriers fail.
func (t *Table) findStep(request protocol.RenewLeaseRequest) *step {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.sessions[request.Session]
	if current == nil {
		return nil
	}
	if current.renewedAt = time.Now(); current.latestStep.number != request.Step {
		return nil
	}
	return current.latestStep
}

// beginStep records a new step and queues its subscriptions. Unless isRepeat is set, the caller must complete it.
func (t *Table) beginStep(request protocol.RenewLeaseRequest) (_ *session, latest *step, isRepeat bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drainInbox()
	current := t.sessions[request.Session]
	switch {
	case current == nil && request.Step != 0:
		return nil, nil, false, newUnknownSessionError(request.Session)
	case current == nil && len(t.sessions) >= maxSessions:
		return nil, nil, false, errcode.Errorf(errcode.Overloaded, "this member has %d lease sessions", len(t.sessions))
	case current == nil:
		current = t.startSession(request.Session)
	case request.Step == current.latestStep.number:
		return current, current.latestStep, true, nil
	case request.Step != current.latestStep.number+1:
		return nil, nil, false, errcode.Errorf(errcode.Conflict, "lease request has step %d, expected %d", request.Step, current.latestStep.number+1)
	}
	current.latestStep, current.renewedAt = &step{number: request.Step, done: make(chan struct{})}, time.Now()
	t.unsubscribeVolumes(current, request.Unsubscribe)
	current.queued = append(current.queued, request.Subscribe...)
	return current, current.latestStep, false, nil
}

func (t *Table) executeStep(ctx context.Context, current *session) (protocol.RenewLeaseResponse, error) {
	grant, unreadCount, err := t.takeRecent(current)
	if err != nil || unreadCount == 0 {
		return grant, err
	}
	if unreadCount > maxUnqueuedVolumes {
		slotCtx, cancel := context.WithTimeout(ctx, readSlotTimeout)
		defer cancel()
		queues := []*semaphore.Weighted{t.readSlots}
		if t.isColdSession(current) {
			queues = []*semaphore.Weighted{t.coldSlots, t.readSlots}
		}
		for _, slots := range queues {
			if slots.Acquire(slotCtx, 1) != nil {
				return protocol.RenewLeaseResponse{}, nil //nolint:nilerr // the store keeps its session and calls again
			}
			defer slots.Release(1)
		}
	}
	return t.sendPending(current)
}

// isColdSession reports whether most of the volumes that the session waits for have no cursor.
func (t *Table) isColdSession(current *session) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	coldCount := 0
	for _, subscription := range current.queued {
		if subscription.Cursor.Version == 0 {
			coldCount++
		}
	}
	for _, cursor := range current.pending {
		if cursor.Version == 0 {
			coldCount++
		}
	}
	return 2*coldCount > len(current.queued)+len(current.pending)
}

// takeRecent returns the number of volumes for which the state may have to be read. If there is none, it returns a
// grant with the session's recent updates.
func (t *Table) takeRecent(current *session) (grant protocol.RenewLeaseResponse, unreadCount int, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions[current.id] != current {
		return grant, 0, newUnknownSessionError(current.id)
	}
	if unreadCount = len(current.queued) + len(current.pending); unreadCount == 0 {
		grant = protocol.RenewLeaseResponse{Updates: current.recent, Granted: true, Cursor: t.versions.observed.latest}
		current.recent, current.pushedCount = nil, 0
	}
	return grant, unreadCount, nil
}

// takePending applies the queued subscriptions and takes over all that the session lacks up to the returned cursor.
func (t *Table) takePending(current *session) (map[cluster.VolumeID]metadata.Cursor, metadata.Cursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.drainInbox(); t.sessions[current.id] != current {
		return nil, metadata.Cursor{}, newUnknownSessionError(current.id)
	}
	t.subscribeQueued(current)
	// The cursor of a recent update would skip the tombstones that are pending for its volume.
	current.markRecentPending()
	pending := current.pending
	current.pending = map[cluster.VolumeID]metadata.Cursor{}
	return pending, t.versions.observed.latest, nil
}

// sendPending answers with one page from the state.
func (t *Table) sendPending(current *session) (protocol.RenewLeaseResponse, error) {
	pending, reached, err := t.takePending(current)
	if err != nil {
		return protocol.RenewLeaseResponse{}, err
	}
	// The view is taken after the subscriptions exist, so each tombstone is in it or reaches the session later.
	var updates []protocol.TombstoneUpdate
	err = t.source.View(func(view state.View) (err error) {
		updates, err = readUpdates(view, pending)
		return err
	})
	if err != nil {
		return protocol.RenewLeaseResponse{}, err
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A volume that did not fit in the page has an earlier cursor than any that was added to pending meanwhile.
	maps.Copy(current.pending, pending)
	if len(pending) > 0 {
		return protocol.RenewLeaseResponse{Updates: updates}, nil
	}
	return protocol.RenewLeaseResponse{Updates: updates, Granted: true, Cursor: reached}, nil
}

// readUpdates returns one page of updates, and deletes the volumes that it covers from pending.
func readUpdates(view state.View, pending map[cluster.VolumeID]metadata.Cursor) ([]protocol.TombstoneUpdate, error) {
	meta, err := view.GetMeta()
	if err != nil {
		return nil, err
	}
	getVersion := func(cursor metadata.Cursor) uint64 {
		if cursor.Incarnation != meta.Incarnation || cursor.Version > meta.Version {
			return 0
		}
		return cursor.Version
	}
	oldestVersion := meta.Version
	for _, cursor := range pending {
		if version := getVersion(cursor); version > 0 {
			oldestVersion = min(oldestVersion, version)
		}
	}
	// The volumes that have a cursor are read without loading older blocks.
	var readers [2]state.TombstoneReader
	for index, version := range []uint64{0, oldestVersion} {
		if readers[index], err = view.OpenTombstones(version); err != nil {
			return nil, err
		}
		defer readers[index].Close()
	}
	var updates []protocol.TombstoneUpdate
	var byteCount int
	for index, volume := range slices.Sorted(maps.Keys(pending)) {
		if index == maxPageVolumes || byteCount > maxPageBytes {
			break
		}
		version := getVersion(pending[volume])
		bitmap, err := readers[min(version, 1)].ReadEncoded(volume, version)
		if err != nil {
			return nil, err
		}
		delete(pending, volume)
		if bitmap != nil {
			byteCount += len(bitmap)
			reached := metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
			updates = append(updates, protocol.TombstoneUpdate{Volume: volume, Cursor: reached, Bitmap: bitmap})
		}
	}
	return updates, nil
}

// AwaitTombstones serves protocol.AwaitTombstones.
func (t *Table) AwaitTombstones(ctx context.Context, request protocol.AwaitTombstonesRequest) (protocol.AwaitTombstonesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.MaxLongPoll)
	defer cancel()
	for ctx.Err() == nil {
		t.mutex.Lock()
		current := t.sessions[request.Session]
		if current == nil {
			t.mutex.Unlock()
			return protocol.AwaitTombstonesResponse{}, newUnknownSessionError(request.Session)
		}
		response, delay := current.takePush(time.Now())
		t.mutex.Unlock()
		if response.Changed {
			return response, nil
		}
		if delay > 0 {
			wakeup.Sleep(ctx, delay)
			continue
		}
		current.signal.Wait(ctx, protocol.MaxLongPoll)
		if ctx.Err() != nil {
			current.signal.Notify() // this call may have consumed a notification that its successor needs
		}
	}
	return protocol.AwaitTombstonesResponse{}, nil
}
