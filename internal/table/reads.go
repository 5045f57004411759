package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

const (
	maxReadKeys  = 16
	maxScanBytes = 1 << 20
)

var (
	errNotRunning = errcode.Errorf(errcode.Unavailable, "this member of the name table is not running")
	errOverloaded = errcode.Errorf(errcode.Overloaded, "too many requests are waiting for the name table")
)

func newOwnershipError(owned protocol.HashRanges) error {
	return errcode.Errorf(errcode.NotHeld, "this group owns the hash ranges from %d to %d, and the request names others", owned.Start, owned.End-1)
}

// readRows serves protocol.ReadTable.
func (t *Table) readRows(ctx context.Context, request protocol.TableRead) (response protocol.TableReadResponse, _ error) {
	if len(request.Keys) > maxReadKeys || request.Scan != nil && request.Scan.Limit < 1 {
		return response, errcode.Errorf(errcode.Invalid, "read has %d keys, expected at most %d, and a positive Limit in a scan", len(request.Keys), maxReadKeys)
	}
	m := t.member.Load()
	if m == nil {
		return response, cmp.Or(t.checkClusterVersion(), errNotRunning)
	}
	var recent protocol.RecentRead
	err := m.viewCurrentState(ctx, request, func(view state.View, meta state.Meta) (err error) {
		response.Rows = make([]protocol.TableRow, len(request.Keys))
		for index, key := range request.Keys {
			if response.Rows[index], err = view.GetRow(key); err != nil {
				return err
			} else if request.StopsAtFirstRow && response.Rows[index].Version != 0 {
				request.Keys = request.Keys[:index+1]
				break
			}
		}
		if recent, err = m.listRecentPrefixes(view, meta, request, response.Rows); err != nil || request.Scan == nil {
			return err
		}
		rows, hasMore, err := view.ScanFilteredRows(*request.Scan, maxScanBytes, t.newRowFilter(*request.Scan))
		response.Rows, response.HasMore = append(response.Rows, rows...), hasMore
		return err
	})
	if err == nil && len(recent.Prefixes) > 0 {
		err = m.confirmRead(ctx, recent)
	}
	if err == nil {
		response.DeletedID, err = m.findDeletedPart(ctx, request.Keys, response.Rows)
	}
	if status := m.group.GetStatus(); !status.IsLeader && t.hasLeases() {
		response.LeaderAddress = getLeaderAddress(status)
	}
	return response, err
}

// newRowFilter implements protocol.TableScan.OmitTakenDown. A takedown deletes no row while the link is down.
func (t *Table) newRowFilter(scan protocol.TableScan) state.RowFilter {
	if !scan.OmitTakenDown {
		return nil
	}
	isTakenDown := t.options.Directory.NewTakedownFilter()
	return func(row protocol.TableRow) (bool, error) {
		deletedID, err := findDeletedID(row, isTakenDown)
		return deletedID != "", err
	}
}

// findDeletedID returns "" if no object of row is deleted.
func findDeletedID(row protocol.TableRow, isDeleted func(cluster.NeedleKey) (bool, error)) (string, error) {
	texts := row.ObjectIDs
	if row.IsEmptyObject() {
		texts = []string{protocol.NewEmptyObjectID(row).FormatUnsigned()}
	}
	for _, text := range texts {
		id, err := objectid.Parse(text)
		if err != nil {
			continue // the row stays listed, so that a client can delete it
		}
		if hasTombstone, err := isDeleted(id.Needle); err != nil {
			return "", err
		} else if hasTombstone {
			return text, nil
		}
	}
	return "", nil
}

// findDeletedPart returns a protocol.TableReadResponse.DeletedID. The gateway itself probes only a row's first object.
func (m *member) findDeletedPart(ctx context.Context, keys [][]byte, rows []protocol.TableRow) (string, error) {
	rows = slices.Clone(rows[:len(keys)])
	for index, key := range keys {
		rows[index].Key = key // a stored row lacks it
	}
	index := slices.IndexFunc(rows, func(row protocol.TableRow) bool { return len(row.ObjectIDs) > 1 || row.IsEmptyObject() })
	if index < 0 {
		return "", nil
	}
	if err := m.options.Directory.GetGroup().AwaitReadBarrier(ctx); err != nil {
		return "", err
	}
	if err := m.limits.activeLookups.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer m.limits.activeLookups.Release(1)
	return findDeletedID(rows[index], m.options.Directory.NewTakedownFilter())
}

// viewCurrentState calls read with a state that has every write of request.Ranges that was acknowledged before the call.
func (m *member) viewCurrentState(ctx context.Context, request protocol.TableRead, read func(state.View, state.Meta) error) error {
	pending, active := m.limits.pendingReads, m.limits.activeLookups
	if request.Scan != nil {
		pending, active = m.limits.pendingScans, m.limits.activeScans
	}
	if m.group.GetStatus().Leader == "" {
		return errNoLeader
	}
	if !pending.TryAcquire(1) {
		return errOverloaded
	}
	defer pending.Release(1)
	if err := m.group.AwaitLeaseOrBarrier(ctx); err != nil {
		return err
	}
	if request.Scan != nil && request.Scan.OmitTakenDown { // the directory's member may lag behind an acknowledged takedown
		if err := m.options.Directory.GetGroup().AwaitReadBarrier(ctx); err != nil {
			return err
		}
	}
	if err := active.Acquire(ctx, 1); err != nil {
		return err
	}
	defer active.Release(1)
	return m.viewState(func(view state.View) error {
		meta, err := view.GetMeta()
		if err == nil {
			err = cmp.Or(m.checkHistory(meta), checkRowVersion(meta, request.RequiredVersion))
		}
		if err != nil {
			return err
		}
		if meta.Ranges != request.Ranges {
			return newOwnershipError(meta.Ranges)
		}
		return read(view, meta)
	})
}
