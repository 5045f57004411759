package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// The home leader hands the due rows of the garbage queue to a gateway, which deletes their objects through the normal
// path. All state but the rows is soft, and a repeated delete is harmless.

const (
	garbageInterval = time.Second
	// Unfinished rows are handed out again after garbageStallTimeout without a batch, and every garbageRetryInterval.
	garbageStallTimeout  = 10 * time.Second
	garbageRetryInterval = time.Minute
	maxGarbageBatchRows  = 1000
	maxGarbageBatchBytes = 128 << 10
	// maxGarbageIDsPerSecond leaves most of the directory's rate of deletes to the clients.
	maxGarbageIDsPerSecond = 5000
)

// garbageQueue is a leader's progress through the rows of its site.
type garbageQueue struct {
	// dueVersion is a version whose rows have been in both sites for Config.GarbageDelay.
	dueVersion atomic.Uint64
	// isAnnouncementDue is cleared by the heartbeat whose response asks a gateway to collect.
	isAnnouncementDue atomic.Bool
	limiter           *rate.Limiter

	mutex sync.Mutex
	// cursor follows the rows that have been handed out.
	cursor []byte
	// takenAt and resetAt are when cursor last advanced, and last returned to the start.
	takenAt, resetAt time.Time
}

func (l *leader) getGarbagePrefix() []byte {
	return []byte{protocol.GarbageKeyPrefix, byte(l.options.Endpoint.Site)}
}

// newGarbageRow orders the queue by the versions, in which its rows become due.
func (l *leader) newGarbageRow(request protocol.TableWrite, ids []string) protocol.TableRow {
	key := binary.BigEndian.AppendUint64(l.getGarbagePrefix(), l.machine.GetMeta().Version)
	return protocol.TableRow{Key: append(key, request.ID.Nonce[:]...), Tag: request.GarbageTag, ObjectIDs: ids, Value: request.GuardKey}
}

// runGarbageQueue measures the delay within the epoch, from when the peer has confirmed a version.
func (l *leader) runGarbageQueue() {
	type confirmation struct {
		version uint64
		time    time.Time
	}
	var confirmations []confirmation
	queue, sampled := &l.garbage, l.machine.GetMeta()
	for ; l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, garbageInterval) {
		if link := l.sender.GetStatus(); link.ConfirmedBy.History != 0 && link.ConfirmedEnd >= sampled.OutboxEnd {
			confirmations, sampled = append(confirmations, confirmation{sampled.Version, time.Now()}), l.machine.GetMeta()
		}
		for ; len(confirmations) > 0 && time.Since(confirmations[0].time) >= l.options.Config.GarbageDelay.Get(); confirmations = confirmations[1:] {
			queue.dueVersion.Store(confirmations[0].version)
		}
		queue.isAnnouncementDue.Store(l.hasDueGarbage() || l.hasDueTimers())
	}
}

// hasDueGarbage also returns the cursor to the rows that the gateways have not finished in time.
func (l *leader) hasDueGarbage() bool {
	queue := &l.garbage
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	cursor := queue.cursor
	isStalled := queue.takenAt.After(queue.resetAt) && time.Since(queue.takenAt) >= garbageStallTimeout
	if isStalled || time.Since(queue.resetAt) >= garbageRetryInterval {
		queue.cursor, queue.resetAt = nil, time.Now()
	}
	rows, _ := l.readDueGarbage(1) // empty after an error
	if len(rows) == 0 {
		queue.cursor = cursor // later scans skip Pebble's tombstones of the finished rows
	}
	return len(rows) > 0
}

// readDueGarbage needs the queue's mutex.
func (l *leader) readDueGarbage(limit int) (dueRows []protocol.TableRow, _ error) {
	if err := l.sender.CheckLink(); err != nil {
		return nil, err
	}
	if err := cmp.Or(l.checkHistory(l.machine.GetMeta()), l.checkLease()); err != nil {
		return nil, err
	}
	err := l.viewState(func(view state.View) error {
		restoredVersion, err := getRestoredVersion(view)
		if err != nil {
			return err
		}
		rows, _, err := l.scanOwnRows(view, protocol.TableScan{Prefix: l.getGarbagePrefix(), Start: l.garbage.cursor, Limit: limit}, maxGarbageBatchBytes)
		for _, row := range rows {
			if err != nil || row.Version > l.garbage.dueVersion.Load() {
				break
			}
			if row, err = applyGuard(view, row, restoredVersion); err == nil {
				dueRows = append(dueRows, row)
			}
		}
		return err
	})
	return dueRows, err
}

// getRestoredVersion returns the highest version that a restore has imported, or zero.
func getRestoredVersion(view state.View) (uint64, error) {
	complete, err := view.GetRowOrTombstone([]byte(protocol.RestoredVersionKey))
	incomplete, incompleteErr := view.GetRowOrTombstone([]byte(protocol.IncompleteRestoreKey))
	return max(complete.Version, incomplete.Version), cmp.Or(err, incompleteErr)
}

