package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
)

// The first byte of a key. Integers are big-endian, and values are CBOR.
const (
	prefixTenant    = 'b' // length of a tenant's name, the name, key of its bucket: nothing
	prefixEpoch     = 'e' // epoch: the index of its last command
	prefixReceipt   = 'i' // sequence number of the base, nonce: protocol.WriteOutcome
	prefixMeta      = 'm' // Meta
	prefixOutbox    = 'o' // sequence number: []protocol.TableRow
	prefixRow       = 'r' // key: protocol.TableRow without Key
	prefixTombstone = 's' // digest of the key: protocol.TableRow with Version, HashRange and IsTrimmable
	prefixCoverage  = 't' // epoch of either group, index: an empty protocol.TableRow
)

// KeyDigestBytes is the length of protocol.TableRow.KeyDigest.
const KeyDigestBytes = 16

// Meta is the group's only mutable record besides the rows.
type Meta struct {
	Ranges protocol.HashRanges  `cbor:"Ranges"`
	Bounds protocol.RangeBounds `cbor:"Bounds,omitzero" since:"6"`
	// NeedsRecount is set from a split until the rows of the other half have left the state and RowCount.
	NeedsRecount bool `cbor:"NeedsRecount,omitempty" since:"6"`
	// PeerGroup is that of the last AcceptPeer.
	PeerGroup protocol.PeerGroup `cbor:"PeerGroup,omitzero" since:"6"`
	// Mark is that of the last command.
	Mark protocol.TableMark `cbor:"Mark"`
	// PeerMark is a position at which the peer group had every row of this one that is not in the outbox.
	PeerMark protocol.TableMark `cbor:"PeerMark"`
	// PeerOrigin is AcceptPeer.Origin.
	PeerOrigin cluster.Incarnation `cbor:"PeerOrigin,omitempty"`
	// MergePosition is the start of the next page of the peer's full scan.
	MergePosition []byte `cbor:"MergePosition,omitempty"`
	// IsMergeIncomplete is set once a page of the current merge had protocol.TablePage.IsIncomplete.
	IsMergeIncomplete bool `cbor:"IsMergeIncomplete,omitempty"`
	// IsNew is set until the group's first merge ends or is restarted by a rollback. Its pair acknowledges no write meanwhile.
	IsNew bool `cbor:"IsNew,omitempty"`
	// HasKnownLoss is set during a merge that began below RequiredVersion, which alone decides whether the loss ends.
	HasKnownLoss bool `cbor:"HasKnownLoss,omitempty"`
	// ClusterVersion is the highest of any command, or zero if that is 4.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty"`
	// VerifiedBranch is the consensus.Status.BranchTerm under which the group last had every acknowledged write.
	// Old disks have it too, but a quorum of them always starts another branch.
	VerifiedBranch *uint64 `cbor:"VerifiedBranch,omitempty"`
	// ContinuityID is that of the last Verify.
	ContinuityID uint64 `cbor:"ContinuityID,omitempty" since:"6"`
	// IsFenced is set for good once a substitute has replaced the site.
	IsFenced bool `cbor:"IsFenced,omitempty"`
	// Version is at least that of every row, from either site.
	Version uint64 `cbor:"Version"`
	// RowVersion is the highest version of a row or tombstone. The group serves nothing while it is below RequiredVersion.
	RowVersion      uint64 `cbor:"RowVersion,omitempty"`
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
	// MergeRequiredVersion is the RequiredVersion that the last incomplete merge has set. Only that holds for both halves of a split.
	MergeRequiredVersion uint64 `cbor:"MergeRequiredVersion,omitempty" since:"6"`
	// The state has the outcome of every write up to TrimmedVersion, and may lack their tombstones.
	TrimmedVersion uint64 `cbor:"TrimmedVersion,omitempty" since:"6"`
	// VersionGaps are exempt from TrimmedVersion in a merge. See version_gaps.go.
	VersionGaps protocol.VersionGaps `cbor:"VersionGaps,omitempty" since:"6"`
	// MergedTrimmedVersion is that of all pages of the current merge.
	MergedTrimmedVersion uint64 `cbor:"MergedTrimmedVersion,omitempty" since:"6"`
	// MinReceiptSequence is the least protocol.WriteBase.Sequence whose receipts are kept.
	MinReceiptSequence uint64 `cbor:"MinReceiptSequence"`
	// The outbox holds the sequence numbers from OutboxStart up to, and excluding, OutboxEnd.
	OutboxStart uint64 `cbor:"OutboxStart"`
	OutboxEnd   uint64 `cbor:"OutboxEnd"`
	RowCount    int64  `cbor:"RowCount"`
}

