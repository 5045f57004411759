package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// The home leader publishes a change once both groups have it, so that a cache which is purged cannot refill with the
// earlier state. It removes the row once both directories have the change. Either leader publishes an overdue row to its
// own directory, so that a site's feed is complete while the other site is dark.

const (
	changeInterval = 500 * time.Millisecond
	// A row is overdue after overdueTickCount intervals.
	overdueTickCount = 10
	publishTimeout   = 5 * time.Second
	// publishPause spaces the repeats in a directory that cannot reach the other.
	publishPause = 10 * time.Second
	// rescanInterval separates the scans of the whole queue. The others skip Pebble's tombstones of old rows.
	rescanInterval      = 20 * time.Second
	maxChangeBatchRows  = 4000
	maxChangeBatchBytes = 512 << 10
)

var errChangesUnconfirmed = errors.New("the other site's directory has not confirmed the changes")

func makeChangePrefix(site cluster.Site) []byte {
	return []byte{protocol.GarbageKeyPrefix, byte(site) + protocol.ChangeQueueOffset}
}

func makeChangeKey(site cluster.Site, version uint64) []byte {
	return binary.BigEndian.AppendUint64(makeChangePrefix(site), version)
}

// newChangeRow has the changed key as its Value, and a digit for kinds and the tenant as its Tag.
func (l *leader) newChangeRow(request protocol.TableWrite, key []byte, kinds metadata.ChangeKinds) protocol.TableRow {
	prefix := makeChangeKey(l.options.Endpoint.Site, l.machine.GetMeta().Version)
	return protocol.TableRow{Key: append(prefix, request.ID.Nonce[:]...), Tag: string(rune('0'+kinds)) + request.Change.Tenant, Value: key}
}

func decodeChange(row protocol.TableRow) protocol.TableChange {
	bucket, key, _ := bytes.Cut(row.Value[1:], []byte{0})
	return protocol.TableChange{Kinds: metadata.ChangeKinds(row.Tag[0] - '0'), Tenant: row.Tag[1:], Name: bytes.Join([][]byte{bucket, key}, []byte("/"))}
}

// versionSamples has the group's versions at the latest ticks, the oldest first.
type versionSamples []uint64

// addSample returns the versions from overdueTickCount ticks ago and from twice that, or zero. A row's key has the version
// at which its write was planned, so the keys of rows that have yet to commit are normally above the second.
func (s *versionSamples) addSample(version uint64) (overdueVersion, settledVersion uint64) {
	if *s == nil {
		*s = make([]uint64, 2*overdueTickCount+1)
	}
	*s = append((*s)[1:], version)
	return (*s)[overdueTickCount], (*s)[0]
}

// runChangePublisher publishes and removes the rows of this site's queue.
func (l *leader) runChangePublisher() {
	var start []byte
	var samples versionSamples
	warnings := rate.Sometimes{Interval: time.Minute}
	for rescannedAt := time.Now(); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, changeInterval) {
		if time.Since(rescannedAt) >= rescanInterval {
			start, rescannedAt = nil, time.Now()
		}
		_, settledVersion := samples.addSample(l.machine.GetMeta().Version)
		err := cmp.Or(l.publishUnrecordedTenants(), l.publishOwnChanges(start))
		if err == nil {
			start = makeChangeKey(l.options.Endpoint.Site, settledVersion)
		} else if l.lifetime.Err() == nil && l.sender.CheckLink() == nil {
			warnings.Do(func() {
				l.options.Logger.Warn("cannot add the changes of S3 keys to both sites' feeds; retrying", "error", err)
			})
		}
		if errors.Is(err, errChangesUnconfirmed) {
			wakeup.Sleep(l.lifetime, publishPause)
		}
	}
}

