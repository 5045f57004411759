package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// One number replaces the tombstones of the writes that both groups have: state.Meta.TrimmedVersion. A row up to it that the
// state lacks was deleted. So a push, a merge and a restore each drop such a row. See journal/decisions/directory/tombstone-trimming.md.

const (
	// trimPageInterval separates the pages of pair.MaxPushBytes, each about 3,500 tombstones.
	trimPageInterval = 50 * time.Millisecond
	// A range trims nothing for backupScanGap after a backup has read a page of it.
	backupScanGap = time.Minute
)

// markTrimmableRows takes the rows of request that no later write looks for once they are deleted. A bucket that is being
// migrated keeps its tombstones.
func (l *leader) markTrimmableRows(request protocol.TableWrite, rows []protocol.TableRow) {
	isMarker := func(row protocol.TableRow) bool { return !row.IsDeleted && row.Key[0] == protocol.MarkerRowPrefix }
	isAllowed := l.GetClusterVersion() >= cluster.Version6 && !slices.ContainsFunc(request.Rows, isMarker)
	for index := range rows {
		rows[index].IsTrimmable = isAllowed && rows[index].IsDeleted
	}
}

// getSettledVersion returns a version up to which both groups have every write and will make no other, or zero.
func (l *leader) getSettledVersion() uint64 {
	meta := l.machine.GetMeta()
	if cmp.Or(l.checkHistory(meta), checkRowVersion(meta, l.requiredVersion.Load()), l.checkLease(), l.sender.CheckLink()) != nil || l.GetClusterVersion() < cluster.Version6 {
		return 0
	}
	return min(l.confirmedVersion.Load(), l.peerConfirmedVersion.Load(), meta.RowVersion)
}

// runTombstoneTrimming trims what was settled one interval earlier too, so that the nodes have had the time to reveal a loss.
func (l *leader) runTombstoneTrimming() {
	interval := l.options.Config.TrimInterval.Get()
	for version := uint64(0); interval > 0 && l.lifetime.Err() == nil; version = l.getSettledVersion() {
		if wakeup.Sleep(l.lifetime, interval); version > 0 {
			if err := l.trimTombstones(version); err != nil {
				l.options.Logger.Debug("cannot trim the tombstones", "error", err)
			}
		}
	}
}

func (l *leader) trimTombstones(version uint64) error {
	for trim := (state.TrimTombstones{Version: version, MaxBytes: pair.MaxPushBytes}); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, trimPageInterval) {
		if scannedAt := l.backupScannedAt.Load(); l.getSettledVersion() < version || scannedAt != nil && time.Since(*scannedAt) < backupScanGap {
			return nil
		}
		var keys [][]byte
		var next []byte
		err := l.viewState(func(view state.View) (err error) {
			keys, next, err = view.ListTrimmedKeys(trim)
			return err
		})
		if err == nil && len(keys) > 0 {
			_, err = l.commitCommand(state.Command{TrimTombstones: &trim})
		}
		if trim.Start = next; err != nil || next == nil {
			return err
		}
	}
	return nil
}

// deleteTrimmedRows precedes the import of a page of a merge. Its lock keeps that from continuing meanwhile.
func (l *leader) deleteTrimmedRows(ctx context.Context, push protocol.TablePush) error {
	if push.Page == nil || push.Page.TrimmedVersion == 0 {
		return nil
	}
	unlock, err := l.locks.lockGroup(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if meta := l.machine.GetMeta(); meta.IsMerged() || !bytes.Equal(meta.MergePosition, push.Page.Start) {
		return state.ErrEpochEnded
	}
	page, peerKeys := *push.Page, map[string]bool{}
	if push.Sender.Incarnation != 0 { // a merged peer lacks no write that this group has acknowledged
		page.VersionGaps = nil
	}
	for _, row := range push.Rows {
		peerKeys[string(row.Key)] = true
	}
	for position, hasMore := push.Page.Start, true; hasMore && err == nil; hasMore = position != nil {
		command := state.Import{Sender: protocol.TableMark{Epoch: push.Sender.Epoch}}
		err = l.viewState(func(view state.View) (err error) {
			command.Rows, position, err = view.FindTrimmedRows(page, peerKeys, position, pair.MaxPageBytes)
			return err
		})
		for _, deletion := range command.Rows {
			command.AddedRowCount += countAddedRows(protocol.TableRow{Version: deletion.Version}, deletion)
		}
		if err == nil && len(command.Rows) > 0 {
			_, err = l.commitCommand(state.Command{Import: &command})
		}
	}
	return err
}