// IsMerged reports whether the group has merged the peer's rows since its creation or last rollback.
func (m Meta) IsMerged() bool { return m.Mark.Incarnation != 0 }

// HasCoverage reports whether the group records the last mark of each epoch of either group, for View.CoversMark.
// It is false only while entries of cluster version 4 are replayed.
func (m Meta) HasCoverage() bool { return m.ClusterVersion >= cluster.Version5 }

// IsVerified reports whether the group has every acknowledged write, if its Raft history is at branchTerm.
func (m Meta) IsVerified(branchTerm uint64) bool {
	return m.IsMerged() && m.VerifiedBranch != nil && *m.VerifiedBranch == branchTerm
}

func makeNumericKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func makeKey(prefix byte, suffix []byte) []byte { return slices.Concat([]byte{prefix}, suffix) }

func makeReceiptKey(id protocol.WriteID) []byte {
	return append(makeNumericKey(prefixReceipt, id.Base.Sequence), id.Nonce[:]...)
}

func makeCoverageKey(mark protocol.TableMark) []byte {
	return binary.BigEndian.AppendUint64(makeNumericKey(prefixCoverage, mark.Epoch), mark.Index)
}

// GetKeyDigest returns the digest under which the tombstone of row is stored, so that a delete erases the name.
func GetKeyDigest(row protocol.TableRow) []byte {
	if len(row.Key) == 0 {
		return row.KeyDigest
	}
	digest := sha256.Sum256(row.Key)
	return digest[:KeyDigestBytes]
}

// View reads a snapshot of the state.
type View struct{ Reader pebble.Reader }

func getRecord[Record any](v View, key []byte) (record Record, exists bool, _ error) {
	value, closer, err := v.Reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return record, false, nil
	} else if err != nil {
		return record, false, fmt.Errorf("read a key with prefix %q: %w", key[0], err)
	}
	err = errors.Join(codec.DecodeRecord(value, &record), closer.Close())
	return record, true, err
}

// GetMeta returns the zero value before the first command.
func (v View) GetMeta() (Meta, error) {
	meta, _, err := getRecord[Meta](v, []byte{prefixMeta})
	return meta, err
}

// GetRow returns the row without its key, or the zero value if there is none.
func (v View) GetRow(key []byte) (protocol.TableRow, error) {
	row, _, err := getRecord[protocol.TableRow](v, makeKey(prefixRow, key))
	return row, err
}

// GetTombstoneVersion returns zero if the key of row has no tombstone.
func (v View) GetTombstoneVersion(row protocol.TableRow) (uint64, error) {
	tombstone, err := v.getTombstone(row)
	return tombstone.Version, err
}

func (v View) getTombstone(row protocol.TableRow) (protocol.TableRow, error) {
	tombstone, _, err := getRecord[protocol.TableRow](v, makeKey(prefixTombstone, GetKeyDigest(row)))
	return protocol.TableRow{Version: tombstone.Version, IsDeleted: true, IsTrimmable: tombstone.IsTrimmable}, err
}

// GetLossVersion returns the version of the last accepted loss of names, or zero.
func (v View) GetLossVersion() (uint64, error) {
	return v.GetTombstoneVersion(protocol.TableRow{Key: []byte(protocol.LossAcceptanceKey)})
}

