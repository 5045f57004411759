package state

import (
	"bytes"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Command is one entry of the log. At most one of its pointers is set.
type Command struct {
	// Epoch must be the current one, except with BeginEpoch.
	Epoch          uint64          `cbor:"Epoch"`
	BeginEpoch     *BeginEpoch     `cbor:"BeginEpoch,omitempty"`
	AcceptPeer     *AcceptPeer     `cbor:"AcceptPeer,omitempty"`
	Write          *Write          `cbor:"Write,omitempty"`
	Import         *Import         `cbor:"Import,omitempty"`
	FinishMerge    *FinishMerge    `cbor:"FinishMerge,omitempty"`
	Verify         *Verify         `cbor:"Verify,omitempty"`
	Trim           *Trim           `cbor:"Trim,omitempty"`
	Prune          *Prune          `cbor:"Prune,omitempty" since:"6"`
	TrimTombstones *TrimTombstones `cbor:"TrimTombstones,omitempty" since:"6"`
	// RequiredVersion raises Meta.RequiredVersion.
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
	// IsFenced sets Meta.IsFenced.
	IsFenced bool `cbor:"IsFenced,omitempty"`
}

// BeginEpoch is a leader's first command.
type BeginEpoch struct {
	// Ranges and Bounds count only in the group's first epoch.
	Ranges protocol.HashRanges  `cbor:"Ranges"`
	Bounds protocol.RangeBounds `cbor:"Bounds,omitzero" since:"6"`
	// Split, unless nil, precedes the epoch.
	Split *Split `cbor:"Split,omitempty" since:"6"`
	// MinVersion grows with the wall time, so that an unacknowledged write on a disk of an abandoned history loses to
	// later ones. The order of acknowledged writes does not depend on it.
	MinVersion uint64 `cbor:"MinVersion"`
	// IsRolledBack stops all service until the peer's rows have been merged again.
	IsRolledBack bool `cbor:"IsRolledBack,omitempty"`
	// OpensVersionGap is set if the group may be on old disks.
	OpensVersionGap bool `cbor:"OpensVersionGap,omitempty" since:"6"`
}

// AcceptPeer replaces Meta.PeerMark by Mark, if it equals Checked.
type AcceptPeer struct {
	Checked protocol.TableMark `cbor:"Checked"`
	Mark    protocol.TableMark `cbor:"Mark"`
	Group   protocol.PeerGroup `cbor:"Group,omitzero" since:"6"`
	// Origin is only in commands of older builds.
	Origin cluster.Incarnation `cbor:"Origin,omitempty"`
}

// Write stores a receipt and rows whose home is this site or has delegated them, and appends an outbox entry.
type Write struct {
	ID            protocol.WriteID      `cbor:"ID"`
	Outcome       protocol.WriteOutcome `cbor:"Outcome"`
	Rows          []protocol.TableRow   `cbor:"Rows"`
	AddedRowCount int64                 `cbor:"AddedRowCount"`
	// PeerEpoch, unless zero, has delegated the write, and must still be that of Meta.PeerMark. The rows exceed PeerVersion.
	PeerEpoch   uint64 `cbor:"PeerEpoch,omitempty" since:"6"`
	PeerVersion uint64 `cbor:"PeerVersion,omitempty" since:"6"`
}

// Import stores rows that the peer had at Sender, and that are newer than this group's.
type Import struct {
	Sender        protocol.TableMark  `cbor:"Sender"`
	Rows          []protocol.TableRow `cbor:"Rows"`
	AddedRowCount int64               `cbor:"AddedRowCount"`
	// Page advances Meta.MergePosition.
	Page *protocol.TablePage `cbor:"Page,omitempty"`
}

// FinishMerge follows the last page of the peer's full scan, and the removal of the rows that it has deleted.
type FinishMerge struct {
	Incarnation uint64 `cbor:"Incarnation"`
}

// Verify sets Meta.VerifiedBranch.
type Verify struct {
	BranchTerm uint64 `cbor:"BranchTerm"`
	// ContinuityID is random, and new unless the group has lost no entry since the previous one was drawn.
	ContinuityID uint64 `cbor:"ContinuityID,omitempty" since:"6"`
}

// Trim removes the outbox entries below OutboxEnd, which the peer had at ConfirmedBy, and old receipts.
type Trim struct {
	OutboxEnd          uint64             `cbor:"OutboxEnd"`
	ConfirmedBy        protocol.TableMark `cbor:"ConfirmedBy"`
	MinReceiptSequence uint64             `cbor:"MinReceiptSequence"`
}

// scanEndPosition is the Meta.MergePosition after the last page.
var scanEndPosition = []byte{0xff}

// IsScanComplete reports whether mergePosition follows the last page of a full scan.
func IsScanComplete(mergePosition []byte) bool { return bytes.Equal(mergePosition, scanEndPosition) }

// applyCommand returns false, and has written nothing, if the command is outdated.
func (t *transaction) applyCommand(c Command) bool {
	t.meta.RequiredVersion = max(t.meta.RequiredVersion, c.RequiredVersion)
	switch {
	case c.BeginEpoch != nil:
		t.beginEpoch(c.Epoch, *c.BeginEpoch)
	case c.Epoch != t.meta.Mark.Epoch:
		return false
	case c.IsFenced:
		t.meta.IsFenced = true
	case c.AcceptPeer != nil:
		if t.meta.PeerMark != c.AcceptPeer.Checked {
			return false
		}
		if t.meta.HasCoverage() {
			t.coverMark(t.meta.PeerMark)
		}
		t.meta.PeerMark, t.meta.PeerOrigin, t.meta.PeerGroup = c.AcceptPeer.Mark, c.AcceptPeer.Origin, c.AcceptPeer.Group
	case c.Write != nil:
		if c.Write.PeerEpoch != 0 && c.Write.PeerEpoch != t.meta.PeerMark.Epoch {
			return false
		}
		t.applyWrite(*c.Write)
	case c.Import != nil:
		return t.applyImport(*c.Import)
	case c.FinishMerge != nil:
		if !IsScanComplete(t.meta.MergePosition) {
			return false
		}
		if t.meta.IsMergeIncomplete && !t.meta.HasKnownLoss && t.meta.RowVersion > 0 { // neither group was current, so later rows may have existed
			if t.meta.RequiredVersion = max(t.meta.RequiredVersion, t.meta.RowVersion+1); t.meta.ClusterVersion >= cluster.Version6 {
				t.meta.MergeRequiredVersion = t.meta.RowVersion + 1
			}
		}
		t.meta.Mark.Incarnation, t.meta.MergePosition, t.meta.IsMergeIncomplete, t.meta.HasKnownLoss = c.FinishMerge.Incarnation, nil, false, false
		t.meta.IsNew, t.meta.TrimmedVersion, t.meta.MergedTrimmedVersion = false, max(t.meta.TrimmedVersion, t.meta.MergedTrimmedVersion), 0
	case c.Verify != nil:
		t.meta.VerifiedBranch, t.meta.ContinuityID = &c.Verify.BranchTerm, c.Verify.ContinuityID
	case c.Trim != nil:
		return t.applyTrim(*c.Trim)
	case c.Prune != nil:
		t.applyPrune(*c.Prune)
	case c.TrimTombstones != nil:
		t.applyTombstoneTrim(*c.TrimTombstones)
	}
	return true
}

func (t *transaction) beginEpoch(epoch uint64, c BeginEpoch) {
	if c.Split != nil {
		t.applySplit(*c.Split)
	}
	if previous := t.meta.Mark; previous.Epoch == 0 {
		t.meta.Ranges, t.meta.Bounds, t.meta.IsNew = c.Ranges, c.Bounds, true
	} else {
		t.setRecord(makeNumericKey(prefixEpoch, previous.Epoch), previous.Index)
		if t.meta.HasCoverage() {
			t.appendOutboxEntry([]protocol.TableRow{{CoveredMark: previous}}) // follows the epoch's writes to the peer
			t.coverMark(previous)
		}
	}
	if c.IsRolledBack && t.meta.HasCoverage() && t.meta.IsMerged() {
		t.meta.HasKnownLoss = t.meta.RowVersion < t.meta.RequiredVersion
	}
	if t.meta.Version = max(t.meta.Version, c.MinVersion); c.OpensVersionGap && t.meta.IsMerged() {
		t.openVersionGap()
	}
	if t.meta.Mark.Epoch = epoch; c.IsRolledBack {
		t.meta.Mark.Incarnation, t.meta.MergePosition, t.meta.VerifiedBranch, t.meta.IsNew = 0, nil, nil, false
	}
}

func (t *transaction) applyWrite(c Write) {
	t.meta.Version = max(t.meta.Version, t.meta.RequiredVersion, c.PeerVersion) + 1
	for index := range c.Rows {
		c.Rows[index].Version = t.meta.Version
		t.storeRow(c.Rows[index])
	}
	t.meta.RowCount += c.AddedRowCount
	t.setRecord(makeReceiptKey(c.ID), c.Outcome)
	t.appendOutboxEntry(c.Rows)
}

func (t *transaction) appendOutboxEntry(rows []protocol.TableRow) {
	t.setRecord(makeNumericKey(prefixOutbox, t.meta.OutboxEnd), rows)
	t.meta.OutboxEnd++
}

func (t *transaction) coverMark(mark protocol.TableMark) {
	if mark.Epoch != 0 {
		t.storeRow(protocol.TableRow{CoveredMark: mark})
	}
}

// advancePeerMark refuses another epoch, which has not checked the mark that it would replace.
func (t *transaction) advancePeerMark(mark protocol.TableMark) bool {
	if mark.Epoch != t.meta.PeerMark.Epoch {
		return false
	}
	t.meta.PeerMark.Index = max(t.meta.PeerMark.Index, mark.Index)
	return true
}

func (t *transaction) applyImport(c Import) bool {
	if c.Page != nil {
		if t.meta.IsMerged() || !bytes.Equal(c.Page.Start, t.meta.MergePosition) {
			return false
		}
		t.meta.IsMergeIncomplete = t.meta.IsMergeIncomplete || c.Page.IsIncomplete
		if t.meta.MergePosition = c.Page.End; len(c.Page.End) == 0 {
			t.meta.MergePosition = scanEndPosition
		}
		if len(c.Page.Start) > 0 && c.Page.TrimmedVersion != t.meta.MergedTrimmedVersion { // earlier pages have left rows whose tombstones are gone
			t.meta.MergePosition = nil
		}
		t.meta.MergedTrimmedVersion = c.Page.TrimmedVersion
	}
	if !t.advancePeerMark(c.Sender) {
		return false
	}
	if c.Page != nil && len(c.Page.End) == 0 { // the group now has the peer's history
		if t.meta.VersionGaps = nil; c.Sender.Incarnation != 0 {
			t.meta.VersionGaps = c.Page.VersionGaps
		}
	}
	for _, row := range c.Rows {
		t.storeRow(row)
	}
	t.meta.RowCount += c.AddedRowCount
	return true
}

func (t *transaction) applyTrim(c Trim) bool {
	if !t.advancePeerMark(c.ConfirmedBy) {
		return false
	}
	t.deleteInterval(prefixOutbox, t.meta.OutboxStart, c.OutboxEnd)
	t.deleteInterval(prefixReceipt, t.meta.MinReceiptSequence, c.MinReceiptSequence)
	t.meta.OutboxStart = max(t.meta.OutboxStart, c.OutboxEnd)
	t.meta.MinReceiptSequence = max(t.meta.MinReceiptSequence, c.MinReceiptSequence)
	return true
}
