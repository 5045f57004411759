package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// A timer is two ordinary rows: an entry of the home site's queue, and one that finds that entry by the key of its row.
// It only asks a gateway to examine the row, so a wrong or repeated timer deletes nothing.

const (
	maxTimerBatchRows  = 500
	maxTimerBatchBytes = 512 << 10
	// maxTimersPerSecond leaves half of the garbage queue's rate to the clients' deletes.
	maxTimersPerSecond = maxGarbageIDsPerSecond / 2
	// timerKeyOffset is the length of a key of the queue before the key of its row.
	timerKeyOffset = 10
)

// timerQueue is a leader's progress through the timers of its site.
type timerQueue struct {
	limiter *rate.Limiter

	mutex sync.Mutex
	// cursor follows the entries that have been handed out.
	cursor []byte
	// takenAt and resetAt are when cursor last advanced, and last returned to the start.
	takenAt, resetAt time.Time
}

func makeTimerPrefix(home cluster.Site) []byte { return []byte{protocol.TimerQueuePrefix, byte(home)} }

func makeTimerEntryKey(home cluster.Site, dueUnixMilli uint64, rowKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64(makeTimerPrefix(home), dueUnixMilli), rowKey...)
}

// planTimers returns the rows that set request.Timers, and clear the timers of the other replacedKeys.
func (l *leader) planTimers(view state.View, request protocol.TableWrite, replacedKeys [][]byte) (rows []protocol.TableRow, _ error) {
	if version := l.GetClusterVersion(); len(request.Timers) > 0 && version < cluster.Version6 {
		return nil, errcode.Errorf(errcode.Unavailable, "a timer needs cluster version %d, and this member has applied %d", cluster.Version6, version)
	}
	timers := slices.Clip(request.Timers)
	for _, key := range replacedKeys {
		if !slices.ContainsFunc(request.Timers, func(timer protocol.RowTimer) bool { return bytes.Equal(timer.Key, key) }) {
			timers = append(timers, protocol.RowTimer{Key: key})
		}
	}
	addRow := func(key, value []byte, isDeleted bool) {
		rows = append(rows, protocol.TableRow{Key: key, Value: value, IsDeleted: isDeleted, HashRange: request.Hash.GetRange(), OwnerKey: request.Key})
	}
	for _, timer := range timers {
		key := append([]byte{protocol.TimerRowPrefix}, timer.Key...)
		previous, err := view.GetRow(key)
		if err != nil {
			return nil, err
		}
		var previousUnixMilli uint64
		if len(previous.Value) == 8 {
			previousUnixMilli = binary.BigEndian.Uint64(previous.Value)
		}
		for _, outdated := range slices.Compact([]uint64{previousUnixMilli, timer.TakenUnixMilli}) {
			if outdated != 0 && outdated != timer.DueUnixMilli {
				addRow(makeTimerEntryKey(request.Hash.GetHomeSite(), outdated, timer.Key), nil, true)
			}
		}
		switch timer.DueUnixMilli {
		case previousUnixMilli:
		case 0:
			addRow(key, nil, true)
		default:
			addRow(key, binary.BigEndian.AppendUint64(nil, timer.DueUnixMilli), false)
			addRow(makeTimerEntryKey(request.Hash.GetHomeSite(), timer.DueUnixMilli, timer.Key), nil, false)
		}
	}
	return rows, nil
}

// lacksSpaceForTimers refuses a sweep's new timers only once they have used up the reserve, since expiries free space.
func (l *leader) lacksSpaceForTimers(request protocol.TableWrite, timerRows []protocol.TableRow) bool {
	addsTimer := len(request.Rows) == 0 && len(timerRows) > 0 && !timerRows[0].IsDeleted
	return addsTimer && (l.isReserveFull() || l.isPeerReserveFull.Load())
}

// hasDueTimers also returns the cursor to the entries that are unfinished, or were written behind it.
func (l *leader) hasDueTimers() bool {
	queue := &l.timers
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	cursor := queue.cursor
	isStalled := queue.takenAt.After(queue.resetAt) && time.Since(queue.takenAt) >= garbageStallTimeout
	if isStalled || time.Since(queue.resetAt) >= garbageRetryInterval {
		queue.cursor, queue.resetAt = nil, time.Now()
	}
	timers, _ := l.readDueTimers(uint64(l.options.Clock.GetWallTime().UnixMilli()), 1) // empty after an error
	if len(timers) == 0 {
		queue.cursor = cursor // later scans skip Pebble's tombstones of the finished entries
	}
	return len(timers) > 0
}

// readDueTimers needs the queue's mutex.
func (l *leader) readDueTimers(unixMilli uint64, limit int) (timers []protocol.DueTimer, _ error) {
	if err := cmp.Or(l.sender.CheckLink(), l.checkHistory(l.machine.GetMeta()), l.checkLease()); err != nil {
		return nil, err
	}
	prefix := makeTimerPrefix(l.options.Endpoint.Site)
	err := l.viewState(func(view state.View) error {
		entries, _, err := l.scanOwnRows(view, protocol.TableScan{Prefix: prefix, Start: l.timers.cursor, Limit: limit}, maxTimerBatchBytes)
		for byteCount := 0; err == nil && len(timers) < len(entries) && byteCount < maxTimerBatchBytes; {
			entry := entries[len(timers)]
			timer := protocol.DueTimer{DueUnixMilli: binary.BigEndian.Uint64(entry.Key[len(prefix):]), OwnerKey: entry.OwnerKey}
			if timer.DueUnixMilli > unixMilli {
				break
			}
			timer.Row, err = view.GetRow(entry.Key[timerKeyOffset:])
			timer.Row.Key, timer.Row.ObjectIDs, timer.Row.OwnerKey = entry.Key[timerKeyOffset:], nil, nil
			timers, byteCount = append(timers, timer), byteCount+len(timer.OwnerKey)+estimateRowBytes(timer.Row)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return timers, nil
}

// takeDueTimers serves protocol.TakeDueTimers.
func (l *leader) takeDueTimers(_ context.Context, query protocol.DueTimerQuery) ([]protocol.DueTimer, error) {
	queue := &l.timers
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.limiter.Tokens() <= 0 {
		return nil, nil
	}
	timers, err := l.readDueTimers(query.UnixMilli, maxTimerBatchRows)
	if len(timers) > 0 {
		last := timers[len(timers)-1]
		queue.cursor = append(makeTimerEntryKey(l.options.Endpoint.Site, last.DueUnixMilli, last.Row.Key), 0)
		queue.takenAt = time.Now()
		queue.limiter.ReserveN(queue.takenAt, len(timers))
	}
	return timers, err
}