// GetRowOrTombstone returns the newer of the two, without its key. It returns a tombstone of version zero for neither.
func (v View) GetRowOrTombstone(key []byte) (protocol.TableRow, error) {
	row, rowErr := v.GetRow(key)
	tombstone, tombstoneErr := v.getTombstone(protocol.TableRow{Key: key})
	if tombstone.Version >= row.Version {
		row = tombstone
	}
	return row, errors.Join(rowErr, tombstoneErr)
}

// GetReceipt returns the outcome of a write that has committed.
func (v View) GetReceipt(id protocol.WriteID) (outcome protocol.WriteOutcome, exists bool, _ error) {
	return getRecord[protocol.WriteOutcome](v, makeReceiptKey(id))
}

// ContainsMark reports whether the history includes mark. Every history includes the zero value.
func (v View) ContainsMark(mark protocol.TableMark) (bool, error) {
	meta, err := v.GetMeta()
	lastIndex := meta.Mark.Index
	if err == nil && mark.Epoch != meta.Mark.Epoch {
		lastIndex, _, err = getRecord[uint64](v, makeNumericKey(prefixEpoch, mark.Epoch))
	}
	return mark.Index <= lastIndex, err
}

// CoversMark reports whether the group has the writes that were acknowledged up to a mark of either group: from its own
// history, the peer's pushes or a merge. The last two count only once the group is merged.
func (v View) CoversMark(mark protocol.TableMark) (isCovered bool, _ error) {
	meta, err := v.GetMeta()
	if err == nil {
		isCovered, err = v.ContainsMark(mark)
	}
	if err != nil || isCovered || !meta.IsMerged() {
		return isCovered, err
	}
	isCovered = mark.Epoch == meta.PeerMark.Epoch && mark.Index <= meta.PeerMark.Index
	end := protocol.GetPrefixEnd(makeNumericKey(prefixCoverage, mark.Epoch))
	_, err = readPage(v, makeCoverageKey(mark), end, 1, func([]byte, protocol.TableRow) { isCovered = true })
	return isCovered, err
}

// readPage calls visit for the records from start to end, until they exceed maxBytes. It returns the next key, or nil
// at the end.
func readPage[Record any](v View, start, end []byte, maxBytes int, visit func(key []byte, record Record)) (next []byte, err error) {
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if maxBytes <= 0 {
			return bytes.Clone(iterator.Key()), nil
		}
		var record Record
		if err := codec.DecodeRecord(iterator.Value(), &record); err != nil {
			return nil, err
		}
		maxBytes -= len(iterator.Key()) + len(iterator.Value())
		visit(iterator.Key(), record)
	}
	return nil, nil
}

// ReadOutbox returns the rows of about maxBytes of entries from start on, and the sequence number after them.
func (v View) ReadOutbox(start uint64, maxBytes int) (rows []protocol.TableRow, end uint64, err error) {
	meta, err := v.GetMeta()
	if err != nil {
		return nil, 0, err
	}
	start = max(start, meta.OutboxStart)
	end = start
	_, err = readPage(v, makeNumericKey(prefixOutbox, start), []byte{prefixOutbox + 1}, maxBytes, func(key []byte, entry []protocol.TableRow) {
		rows, end = append(rows, entry...), binary.BigEndian.Uint64(key[1:])+1
	})
	return rows, end, err
}

// ReadFullScanPage returns about maxBytes of all rows, tombstones and covered marks, in that order. Positions are as in protocol.TablePage.
func (v View) ReadFullScanPage(start []byte, maxBytes int) (rows []protocol.TableRow, end []byte, err error) {
	return v.readRows(start, prefixCoverage, maxBytes)
}

// ReadRowPage is ReadFullScanPage with only the rows.
func (v View) ReadRowPage(start []byte, maxBytes int) (rows []protocol.TableRow, end []byte, err error) {
	return v.readRows(start, prefixRow, maxBytes)
}

