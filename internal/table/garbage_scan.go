package table

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// scanOwnRows reads a batch of a queue, without the rows that a split has given to another range.
func (m *member) scanOwnRows(view state.View, scan protocol.TableScan, maxBytes int) (rows []protocol.TableRow, hasMore bool, _ error) {
	meta, err := view.GetMeta()
	if err != nil {
		return nil, false, err
	}
	return view.ScanFilteredRows(scan, maxBytes, func(row protocol.TableRow) (bool, error) { return !meta.Bounds.OwnsRow(row), nil })
}

func (m *member) scanGarbage(prefix, start []byte) (rows []protocol.TableRow, hasMore bool, err error) {
	err = m.viewState(func(view state.View) (err error) {
		rows, hasMore, err = m.scanOwnRows(view, protocol.TableScan{Prefix: prefix, Start: start, Limit: maxGarbageBatchRows}, maxGarbageBatchBytes)
		return err
	})
	return rows, hasMore, err
}

// readGarbage serves protocol.ReadTableGarbage.
func (l *leader) readGarbage(_ context.Context, request protocol.TableRead) (response protocol.TableReadResponse, err error) {
	if request.Scan != nil && len(request.Scan.Prefix) > 0 && request.Scan.Prefix[0] == protocol.GarbageKeyPrefix {
		response.Rows, response.HasMore, err = l.scanGarbage(request.Scan.Prefix, request.Scan.Start)
	}
	return response, err
}
