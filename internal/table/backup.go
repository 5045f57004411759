package table

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// maxUnconfirmedRows bounds protocol.TableBackupPage.UnconfirmedRows, at about 30 bytes each.
const maxUnconfirmedRows = 10_000

var errNoTable = errors.New("this member has no copy of the name table; if that is on table servers, pass --names-from DATA_DIR/directory-ID of one")

// scanRows serves protocol.ScanTable. It needs no verified history, as the directory's backup does not.
func (l *leader) scanRows(ctx context.Context, start []byte) (page protocol.TableBackupPage, err error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return page, err
	}
	err = l.viewState(func(view state.View) error {
		page, err = readBackupPage(view, start, l.sender.GetStatus().ConfirmedEnd)
		return err
	})
	page.IsIncomplete = page.IsIncomplete && !l.hasNeverStoredNames()
	return page, err
}

// hasNeverStoredNames reports whether this is the cluster's first pair of groups, and has acknowledged no write.
func (l *leader) hasNeverStoredNames() bool {
	meta := l.machine.GetMeta()
	return meta.IsNew && max(meta.RowVersion, meta.RequiredVersion, l.requiredVersion.Load()) == 0 &&
		l.hasAwaitedNodes.Load() && l.isFirstIncarnation()
}

// readBackupPage takes the outbox entries below confirmedEnd, and the trimmed ones, as confirmed.
func readBackupPage(view state.View, start []byte, confirmedEnd uint64) (page protocol.TableBackupPage, _ error) {
	meta, err := view.GetMeta()
	if err != nil {
		return page, err
	}
	if !meta.Bounds.IsWhole() {
		return page, protocol.ErrSeveralRanges
	}
	page.IsIncomplete = !meta.IsMerged() || checkRowVersion(meta, 0) != nil
	// A restore replays logged rows from before the backup, and may lack the log that has their deletion.
	page.Rows, page.End, err = view.ReadFullScanPage(start, pair.MaxPageBytes)
	page.Rows = slices.DeleteFunc(page.Rows, func(row protocol.TableRow) bool { return row.CoveredMark.Epoch != 0 })
	if len(start) == 0 && meta.RowVersion > 0 {
		page.Rows = append(page.Rows, protocol.TableRow{Key: []byte(protocol.RestoredVersionKey), Version: meta.RowVersion, IsDeleted: true})
	}
	if page.ListsUnconfirmedRows = err == nil && len(page.End) == 0; page.ListsUnconfirmedRows {
		page.UnconfirmedRows, err = readUnconfirmedRows(view, confirmedEnd, meta.OutboxEnd)
	}
	return page, err
}

// readUnconfirmedRows returns protocol.TableBackupPage.UnconfirmedRows for the outbox entries from start to end.
func readUnconfirmedRows(view state.View, start, end uint64) (unconfirmed []protocol.TableRow, err error) {
	for start < end && err == nil {
		var rows []protocol.TableRow
		if rows, start, err = view.ReadOutbox(start, pair.MaxPushBytes); len(rows) == 0 {
			break
		}
		for _, row := range rows {
			if len(row.Key) > 0 { // no log has a covered mark
				unconfirmed = append(unconfirmed, protocol.TableRow{KeyDigest: state.GetKeyDigest(row), Version: row.Version, HashRange: row.HashRange})
			}
		}
		unconfirmed = unconfirmed[max(len(unconfirmed)-maxUnconfirmedRows, 0):]
	}
	return unconfirmed, err
}

// ReadStoppedMember passes read the equivalent of protocol.ScanTable for a stopped directory member's data directory.
// The rows include those of the whole log, because any of its writes may have been acknowledged.
func ReadStoppedMember(parentDirectory string, read func(readPage func(start []byte) (protocol.TableBackupPage, error)) error) error {
	return OpenStoppedMember(parentDirectory, func(member consensus.StoppedMember) error {
		machine := state.Machine{NotifyCommit: func() {}}
		if err := machine.Restore(member.State, 0); err != nil {
			return err
		}
		for _, command := range slices.Concat(member.Committed, member.Tail) {
			if _, err := machine.Apply(member.State, 0, command); err != nil {
				return err
			}
		}
		err := read(func(start []byte) (protocol.TableBackupPage, error) {
			return readBackupPage(state.View{Reader: member.State}, start, 0)
		})
		if err == nil && member.UnreadTail != nil {
			return member.UnreadTail
		}
		return err
	})
}

// OpenStoppedMember passes read the first range's replica in parentDirectory.
func OpenStoppedMember(parentDirectory string, read func(consensus.StoppedMember) error) error {
	path, exists := findDataDirectory(parentDirectory)
	if !exists {
		return errNoTable
	}
	err := consensus.ReadStoppedMember(path, read)
	if errors.Is(err, consensus.ErrNoState) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		return errNoTable
	}
	return err
}
