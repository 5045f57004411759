package register

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// RestartVoteDelay is how long a node gives no vote after it has loaded its log. No operation that is shorter, and
	// stays in one epoch, can thus see the effect of a log that was rolled back since its start.
	RestartVoteDelay = time.Second
	// rollbackCheckTimeout is how long a loaded log delays its votes while a directory does not answer.
	rollbackCheckTimeout = 2 * time.Second
	// An unchanged position is repeated after positionRefreshInterval, for a new leader. positionIntervalPerMember
	// limits a site to 100 calls per second and directory.
	positionRefreshInterval, positionIntervalPerMember = 2 * time.Second, 10 * time.Millisecond
)

// ExchangePosition sends protocol.ExchangeRegisterLogPosition to one directory.
type ExchangePosition func(context.Context, protocol.RegisterLogPosition) (latestUnix int64, _ error)

// RollbackDetector tells the directories how far a table's log is synced. If a later process loads less, the log is
// an old copy. It then gets a new ID, and so counts as lost.
type RollbackDetector struct {
	table       *Table
	logger      *slog.Logger
	directories []ExchangePosition
	endCheck    context.CancelFunc
}

// NewRollbackDetector must follow OpenLog, and precede the first request. A table with a layout then needs Run to vote.
// directories has at most two elements, in the same order in every process.
func NewRollbackDetector(table *Table, logger *slog.Logger, directories ...ExchangePosition) *RollbackDetector {
	d := &RollbackDetector{table: table, logger: logger, directories: directories}
	table.silence = max(table.silence, RestartVoteDelay)
	if table.rollbackCheck, d.endCheck = context.WithCancel(context.Background()); table.GetLayout() == nil {
		d.endCheck()
	}
	return d
}

// Run checks the loaded log, and then reports its position until ctx ends.
func (d *RollbackDetector) Run(ctx context.Context) {
	defer time.AfterFunc(rollbackCheckTimeout, d.endCheck).Stop()
	var checks, reports sync.WaitGroup
	for index, exchange := range d.directories {
		checks.Go(func() {
			d.checkLoadedPosition(ctx, exchange, protocol.RegisterLogPosition{LogID: d.table.log.loadedLogID, SyncedUnix: d.table.uncheckedUnix[index].Load()})
			reports.Go(func() {
				d.table.clearUncheckedPosition(ctx, index)
				d.reportPositions(ctx, exchange)
			})
		})
	}
	checks.Wait()
	d.endCheck()
	reports.Wait()
}

// checkLoadedPosition returns once the directory has answered. It calls none without a layout, which may run a build
// of cluster version 2.
func (d *RollbackDetector) checkLoadedPosition(ctx context.Context, exchange ExchangePosition, loaded protocol.RegisterLogPosition) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval+d.getMinCallInterval()) {
		if d.table.GetLayout() == nil {
			continue
		}
		if latestUnix, err := exchange(ctx, protocol.RegisterLogPosition{LogID: loaded.LogID}); err == nil {
			if latestUnix > loaded.SyncedUnix && d.table.replaceLogID(loaded.LogID) {
				d.logger.Warn("the log of registers is an old copy, and counts as lost", "path", d.table.log.path, "missing_seconds", latestUnix-loaded.SyncedUnix)
			}
			return
		}
	}
}

// clearUncheckedPosition returns once the log durably shows that the directory has answered, or when ctx ends.
func (t *Table) clearUncheckedPosition(ctx context.Context, directoryIndex int) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, writeRetryDelay) {
		t.mutex.Lock()
		t.uncheckedUnix[directoryIndex].Store(0)
		batch := t.log.addRecords(t.appendUncheckedPositions(nil))
		t.mutex.Unlock()
		if t.log.awaitSync(ctx, batch) == nil {
			return
		}
	}
}

func (d *RollbackDetector) reportPositions(ctx context.Context, exchange ExchangePosition) {
	t, advanced := d.table, wakeup.NewSignal()
	t.mutex.Lock()
	t.log.positionListeners = append(t.log.positionListeners, advanced)
	t.mutex.Unlock()
	for ; ctx.Err() == nil; advanced.Wait(ctx, positionRefreshInterval) {
		t.mutex.Lock()
		synced := t.log.synced
		t.mutex.Unlock()
		_, _ = exchange(ctx, synced) // the next iteration repeats it
		wakeup.Sleep(ctx, d.getMinCallInterval())
	}
}

func (d *RollbackDetector) getMinCallInterval() time.Duration {
	if layout := d.table.GetLayout(); layout != nil {
		return time.Duration(len(layout.Members)) * positionIntervalPerMember
	}
	return 0
}

// replaceLogID reports whether the log still had the ID previous. The entries stay, as those of a damaged log do.
func (t *Table) replaceLogID(previous uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.log.addRecords(nil)
	defer t.layoutOutdated.Notify()
	return t.logID.CompareAndSwap(previous, cluster.NewRandomID[uint64]())
}

func (t *Table) recordSyncedPosition(position protocol.RegisterLogPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position == t.log.synced {
		return
	}
	t.log.synced = position
	for _, listener := range t.log.positionListeners {
		listener.Notify()
	}
}

// awaitRollbackCheck also returns when ctx ends.
func (t *Table) awaitRollbackCheck(ctx context.Context) {
	if t.rollbackCheck != nil {
		select {
		case <-t.rollbackCheck.Done():
		case <-ctx.Done():
		}
	}
}
