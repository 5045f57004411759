package table

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

// A write commits what it removes from a key as a version, and its entry for the feeds as a change. See
// journal/decisions/directory/key-history.md.

const (
	// firstSweepDelay or versionSweepInterval precedes each pass over the versions, and versionPageInterval each further page.
	firstSweepDelay      = 10 * time.Minute
	versionSweepInterval = 6 * time.Hour
	versionPageInterval  = 200 * time.Millisecond
)

// planKeyHistory returns the version and the change of request. replacedIDs are those that it queues.
func (l *leader) planKeyHistory(view state.View, request protocol.TableWrite, replacedIDs []string) (rows []protocol.TableRow, _ error) {
	if request.Change == (protocol.KeyChange{}) {
		return nil, nil
	} else if l.GetClusterVersion() < cluster.Version6 {
		l.unrecordedTenants.Store(request.Change.Tenant, nil)
		return nil, nil
	}
	version := protocol.KeyVersion{Change: request.Change, PartIDs: replacedIDs}
	for _, row := range request.Rows {
		kinds := metadata.NameOutdated
		if row.Key[0] == protocol.ObjectRowPrefix {
			previous, err := view.GetRow(row.Key)
			if err != nil {
				return nil, err
			}
			kinds, version = classifyChange(request.Change, previous, row), describeVersion(request.Change, previous, row, replacedIDs)
		} else if row.Key[0] != protocol.BucketRowPrefix {
			continue
		}
		if kinds != 0 {
			rows = append(rows, l.newChangeRow(request, row.Key, kinds))
		}
	}
	if len(request.GuardKey) > 0 && len(rows) == 0 && request.Change.IsForced {
		rows = append(rows, l.newChangeRow(request, request.GuardKey, metadata.NameOutdated))
	}
	if len(request.GuardKey) > 0 && len(version.Value)+len(version.PartIDs) > 0 {
		rows = append(rows, l.newVersionRow(request, version))
	}
	return rows, nil
}

// planRefusedCopy keeps the objects of a copy that has lost to a write of its key as a version, for the key's erasure.
// After a refusal by the bucket's fence, the gateway may still bind them.
func (l *leader) planRefusedCopy(request protocol.TableWrite, failed protocol.TableCondition) []protocol.TableRow {
	isAboutKey := bytes.Equal(failed.Key, request.GuardKey) || bytes.HasPrefix(failed.Key, []byte{protocol.MarkerRowPrefix})
	if !request.Change.IsCopy || !isAboutKey || len(request.Rows) != 1 || len(request.Rows[0].ObjectIDs) == 0 {
		return nil
	}
	row := l.newVersionRow(request, protocol.KeyVersion{Change: request.Change, PartIDs: request.Rows[0].ObjectIDs})
	row.HashRange = request.Hash.GetRange()
	return []protocol.TableRow{row}
}

func (l *leader) newVersionRow(request protocol.TableWrite, version protocol.KeyVersion) protocol.TableRow {
	value, _ := cbor.Marshal(version) // it has no field that can fail
	return protocol.TableRow{Key: protocol.MakeVersionKey(request.GuardKey, l.machine.GetMeta().Version), Value: value}
}

func classifyChange(change protocol.KeyChange, previous, next protocol.TableRow) (kinds metadata.ChangeKinds) {
	if previous.Version != 0 || change.IsForced {
		kinds |= metadata.NameOutdated
	}
	if !next.IsDeleted && !change.IsUpdate && !change.IsCopy {
		kinds |= metadata.NameUploaded
	}
	return kinds
}

// describeVersion omits previous if next has the same content. There is nothing to recover then, and an erasure follows the repeat links.
func describeVersion(change protocol.KeyChange, previous, next protocol.TableRow, replacedIDs []string) protocol.KeyVersion {
	objectIDs := slices.Sorted(slices.Values(previous.ObjectIDs))
	version := protocol.KeyVersion{Change: change, IsDelete: next.IsDeleted, PartIDs: slices.DeleteFunc(slices.Clone(replacedIDs), func(id string) bool {
		_, isOfObject := slices.BinarySearch(objectIDs, id)
		return isOfObject
	})}
	isRepeat := !next.IsDeleted && next.Tag == previous.Tag &&
		(slices.Equal(next.ObjectIDs, previous.ObjectIDs) || len(listRepeatLinks(next.ObjectIDs, previous.ObjectIDs)) > 0)
	if !isRepeat && !change.IsUpdate {
		version.Tag, version.ObjectIDs, version.Value = previous.Tag, previous.ObjectIDs, previous.Value
	}
	return version
}

// runVersionSweep asks a gateway, through the garbage queue, to check each page that has an expired version.
func (l *leader) runVersionSweep() {
	scan := protocol.TableScan{Prefix: []byte{protocol.VersionRowPrefix}, Limit: maxGarbageBatchRows}
	for delay := firstSweepDelay; ; {
		if wakeup.Sleep(l.lifetime, delay); l.lifetime.Err() != nil {
			return
		}
		var err error
		if scan.Start, err = l.sweepVersionPage(scan); err != nil {
			l.options.Logger.Debug("cannot queue the removal of expired versions", "error", err)
		}
		if delay = versionPageInterval; scan.Start == nil {
			delay = versionSweepInterval
		}
	}
}

// sweepVersionPage returns the start of the next page, or nil after the last one or an error.
func (l *leader) sweepVersionPage(scan protocol.TableScan) (next []byte, _ error) {
	var rows []protocol.TableRow
	err := l.viewState(func(view state.View) (err error) {
		var hasMore bool
		if rows, hasMore, err = view.ScanRows(scan, maxGarbageBatchBytes); hasMore {
			next = rows[len(rows)-1].GetNextStart()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	expiryUnixMilli := l.options.Clock.GetWallTime().Add(-protocol.VersionRetention).UnixMilli()
	for _, row := range rows {
		var version protocol.KeyVersion
		if err := codec.DecodeRecord(row.Value, &version); err != nil {
			return nil, err
		}
		objectKey, _ := protocol.SplitVersionKey(row.Key)
		if version.Change.UnixMilli < expiryUnixMilli && l.checkWrite(protocol.TableWrite{Hash: protocol.HashTableKey(objectKey)}) == nil {
			request := protocol.TableWrite{GarbageTag: protocol.ExpiredVersionsTag + hex.EncodeToString(row.Key), GuardKey: objectKey}
			binary.BigEndian.PutUint64(request.ID.Nonce[:], drawNonzeroID())
			queued := l.newGarbageRow(request, nil)
			queued.HashRange = protocol.HashTableKey(objectKey).GetRange()
			return next, l.commitOwnRows([]protocol.TableRow{queued}, 1)
		}
	}
	return next, nil
}

// commitOwnRows commits rows of the queues, which no client writes.
func (l *leader) commitOwnRows(rows []protocol.TableRow, addedRowCount int64) error {
	if err := l.sender.AwaitContact(l.lifetime); err != nil {
		return err
	}
	if err := l.checkHistory(l.machine.GetMeta()); err != nil {
		return err
	}
	_, err := l.commitCommand(state.Command{Write: &state.Write{Rows: rows, AddedRowCount: addedRowCount}})
	return err
}
