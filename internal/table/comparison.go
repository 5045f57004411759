package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// Each leader compares the version of each of its rows with the peer's, and copies the newer row or tombstone to the
// group that lacks it. No known fault leaves such a difference, so it is logged as an error.

const (
	// comparisonInterval precedes each pass, and comparisonPageInterval each page of pair.MaxPushBytes.
	comparisonInterval     = 10 * time.Minute
	comparisonPageInterval = time.Second
	// differenceDelay lets the pushes in flight arrive, before a difference is checked again.
	differenceDelay = 30 * time.Second
)

func (l *leader) runComparison() {
	pair.Comparison[[]byte]{
		PassDelay: comparisonInterval, PageDelay: comparisonPageInterval, RetryDelay: differenceDelay, Logger: l.options.Logger,
		ComparePage: func(_ context.Context, start []byte) ([]byte, bool, error) {
			next, err := l.comparePage(start)
			return next, next == nil, err
		},
	}.Run(l.lifetime, nil)
}

// comparePage returns the start of the next page, or nil after the last.
func (l *leader) comparePage(start []byte) (next []byte, err error) {
	var rows []protocol.TableRow
	err = l.viewState(func(view state.View) (err error) {
		rows, next, err = view.ReadRowPage(start, pair.MaxPushBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	// A removed version or row of a queue has no tombstone, and would be copied back.
	rows = slices.DeleteFunc(rows, func(row protocol.TableRow) bool { return protocol.IsWrittenOnce(row.Key) || !l.bounds.OwnsRow(row) })
	var differingRows []protocol.TableRow
	err = l.visitVersions(rows, func(row, ownRow, peerRow protocol.TableRow) {
		if row.Version = max(ownRow.Version, peerRow.Version); ownRow.Version != peerRow.Version {
			differingRows = append(differingRows, row)
		}
	})
	if err != nil || len(differingRows) == 0 {
		return next, err
	}
	wakeup.Sleep(l.lifetime, differenceDelay)
	return next, l.repairRows(differingRows)
}

// visitVersions passes visit each of rows with both groups' current row or tombstone of its key.
func (l *leader) visitVersions(rows []protocol.TableRow, visit func(row, ownRow, peerRow protocol.TableRow)) error {
	for len(rows) > 0 {
		if err := cmp.Or(l.sender.CheckLink(), l.checkHistory(l.machine.GetMeta())); err != nil {
			return err
		}
		response, err := l.lookupPeerRows(rows)
		if err != nil {
			return err
		}
		err = l.viewState(func(view state.View) error {
			for index, peerRow := range response.Rows {
				row := rows[index]
				ownRow, err := view.GetRowOrTombstone(row.Key)
				if err != nil {
					return err
				}
				ownRow.Key, ownRow.HashRange, peerRow.Key, peerRow.HashRange = row.Key, row.HashRange, row.Key, row.HashRange
				visit(row, ownRow, peerRow)
			}
			return nil
		})
		if err != nil {
			return err
		}
		rows = rows[len(response.Rows):]
	}
	return nil
}

// repairRows takes keys with a version that one group had differenceDelay ago.
func (l *leader) repairRows(rows []protocol.TableRow) error {
	peerMark := l.machine.GetMeta().PeerMark
	var missingHere, missingInPeer []protocol.TableRow
	err := l.visitVersions(rows, func(row, ownRow, peerRow protocol.TableRow) {
		if ownRow.Version < min(row.Version, peerRow.Version) {
			missingHere = append(missingHere, peerRow)
		} else if peerRow.Version < min(row.Version, ownRow.Version) {
			missingInPeer = append(missingInPeer, ownRow)
		}
	})
	if err != nil || len(missingHere)+len(missingInPeer) == 0 {
		return err
	}
	l.options.Logger.Error("the sites' name tables differ; copying the newer rows", "missing_here", len(missingHere), "missing_in_other_site", len(missingInPeer))
	if _, err := l.commitNewerRows(l.lifetime, state.Import{Sender: peerMark}, missingHere, true); err != nil {
		return err
	}
	// Index zero does not advance the peer's mark of this group.
	_, err = l.sendPush(l.lifetime, protocol.TablePush{Sender: protocol.TableMark{Epoch: l.epoch}, ReceiverEpoch: peerMark.Epoch, Rows: missingInPeer, HasEntries: true, IsRepair: true})
	return err
}
