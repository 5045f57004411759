package table

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// A rolled-back group may be on the disks of an abandoned history. The outbox rows that a current peer lacks were never
// acknowledged, and later writes have not seen them. So their conditions may be false, and their garbage may be bound.

// revertAbandonedWrites replaces those rows by the peer's under a new version, and removes their entries unsent. It
// keeps the outbox if the peer is not current, because the entries may then be the only copies of acknowledged writes.
func (l *leader) revertAbandonedWrites() error {
	meta := l.machine.GetMeta()
	for start := meta.OutboxStart; start < meta.OutboxEnd; {
		var rows []protocol.TableRow
		err := l.viewState(func(view state.View) (err error) {
			rows, start, err = view.ReadOutbox(start, pair.MaxPushBytes)
			return err
		})
		if err == nil {
			err = l.revertRows(slices.DeleteFunc(rows, func(row protocol.TableRow) bool { return len(row.Key) == 0 || !meta.Bounds.OwnsRow(row) }), start)
		}
		if errcode.GetCode(err) == errcode.NamesLost {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// revertRows takes the rows of the outbox entries below outboxEnd.
func (l *leader) revertRows(rows []protocol.TableRow, outboxEnd uint64) error {
	peerMark := l.machine.GetMeta().PeerMark
	for len(rows) > 0 {
		response, err := l.lookupPeerRows(rows)
		if err != nil {
			return err
		} else if response.Receiver.Epoch != peerMark.Epoch {
			return state.ErrEpochEnded
		}
		var write state.Write
		err = l.viewState(func(view state.View) (err error) {
			write, err = planReversion(view, rows, response.Rows)
			return err
		})
		if err == nil && len(write.Rows) > 0 {
			l.options.Logger.Warn("reverting unacknowledged writes of an abandoned history", "row_count", len(write.Rows))
			_, err = l.commitCommand(state.Command{Write: &write})
		}
		if err != nil {
			return err
		}
		rows, peerMark = rows[len(response.Rows):], response.Receiver
	}
	_, err := l.commitCommand(state.Command{Trim: &state.Trim{OutboxEnd: outboxEnd, ConfirmedBy: peerMark}})
	return err
}

func (l *leader) lookupPeerRows(rows []protocol.TableRow) (protocol.TableLookupResponse, error) {
	request := protocol.TableLookup{Bounds: l.bounds, SenderEpoch: l.epoch, RequiredVersion: max(l.machine.GetMeta().RequiredVersion, l.requiredVersion.Load())}
	for _, row := range rows {
		request.Keys = append(request.Keys, row.Key)
	}
	ctx, cancel := context.WithTimeout(l.lifetime, pair.GetPushTimeout(pair.MaxPageBytes))
	defer cancel()
	return callPeer(ctx, l, protocol.LookupTableRows, request)
}

// planReversion takes the peer's rows for a prefix of outboxRows.
func planReversion(view state.View, outboxRows, peerRows []protocol.TableRow) (write state.Write, _ error) {
	isPlanned := map[string]bool{}
	for index, peerRow := range peerRows {
		peerRow.Key, peerRow.HashRange, peerRow.OwnerKey = outboxRows[index].Key, outboxRows[index].HashRange, outboxRows[index].OwnerKey
		ownRow, err := view.GetRowOrTombstone(peerRow.Key)
		if err != nil {
			return write, err
		}
		if ownRow.Version > peerRow.Version && !isPlanned[string(peerRow.Key)] {
			if ownRow.IsDeleted {
				ownRow = protocol.TableRow{}
			}
			isPlanned[string(peerRow.Key)] = true
			write.Rows, write.AddedRowCount = append(write.Rows, peerRow), write.AddedRowCount+countAddedRows(ownRow, peerRow)
		}
	}
	return write, nil
}

// lookupRows serves protocol.LookupTableRows.
func (l *leader) lookupRows(ctx context.Context, request protocol.TableLookup) (response protocol.TableLookupResponse, _ error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return response, err
	} else if l.awaitsNodeMarks() {
		return response, errUnverified
	}
	if !request.Bounds.Equals(l.bounds) {
		return response, errOtherBounds
	} else if request.SenderEpoch != 0 && request.SenderEpoch != l.machine.GetMeta().PeerMark.Epoch {
		return response, state.ErrEpochEnded
	} else if err := l.drainWrites(ctx); err != nil {
		return response, err
	}
	requiredVersion := max(request.RequiredVersion, l.requiredVersion.Load()) // loaded first, so that a current view has reached it
	err := l.viewState(func(view state.View) error {
		meta, err := view.GetMeta()
		if err != nil {
			return err
		} else if !meta.IsMerged() || checkRowVersion(meta, requiredVersion) != nil {
			return protocol.ErrNamesLost
		}
		if response.Receiver = meta.Mark; meta.Mark.Epoch != l.epoch { // a split may have followed
			return state.ErrEpochEnded
		}
		for byteCount := 0; len(response.Rows) < len(request.Keys) && byteCount < pair.MaxPageBytes; {
			row, err := view.GetRowOrTombstone(request.Keys[len(response.Rows)])
			if err == nil {
				err = l.inheritLossExposure(view, &row, row) // a reversion gives it a new version
			}
			if err != nil {
				return err
			}
			response.Rows, byteCount = append(response.Rows, row), byteCount+estimateRowBytes(row)
		}
		return nil
	})
	return response, err
}
