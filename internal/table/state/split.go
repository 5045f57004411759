package state

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/protocol"
)

// A split costs the same whatever the range holds. Each half drops the other's objects and versions as intervals,
// and inherits all else: epochs, receipts, the outbox, tombstones and fences. The rows of the other half's uploads and
// garbage are ignored until a Prune removes them.

// ForkBranch is the Meta.VerifiedBranch of a new upper half. No history has it, because old disks may repeat a split.
const ForkBranch = math.MaxUint64

// orderedPrefixes start the rows that are in the order of their owner keys.
var orderedPrefixes = [][]byte{{prefixRow, protocol.ObjectRowPrefix}, {prefixRow, protocol.VersionRowPrefix}}

// Split makes Key the end of this range, and the first key of a new one.
type Split struct {
	Key []byte `cbor:"Key"`
	// Origin and Founders are those of the consensus.Fork, and Leader is the founder that has proposed it.
	Origin   uint64             `cbor:"Origin"`
	Founders []protocol.Founder `cbor:"Founders"`
	Leader   string             `cbor:"Leader"`
}

// Prune removes rows of other ranges, without tombstones. Each group does so by itself.
type Prune struct {
	Keys [][]byte `cbor:"Keys,omitempty"`
	// IsLast ends Meta.NeedsRecount, and adds AddedRowCount.
	IsLast        bool  `cbor:"IsLast,omitempty"`
	AddedRowCount int64 `cbor:"AddedRowCount,omitempty"`
}

func (t *transaction) applySplit(c Split) {
	if t.meta.Mark.Epoch == 0 || !t.meta.Bounds.CanSplitAt(c.Key) {
		return
	}
	t.storeRowVersion()
	t.meta.NeedsRecount, t.meta.MergePosition = true, nil
	upper := t.meta
	t.meta.RowCount /= 2
	upper.Bounds.FirstKey, upper.RowCount, upper.PeerGroup = c.Key, upper.RowCount-t.meta.RowCount, protocol.PeerGroup{}
	// A witness of a group from before a split may have seen only the lower half, whose versions the upper one never reaches.
	upper.RequiredVersion, upper.HasKnownLoss = upper.MergeRequiredVersion, upper.HasKnownLoss && upper.RowVersion < upper.MergeRequiredVersion
	if upper.VerifiedBranch != nil {
		upper.VerifiedBranch = new(uint64(ForkBranch))
	}
	if buckets := []byte{prefixRow, protocol.BucketRowPrefix}; t.createFork != nil {
		t.recordError(t.createFork(t.batch, c, func(batch *pebble.Batch) error {
			fork := transaction{batch: batch}
			fork.setRecord([]byte{prefixMeta}, upper)
			for _, prefix := range orderedPrefixes {
				fork.recordError(batch.DeleteRange(prefix, slices.Concat(prefix, c.Key[1:]), nil))
			}
			return errors.Join(fork.err, batch.DeleteRange(buckets, protocol.GetPrefixEnd(buckets), nil), batch.DeleteRange([]byte{prefixTenant}, []byte{prefixTenant + 1}, nil))
		}))
	}
	t.meta.Bounds.End = c.Key
	for _, prefix := range orderedPrefixes {
		t.recordError(t.batch.DeleteRange(slices.Concat(prefix, c.Key[1:]), protocol.GetPrefixEnd(prefix), nil))
	}
}

// storeRowVersion lets a merge reach Meta.RowVersion, although another range has the row with that version. It uses the
// shared tombstone of the garbage queue.
func (t *transaction) storeRowVersion() {
	if t.meta.RowVersion > 0 {
		t.storeRow(protocol.TableRow{Key: []byte{protocol.GarbageKeyPrefix}, IsDeleted: true})
	}
}

func (t *transaction) applyPrune(c Prune) {
	for _, key := range c.Keys {
		t.recordError(t.batch.Delete(makeKey(prefixRow, key), nil))
	}
	t.meta.RowCount += c.AddedRowCount
	t.meta.NeedsRecount = t.meta.NeedsRecount && !c.IsLast
}

// findScanEnd returns the upper bound of scan in the database.
func (v View) findScanEnd(scan protocol.TableScan) ([]byte, error) {
	prefix := makeKey(prefixRow, scan.Prefix)
	end := protocol.GetPrefixEnd(prefix)
	if len(scan.Mapping.RowPrefix) == 0 {
		return end, nil
	}
	meta, err := v.GetMeta()
	if rowEnd := scan.Mapping.GetRowEnd(meta.Bounds.End); rowEnd != nil {
		bounds := [][]byte{prefix, end, makeKey(prefixRow, rowEnd)}
		slices.SortFunc(bounds, bytes.Compare)
		end = bounds[1]
	}
	return end, err
}

// ListForeignKeys returns the keys of other ranges' rows, among about maxBytes of rows. Positions are as in ReadRowPage.
func (v View) ListForeignKeys(start []byte, maxBytes int) (keys [][]byte, end []byte, _ error) {
	meta, err := v.GetMeta()
	if err != nil {
		return nil, nil, err
	}
	for _, prefix := range orderedPrefixes {
		if bytes.HasPrefix(start, prefix) {
			start = protocol.GetPrefixEnd(prefix)
		}
	}
	rows, end, err := v.ReadRowPage(start, maxBytes)
	for _, row := range rows {
		if !meta.Bounds.OwnsRow(row) {
			keys = append(keys, row.Key)
		}
	}
	return keys, end, err
}

// VisitRowSizes calls visit with the key and the stored size of each row that has prefix, until it returns false. The key
// is valid only during the call.
func (v View) VisitRowSizes(ctx context.Context, prefix []byte, visit func(key []byte, byteCount int) bool) (err error) {
	start := makeKey(prefixRow, prefix)
	iterator, err := v.Reader.NewIterWithContext(ctx, &pebble.IterOptions{LowerBound: start, UpperBound: protocol.GetPrefixEnd(start)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && ctx.Err() == nil; iterator.Next() {
		if value := iterator.LazyValue(); !visit(iterator.Key()[1:], len(iterator.Key())+value.Len()) {
			break
		}
	}
	return errors.Join(ctx.Err(), iterator.Close())
}
