package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/table/takedowns"
)

const (
	maxReadKeys  = 16
	maxScanBytes = 1 << 20
)

var (
	errNotRunning = errcode.Errorf(errcode.Unavailable, "this member of the name table is not running")
	errOverloaded = errcode.Errorf(errcode.Overloaded, "too many requests are waiting for the name table")
)

// selectRequirement takes a gateway's protocol.TableRead.WitnessedKey and RequiredVersion.
func selectRequirement(bounds protocol.RangeBounds, witnessedKey []byte, version uint64) uint64 {
	if !bounds.ContainsKey(witnessedKey) {
		return 0
	}
	return version
}

// readRows serves protocol.ReadTable.
func (t *Table) readRows(ctx context.Context, request protocol.TableRead) (response protocol.TableReadResponse, _ error) {
	if len(request.Keys) > maxReadKeys || request.Scan != nil && request.Scan.Limit < 1 {
		return response, errcode.Errorf(errcode.Invalid, "read has %d keys, expected at most %d, and a positive Limit in a scan", len(request.Keys), maxReadKeys)
	}
	if count := len(request.Lookups); count > protocol.MaxObjectLookups || count > 0 && (len(request.Keys) > 0 || request.Scan != nil) {
		return response, errcode.Errorf(errcode.Invalid, "read has %d Lookups, expected at most %d, and none beside Keys or a Scan", count, protocol.MaxObjectLookups)
	}
	r, err := t.findReplica(ctx, request.Key)
	if err != nil {
		return response, cmp.Or(t.checkClusterVersion(), err)
	}
	m := r.member.Load()
	if m == nil {
		return response, errNotRunning
	}
	if len(request.Lookups) == 0 {
		r.load.recordRequest(request.Key, lookupCost)
	}
	var recent protocol.RecentRead
	var unprobed protocol.TableRow
	var check *takedowns.Check
	err = m.viewCurrentState(ctx, request, func(view state.View, meta state.Meta) (err error) {
		if response.Bounds = meta.Bounds; len(request.Lookups) > 0 {
			return m.readLookups(view, meta, request.Lookups, &response)
		} else if request.Keys, response.Rows, err = readKeys(view, request.Keys, request.StopsAtFirstRow); err != nil {
			return err
		}
		if slices.ContainsFunc(request.Keys, isBucketKey) && t.GetClusterVersion() >= cluster.Version6 {
			if response.LossVersion, err = view.GetLossVersion(); err != nil {
				return err
			}
		}
		if row, exists := findUnprobedRow(request.Keys, response.Rows); exists {
			unprobed = row
			if check, err = t.takedowns.NewCheck(view); err != nil {
				return err
			}
		}
		if recent, err = m.listRecentPrefixes(view, meta, request, response.Rows); err != nil || request.Scan == nil {
			return err
		}
		rows, hasMore, err := t.scanView(ctx, view, *request.Scan)
		response.Rows, response.HasMore = append(response.Rows, rows...), hasMore
		return err
	})
	if err == nil && len(recent.Prefixes) > 0 {
		err = m.confirmRead(ctx, recent)
	}
	if err == nil && check != nil {
		response.DeletedID, err = check.FindDeletedID(ctx, unprobed)
	}
	if err == nil {
		response.Takedowns, err = t.takedowns.SelectTakenDown(ctx, request.Takedowns)
	}
	if status := m.group.GetStatus(); !status.IsLeader && t.hasLeases() {
		response.LeaderAddress = getLeaderAddress(status)
	}
	return response, err
}

// readKeys returns the keys that it has read, and a row for each of keys.
func readKeys(view state.View, keys [][]byte, stopsAtFirstRow bool) (_ [][]byte, rows []protocol.TableRow, err error) {
	rows = make([]protocol.TableRow, len(keys))
	for index, key := range keys {
		if rows[index], err = view.GetRow(key); err != nil || stopsAtFirstRow && rows[index].Version != 0 {
			return keys[:index+1], rows, err
		}
	}
	return keys, rows, nil
}

func isBucketKey(key []byte) bool { return len(key) > 0 && key[0] == protocol.BucketRowPrefix }

// scanView implements protocol.TableScan.OmitTakenDown. A takedown deletes no row while the link is down.
func (t *Table) scanView(ctx context.Context, view state.View, scan protocol.TableScan) (_ []protocol.TableRow, hasMore bool, _ error) {
	if !scan.OmitTakenDown {
		return view.ScanRows(scan, maxScanBytes)
	}
	check, err := t.takedowns.NewCheck(view)
	if err != nil {
		return nil, false, err
	}
	return view.ScanFilteredRows(scan, maxScanBytes, check.NewRowFilter(ctx, view, scan, maxScanBytes))
}

// findUnprobedRow returns the first of rows for which a gateway needs protocol.TableReadResponse.DeletedID. It probes
// only a row's first object itself.
func findUnprobedRow(keys [][]byte, rows []protocol.TableRow) (protocol.TableRow, bool) {
	for index, key := range keys {
		row := rows[index]
		if row.Key = key; len(row.ObjectIDs) > 1 || row.IsEmptyObject() { // a stored row lacks its key
			return row, true
		}
	}
	return protocol.TableRow{}, false
}

// viewCurrentState calls read with a state that has every write of its range that was acknowledged before the call.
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
	if err := active.Acquire(ctx, 1); err != nil {
		return err
	}
	defer active.Release(1)
	return m.viewState(func(view state.View) error {
		meta, err := m.machine.ReadMeta(view)
		if err == nil {
			err = cmp.Or(m.checkHistory(meta), m.checkLease(), checkRowVersion(meta, selectRequirement(meta.Bounds, request.WitnessedKey, request.RequiredVersion)))
		}
		if err != nil {
			return err
		}
		isForeignObject := func(key []byte) bool {
			return len(key) > 0 && key[0] == protocol.ObjectRowPrefix && !meta.Bounds.ContainsKey(key)
		}
		if !meta.Bounds.ContainsKey(request.Key) || slices.ContainsFunc(request.Keys, isForeignObject) {
			return protocol.ErrRangeNotHeld
		}
		return read(view, meta)
	})
}