// publishUnrecordedTenants outdates all keys of the tenants that have written before this site's commit of cluster version 6.
// The other site may have committed it earlier, and sent long cache lifetimes.
func (l *leader) publishUnrecordedTenants() error {
	var changes []protocol.TableChange
	for tenant := range l.unrecordedTenants.Range {
		name, _ := tenant.(string)
		changes = append(changes, protocol.TableChange{Kinds: metadata.NameOutdated, Tenant: name})
	}
	if len(changes) == 0 || l.GetClusterVersion() < cluster.Version6 {
		return nil
	}
	if err := cmp.Or(l.sender.CheckLink(), l.sender.AwaitConfirmedEnd(l.lifetime, l.machine.GetMeta().OutboxEnd)); err != nil {
		return err
	}
	if _, err := l.recordChanges(changes); err != nil {
		return err
	}
	for _, change := range changes {
		l.unrecordedTenants.Delete(change.Tenant)
	}
	return nil
}

// publishOwnChanges returns nil once it has removed the rows from start on that were committed before the call.
func (l *leader) publishOwnChanges(start []byte) error {
	meta := l.machine.GetMeta()
	for {
		rows, err := l.readChanges(l.options.Endpoint.Site, start, meta.Version)
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := cmp.Or(l.sender.CheckLink(), l.sender.AwaitConfirmedEnd(l.lifetime, meta.OutboxEnd)); err != nil {
			return err
		}
		if isInBothSites, err := l.publishChanges(rows); err != nil || !isInBothSites {
			return cmp.Or(err, errChangesUnconfirmed)
		}
		start = rows[len(rows)-1].GetNextStart()
		for index, row := range rows {
			rows[index] = protocol.TableRow{Key: row.Key, HashRange: row.HashRange, IsDeleted: true}
		}
		if err := l.commitOwnRows(rows, 0); err != nil {
			return err
		}
	}
}

// runOverduePublisher publishes each overdue row of either queue once, and removes none.
func (l *leader) runOverduePublisher() {
	var starts [2][]byte
	var samples versionSamples
	for ; l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, changeInterval) {
		overdueVersion, settledVersion := samples.addSample(l.machine.GetMeta().Version)
		for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
			if site == l.options.Endpoint.Site && l.sender.CheckLink() == nil {
				continue
			}
			rows, err := l.readChanges(site, starts[site], overdueVersion)
			for err == nil && len(rows) > 0 {
				if _, err = l.publishChanges(rows); err == nil {
					starts[site] = rows[len(rows)-1].GetNextStart()
					rows, err = l.readChanges(site, starts[site], overdueVersion)
				}
			}
			// While the peer confirms pushes, it also publishes the rows that arrive behind this key.
			if settled := makeChangeKey(site, settledVersion); err == nil && l.sender.CheckLink() == nil && bytes.Compare(settled, starts[site]) > 0 {
				starts[site] = settled
			}
		}
	}
}

// readChanges returns a batch of the rows of site's queue from start on, up to the first one above maxVersion.
func (l *leader) readChanges(site cluster.Site, start []byte, maxVersion uint64) (rows []protocol.TableRow, _ error) {
	err := l.viewState(func(view state.View) (err error) {
		rows, _, err = l.scanOwnRows(view, protocol.TableScan{Prefix: makeChangePrefix(site), Start: start, Limit: maxChangeBatchRows}, maxChangeBatchBytes)
		return err
	})
	if index := slices.IndexFunc(rows, func(row protocol.TableRow) bool { return row.Version > maxVersion }); index >= 0 {
		rows = rows[:index]
	}
	return rows, err
}

func (l *leader) publishChanges(rows []protocol.TableRow) (isInBothSites bool, _ error) {
	changes := make([]protocol.TableChange, len(rows))
	for index, row := range rows {
		changes[index] = decodeChange(row)
	}
	return l.recordChanges(changes)
}

func (l *leader) recordChanges(changes []protocol.TableChange) (isInBothSites bool, _ error) {
	ctx, cancel := context.WithTimeout(l.lifetime, publishTimeout)
	defer cancel()
	return rpc.CallDirectory(ctx, l.options.Members, protocol.RecordNameChanges, changes)
}
