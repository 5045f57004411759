package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// maxUnconfirmedRows bounds protocol.TableBackupPage.UnconfirmedRows, at about 30 bytes each.
const maxUnconfirmedRows = 10_000

var (
	errNoTable       = errors.New("this member has no copy of the name table; if that is on table servers, pass --names-from DATA_DIR/directory-ID of those")
	errSeveralRanges = errcode.Errorf(errcode.Conflict, "the name table has several ranges, whose backup needs a build of cluster version 6")
)

// scanWholeTable serves protocol.ScanTable.
func (l *leader) scanWholeTable(ctx context.Context, position []byte) (protocol.TableBackupPage, error) {
	page, err := l.scanRows(ctx, protocol.RangeScan{Position: position})
	if !page.Bounds.IsWhole() {
		return protocol.TableBackupPage{}, errSeveralRanges
	}
	return page, err
}

// scanRows serves protocol.ScanTableRange. It needs no verified history, as the directory's backup does not.
func (l *leader) scanRows(ctx context.Context, scan protocol.RangeScan) (page protocol.TableBackupPage, err error) {
	l.backupScannedAt.Store(new(time.Now()))
	if err := l.confirmLeadership(ctx); err != nil {
		return page, err
	}
	err = l.viewState(func(view state.View) error {
		page, err = readBackupPage(view, scan.Position, l.sender.GetStatus().ConfirmedEnd)
		return err
	})
	if err == nil && !page.Bounds.ContainsKey(scan.Key) {
		err = protocol.ErrRangeNotHeld
	}
	page.IsIncomplete = page.IsIncomplete && !l.hasNeverStoredNames() || l.isWiderThan(l.getOrder().End)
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
	page.Bounds, page.IsIncomplete = meta.Bounds, !meta.IsMerged() || checkRowVersion(meta, 0) != nil
	// A restore replays logged rows from before the backup, and may lack the log that has their deletion.
	page.Rows, page.End, err = view.ReadFullScanPage(start, pair.MaxPageBytes)
	page.Rows = slices.DeleteFunc(page.Rows, func(row protocol.TableRow) bool { return row.CoveredMark.Epoch != 0 || !meta.Bounds.OwnsRow(row) })
	if len(start) == 0 && meta.RowVersion > 0 {
		page.Rows = append(page.Rows, protocol.TableRow{Key: []byte(protocol.RestoredVersionKey), Version: meta.RowVersion, IsDeleted: true})
	}
	if len(start) == 0 && meta.ClusterVersion >= cluster.Version6 {
		page.Rows = append(page.Rows, protocol.TableRow{Key: []byte(protocol.TrimmedVersionKey), Version: meta.TrimmedVersion, IsDeleted: true})
	}
	if page.ListsUnconfirmedRows = err == nil && len(page.End) == 0; page.ListsUnconfirmedRows {
		page.UnconfirmedRows, err = readUnconfirmedRows(view, meta.Bounds, confirmedEnd, meta.OutboxEnd)
	}
	return page, err
}

// readUnconfirmedRows returns protocol.TableBackupPage.UnconfirmedRows for the outbox entries from start to end.
func readUnconfirmedRows(view state.View, bounds protocol.RangeBounds, start, end uint64) (unconfirmed []protocol.TableRow, err error) {
	for start < end && err == nil {
		var rows []protocol.TableRow
		if rows, start, err = view.ReadOutbox(start, pair.MaxPushBytes); len(rows) == 0 {
			break
		}
		for _, row := range rows {
			if len(row.Key) > 0 && bounds.OwnsRow(row) { // no log has a covered mark
				unconfirmed = append(unconfirmed, protocol.TableRow{KeyDigest: state.GetKeyDigest(row), Version: row.Version, HashRange: row.HashRange})
			}
		}
		unconfirmed = unconfirmed[max(len(unconfirmed)-maxUnconfirmedRows, 0):]
	}
	return unconfirmed, err
}

// PageReader returns the page of one range that starts at position.
type PageReader func(position []byte) (protocol.TableBackupPage, error)

// ReadStoppedReplica passes read the equivalent of protocol.ScanTableRange for a replica in parentDirectories.
// The rows include those of the whole log, because any of its writes may have been acknowledged.
func ReadStoppedReplica(parentDirectories []string, firstKey []byte, read func(PageReader) error) error {
	path, exists := findDataDirectories(parentDirectories)[protocol.GetRangeID(firstKey)]
	if !exists {
		return errNoTable
	}
	err := consensus.ReadStoppedMember(path, func(member consensus.StoppedMember) error {
		machine := state.Machine{NotifyCommit: func() {}}
		if err := machine.Restore(member.State, 0); err != nil {
			return err
		}
		for _, command := range slices.Concat(member.Committed, member.Tail) {
			if _, err := machine.Apply(member.State, 0, command); err != nil {
				return err
			}
		}
		err := read(func(position []byte) (protocol.TableBackupPage, error) {
			page, err := readBackupPage(state.View{Reader: member.State}, position, 0)
			page.Bounds.FirstKey = firstKey // a new group has none yet
			return page, err
		})
		if err == nil && member.UnreadTail != nil {
			return member.UnreadTail
		}
		return err
	})
	if isEmptyReplica(err) {
		return errNoTable
	}
	return err
}

func isEmptyReplica(err error) bool {
	return errors.Is(err, consensus.ErrNoState) || errors.Is(err, pebble.ErrDBDoesNotExist)
}

// VisitStoppedReplicas passes visit the latest generation of each range in parentDirectory.
func VisitStoppedReplicas(parentDirectory string, visit func(path string, member consensus.StoppedMember) error) error {
	paths := slices.Sorted(maps.Values(findDataDirectories([]string{parentDirectory})))
	if len(paths) == 0 {
		return errNoTable
	}
	for _, path := range paths {
		if err := consensus.ReadStoppedMember(path, func(member consensus.StoppedMember) error { return visit(path, member) }); err != nil && !isEmptyReplica(err) {
			return err
		}
	}
	return nil
}
