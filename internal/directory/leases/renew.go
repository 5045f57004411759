package leases

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

func newUnknownSessionError(id uint64) error {
	return rpc.Errorf(rpc.CodeConflict, "this member has no lease session %016x", id)
}

// RenewLease serves rpc.RenewLease.
func (t *Table) RenewLease(ctx context.Context, request rpc.RenewLeaseRequest) (rpc.RenewLeaseResponse, error) {
	if _, err := t.source.AwaitImportedBarrier(ctx); err != nil {
		return rpc.RenewLeaseResponse{}, err
	}
	current, updates, pending, err := t.beginStep(request)
	if err != nil {
		return rpc.RenewLeaseResponse{}, err
	}
	if len(pending) == 0 {
		return rpc.RenewLeaseResponse{Updates: updates, Granted: true}, nil
	}
	slotCtx, cancel := context.WithTimeout(ctx, readSlotTimeout)
	defer cancel()
	if t.readSlots.Acquire(slotCtx, 1) == nil {
		// The view is taken after the subscriptions exist, so each tombstone is in it or marks the session again.
		err = t.source.View(func(view state.View) (err error) {
			updates, err = readUpdates(view, pending)
			return err
		})
		t.readSlots.Release(1)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.endSession(current)
		return rpc.RenewLeaseResponse{}, err
	}
	// What did not fit has an earlier cursor than any mark that was made in the meantime.
	maps.Copy(current.pending, pending)
	return rpc.RenewLeaseResponse{Updates: updates, Granted: len(pending) == 0}, nil
}

// beginStep applies a request's subscriptions and takes over either the session's recent updates or, if there are
// any, its pending volumes. Each step runs at most once: the response to a repeat would lack what the first execution took.
func (t *Table) beginStep(request rpc.RenewLeaseRequest) (*session, []rpc.TombstoneUpdate, map[cluster.VolumeID]rpc.Cursor, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drainInbox()
	current := t.sessions[request.Session]
	switch {
	case current == nil && request.Step != 0:
		return nil, nil, nil, newUnknownSessionError(request.Session)
	case current == nil && len(t.sessions) >= maxSessions:
		return nil, nil, nil, rpc.Errorf(rpc.CodeOverloaded, "this member has %d lease sessions", len(t.sessions))
	case current == nil:
		current = &session{
			id: request.Session, signal: wakeup.NewSignal(),
			volumes: map[cluster.VolumeID]struct{}{}, pending: map[cluster.VolumeID]rpc.Cursor{},
		}
		t.sessions[current.id] = current
	case request.Step != current.nextStep:
		return nil, nil, nil, rpc.Errorf(rpc.CodeConflict, "lease request has step %d, expected %d", request.Step, current.nextStep)
	}
	current.nextStep, current.renewedAt = request.Step+1, time.Now()
	for _, volume := range request.Unsubscribe {
		t.unsubscribeVolume(current, volume)
	}
	for _, subscription := range request.Subscribe {
		t.subscribeVolume(current, subscription)
	}
	if len(current.pending) == 0 {
		recent := slices.DeleteFunc(current.recent, func(update rpc.TombstoneUpdate) bool {
			return slices.Contains(request.Unsubscribe, update.Volume)
		})
		current.recent = nil
		return current, recent, nil, nil
	}
	// The cursor of a recent update would skip the tombstones that are pending for its volume.
	current.markRecentPending()
	pending := current.pending
	current.pending = map[cluster.VolumeID]rpc.Cursor{}
	return current, nil, pending, nil
}

// readUpdates returns one page of updates, and deletes the volumes that it covers from pending.
func readUpdates(view state.View, pending map[cluster.VolumeID]rpc.Cursor) ([]rpc.TombstoneUpdate, error) {
	meta, err := view.GetMeta()
	if err != nil {
		return nil, err
	}
	reader, err := view.OpenTombstones()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var updates []rpc.TombstoneUpdate
	var byteCount int
	for index, volume := range slices.Sorted(maps.Keys(pending)) {
		if index == maxPageVolumes || byteCount > maxPageBytes {
			break
		}
		cursor := pending[volume]
		if cursor.Incarnation != meta.Incarnation || cursor.Version > meta.Version {
			cursor.Version = 0
		}
		bitmap, err := reader.ReadEncoded(volume, cursor.Version)
		if err != nil {
			return nil, err
		}
		delete(pending, volume)
		if bitmap != nil {
			byteCount += len(bitmap)
			reached := rpc.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
			updates = append(updates, rpc.TombstoneUpdate{Volume: volume, Cursor: reached, Bitmap: bitmap})
		}
	}
	return updates, nil
}

// AwaitTombstones serves rpc.AwaitTombstones.
func (t *Table) AwaitTombstones(ctx context.Context, request rpc.AwaitTombstonesRequest) (rpc.AwaitTombstonesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.MaxLongPoll)
	defer cancel()
	for ctx.Err() == nil {
		t.mutex.Lock()
		current := t.sessions[request.Session]
		if current == nil {
			t.mutex.Unlock()
			return rpc.AwaitTombstonesResponse{}, newUnknownSessionError(request.Session)
		}
		hasUpdates, renewedAt := len(current.pending)+len(current.recent) > 0, current.renewedAt
		pushInterval := min(max(time.Duration(len(t.sessions))*pushIntervalPerSession, minPushInterval), maxPushInterval)
		t.mutex.Unlock()
		if hasUpdates {
			wakeup.Sleep(ctx, pushInterval-time.Since(renewedAt))
			return rpc.AwaitTombstonesResponse{Changed: true}, nil
		}
		current.signal.Wait(ctx, rpc.MaxLongPoll)
		if ctx.Err() != nil {
			current.signal.Notify() // this call may have consumed a notification that its successor needs
		}
	}
	return rpc.AwaitTombstonesResponse{}, nil
}