// applyGuard turns a row of the queue into one of protocol.TakeGarbage, without the IDs that the row of its
// protocol.TableWrite.GuardKey has.
func applyGuard(view state.View, queued protocol.TableRow, restoredVersion uint64) (protocol.TableRow, error) {
	due := protocol.TableRow{Key: queued.Key, HashRange: queued.HashRange, Tag: queued.Tag, ObjectIDs: queued.ObjectIDs}
	if len(queued.Value) == 0 {
		return due, nil
	}
	guard, err := view.GetRow(queued.Value)
	if len(guard.ObjectIDs) > 0 && queued.Version <= restoredVersion {
		due.Value = []byte(guard.ObjectIDs[0])
	}
	slices.Sort(guard.ObjectIDs)
	due.ObjectIDs = slices.DeleteFunc(due.ObjectIDs, func(id string) bool {
		_, isBound := slices.BinarySearch(guard.ObjectIDs, id)
		return isBound
	})
	return due, err
}

// takeGarbage serves protocol.TakeGarbage.
func (l *leader) takeGarbage(context.Context, protocol.RangeKey) ([]protocol.TableRow, error) {
	queue := &l.garbage
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.limiter.Tokens() <= 0 {
		return nil, nil
	}
	rows, err := l.readDueGarbage(maxGarbageBatchRows)
	for _, row := range rows {
		queue.cursor, queue.takenAt = row.GetNextStart(), time.Now()
		queue.limiter.ReserveN(time.Now(), min(len(row.ObjectIDs), queue.limiter.Burst()))
	}
	return rows, err
}

// finishRangeGarbage serves protocol.FinishRangeGarbage.
func (l *leader) finishRangeGarbage(ctx context.Context, request protocol.FinishedGarbage) (protocol.Empty, error) {
	return l.finishGarbage(ctx, request.RowKeys)
}

// finishGarbage serves protocol.FinishGarbage.
func (l *leader) finishGarbage(ctx context.Context, keys [][]byte) (none protocol.Empty, _ error) {
	if len(keys) > maxGarbageBatchRows || slices.ContainsFunc(keys, func(key []byte) bool { return !bytes.HasPrefix(key, l.getGarbagePrefix()) }) {
		return none, errcode.Errorf(errcode.Invalid, "the request has %d keys, expected at most %d, all of this site's garbage queue", len(keys), maxGarbageBatchRows)
	}
	if err := l.sender.AwaitContact(ctx); err != nil {
		return none, err
	}
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = uint64(protocol.HashTableKey(key))
	}
	unlock, err := l.locks.lockKeys(ctx, hashes...)
	if err != nil {
		return none, err
	}
	defer unlock()
	var write state.Write
	err = l.viewWithPermit(ctx, func(view state.View) error {
		for _, key := range keys {
			if row, err := view.GetRow(key); err != nil {
				return err
			} else if row.Version != 0 {
				write.Rows = append(write.Rows, protocol.TableRow{Key: key, HashRange: row.HashRange, IsDeleted: true})
			}
		}
		return l.checkHistory(l.machine.GetMeta())
	})
	if write.AddedRowCount = -int64(len(write.Rows)); err == nil && len(write.Rows) > 0 {
		_, err = l.commitCommand(state.Command{Write: &write})
	}
	return none, err
}

// removeFinishedGarbage is a step of a merge. It removes the rows of one of the peer's queues that the peer has finished, since
// they leave no tombstones. They are the oldest, so it ends at the first page without one.
func (l *leader) removeFinishedGarbage(prefix []byte) error {
	scan := protocol.TableScan{Prefix: prefix, Limit: maxGarbageBatchRows, OmitObjectIDs: true}
	meta := l.machine.GetMeta()
	for {
		var rows []protocol.TableRow
		err := l.viewState(func(view state.View) (err error) {
			rows, _, err = view.ScanRows(scan, maxGarbageBatchBytes)
			return err
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		response, err := l.lookupPeerRows(rows)
		command := state.Import{Sender: meta.PeerMark}
		for index, peerRow := range response.Rows {
			if row := rows[index]; peerRow.IsDeleted {
				command.Rows = append(command.Rows, protocol.TableRow{Key: row.Key, Version: row.Version, IsDeleted: true})
				command.AddedRowCount += countAddedRows(row, command.Rows[len(command.Rows)-1])
			}
			scan.Start = rows[index].GetNextStart()
		}
		if err != nil || len(command.Rows) == 0 {
			return err
		}
		if _, err := l.commitCommand(state.Command{Import: &command}); err != nil {
			return err
		}
	}
}