func (v View) readRows(start []byte, lastPrefix byte, maxBytes int) (rows []protocol.TableRow, end []byte, err error) {
	if len(start) == 0 {
		start = []byte{prefixRow}
	} else if start[0] < prefixRow || start[0] > lastPrefix {
		return nil, nil, fmt.Errorf("scan position starts with %q, expected %q to %q", start[0], prefixRow, lastPrefix)
	}
	end, err = readPage(v, start, []byte{lastPrefix + 1}, maxBytes, func(key []byte, row protocol.TableRow) {
		switch key[0] {
		case prefixCoverage:
			row.CoveredMark = protocol.TableMark{Epoch: binary.BigEndian.Uint64(key[1:]), Index: binary.BigEndian.Uint64(key[9:])}
		case prefixTombstone:
			row.IsDeleted, row.KeyDigest = true, bytes.Clone(key[1:])
		default:
			row.Key = bytes.Clone(key[1:])
		}
		rows = append(rows, row)
	})
	return rows, end, err
}

// FindDeletedRows returns deletions for the rows of one page that have a newer tombstone. A full scan leaves such rows,
// because its tombstones have no keys.
func (v View) FindDeletedRows(start []byte, maxBytes int) (deletions []protocol.TableRow, end []byte, _ error) {
	rows, end, err := v.ReadRowPage(start, maxBytes)
	if err != nil {
		return nil, nil, err
	}
	for _, row := range rows {
		if tombstone, err := v.getTombstone(row); err != nil {
			return nil, nil, err
		} else if tombstone.Key, tombstone.HashRange = row.Key, row.HashRange; tombstone.Version > row.Version {
			deletions = append(deletions, tombstone)
		}
	}
	return deletions, end, nil
}

// ScanRows ends early once it has read maxBytes.
func (v View) ScanRows(scan protocol.TableScan, maxBytes int) (rows []protocol.TableRow, hasMore bool, err error) {
	return v.ScanFilteredRows(scan, maxBytes, nil)
}

// RowFilter reports whether a scan omits a row.
type RowFilter func(protocol.TableRow) (bool, error)

// ScanFilteredRows is ScanRows without the rows that isOmitted, unless nil, selects. They form no common prefix either.
func (v View) ScanFilteredRows(scan protocol.TableScan, maxBytes int, isOmitted RowFilter) (rows []protocol.TableRow, hasMore bool, err error) {
	if scan.Tenant != nil {
		return v.scanTenantBuckets(scan, maxBytes)
	}
	prefix := makeKey(prefixRow, scan.Prefix)
	end, err := v.findScanEnd(scan)
	if err != nil {
		return nil, false, err
	}
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.SeekGE(makeKey(prefixRow, scan.Start)); iterator.Valid() && len(rows) < scan.Limit && maxBytes > 0; {
		row := protocol.TableRow{Key: bytes.Clone(iterator.Key()[1:])}
		if err := codec.DecodeRecord(iterator.Value(), &row); err != nil {
			return nil, false, err
		}
		if isOmitted != nil {
			if omitsRow, err := isOmitted(row); err != nil {
				return nil, false, err
			} else if omitsRow {
				iterator.Next()
				continue
			}
		}
		maxBytes -= len(row.Key)
		if commonPrefix := scan.FindCommonPrefix(row.Key[:max(len(row.Key)-int(scan.SuffixLength), 0)]); commonPrefix != nil {
			row = protocol.TableRow{Key: commonPrefix, IsCommonPrefix: true}
			iterator.SeekGE(protocol.GetPrefixEnd(makeKey(prefixRow, commonPrefix)))
		} else {
			if maxBytes -= len(iterator.Value()); scan.OmitObjectIDs {
				row.ObjectIDs = nil
			}
			iterator.Next()
		}
		rows = append(rows, row)
	}
	return rows, iterator.Valid(), nil
}
