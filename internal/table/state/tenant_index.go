package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Each group derives an index of buckets by tenant from the rows that it stores. Pushes, merges and backups do not carry it.

func (m Meta) hasTenantIndex() bool { return m.ClusterVersion >= cluster.Version6 }

// getTenant returns "" for a value that is not a bucket's, which must not stop the group.
func getTenant(row protocol.TableRow) string {
	var owner protocol.BucketOwner
	_ = cbor.Unmarshal(row.Value, &owner)
	return owner.Tenant
}

func makeTenantKey(tenant string, rowKey []byte) []byte {
	return slices.Concat(binary.AppendUvarint([]byte{prefixTenant}, uint64(len(tenant))), []byte(tenant), rowKey)
}

// buildTenantIndex runs with the first command of cluster version 6.
func (t *transaction) buildTenantIndex() {
	prefix := []byte{prefixRow, protocol.BucketRowPrefix}
	var keys [][]byte
	for start := prefix; start != nil && t.err == nil; {
		var err error
		start, err = readPage(View{t.batch}, start, protocol.GetPrefixEnd(prefix), 1<<20, func(key []byte, row protocol.TableRow) {
			keys = append(keys, makeTenantKey(getTenant(row), key[1:]))
		})
		t.recordError(err)
	}
	for _, key := range keys {
		t.recordError(t.batch.Set(key, nil, nil))
	}
}

// updateTenantIndex precedes the write of a bucket's row or tombstone.
func (t *transaction) updateTenantIndex(row protocol.TableRow) {
	previous, err := View{t.batch}.GetRow(row.Key)
	if t.recordError(err); previous.Version != 0 {
		t.recordError(t.batch.Delete(makeTenantKey(getTenant(previous), row.Key), nil))
	}
	if !row.IsDeleted {
		t.recordError(t.batch.Set(makeTenantKey(getTenant(row), row.Key), nil, nil))
	}
}

// scanTenantBuckets implements protocol.TableScan.Tenant.
func (v View) scanTenantBuckets(scan protocol.TableScan, maxBytes int) (rows []protocol.TableRow, hasMore bool, err error) {
	meta, err := v.GetMeta()
	if err != nil {
		return nil, false, err
	}
	tenant := *scan.Tenant
	if scan.Tenant = nil; !meta.hasTenantIndex() {
		return v.ScanFilteredRows(scan, maxBytes, func(row protocol.TableRow) (bool, error) { return getTenant(row) != tenant, nil })
	}
	prefix, keyOffset := makeTenantKey(tenant, scan.Prefix), len(makeTenantKey(tenant, nil))
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: protocol.GetPrefixEnd(prefix)})
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.SeekGE(makeTenantKey(tenant, scan.Start)); iterator.Valid() && len(rows) < scan.Limit && maxBytes > 0; iterator.Next() {
		key := bytes.Clone(iterator.Key()[keyOffset:])
		row, err := v.GetRow(key)
		if err != nil {
			return nil, false, err
		}
		row.Key = key
		rows, maxBytes = append(rows, row), maxBytes-len(key)-len(row.Value)
	}
	return rows, iterator.Valid(), nil
}
