package protocol

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls between the members of the name table.
var (
	// OpenTableSession makes the peer group accept the pushes of the sender's epoch, and no others.
	OpenTableSession = NewDirectoryMethod[TableSessionRequest, TableSessionResponse]("OpenTableSession", AllowRemoteDirectory|LeaderOnly)
	// PushTableRows returns once the peer group has committed the rows.
	PushTableRows = NewDirectoryMethod[TablePush, TablePushResponse]("PushTableRows", AllowRemoteDirectory|LeaderOnly)
	// LookupTableRows returns the peer group's row or tombstone for each key, and errcode.NamesLost unless that group
	// has every acknowledged write.
	LookupTableRows = NewDirectoryMethod[TableLookup, TableLookupResponse]("LookupTableRows", AllowRemoteDirectory|LeaderOnly)
	// ScanTable returns the rows from a position on, for a backup. The first position is empty. It refuses a table of several ranges.
	ScanTable = NewDirectoryMethod[[]byte, TableBackupPage]("ScanTable", AllowLocalDirectory|LeaderOnly)
	// AwaitTableConfirmation returns once the peer has the writes that a member's read may have seen, or the link is down
	// without an election in the peer.
	AwaitTableConfirmation = NewDirectoryMethod[RecentRead, Empty]("AwaitTableConfirmation", AllowLocalDirectory|LeaderOnly)
	// AttestTable presents a member's mark to its leader. It returns true if the member has to discard its state.
	AttestTable = NewDirectoryMethod[TableAttestation, bool]("AttestTable", AllowLocalDirectory|LeaderOnly)
)

// PingTableMember succeeds if the process runs a member of the range.
var PingTableMember = NewDirectoryMethod[RangeKey, Empty]("PingTableMember", AllowRemoteDirectory)

// RecentRead has seen the outbox entries below OutboxEnd, but only their rows whose keys start with one of Prefixes.
type RecentRead struct {
	FirstKey  []byte   `cbor:"FirstKey,omitempty"`
	Prefixes  [][]byte `cbor:"Prefixes"`
	OutboxEnd uint64   `cbor:"OutboxEnd"`
}

// TableMark names a position in one history of a group.
type TableMark struct {
	// Incarnation is random, and new after each merge of the peer group. It is zero until that has ended.
	Incarnation uint64 `cbor:"Incarnation"`
	// Epoch is random, and new under each leader.
	Epoch uint64 `cbor:"Epoch"`
	// Index is the Raft index of a command of Epoch.
	Index uint64 `cbor:"Index"`
}

// TableWitness is what a process has seen of its site's group.
type TableWitness struct {
	Mark      TableMark `cbor:"Mark"`
	IsWitness bool      `cbor:"IsWitness,omitempty"`
	// StaleCount is the number of heartbeats that were answered without a new Mark.
	StaleCount int `cbor:"StaleCount,omitempty"`
	// SharedVersion is a row version that both groups have reached. Unlike Mark, it stays valid after a merge or a rebuild.
	SharedVersion uint64 `cbor:"SharedVersion,omitempty"`
	// LatestWrite reveals its loss also after later writes have exceeded SharedVersion.
	LatestWrite TableWriteMark `cbor:"LatestWrite,omitzero"`
}

// maxStaleHeartbeats is for how many heartbeats without a new mark a node stays a witness. They outlast a forced recovery.
const maxStaleHeartbeats = 60

// CountStaleHeartbeat returns the answer to a heartbeat that gets no new Mark.
func (w TableWitness) CountStaleHeartbeat() TableWitness {
	if w.IsWitness {
		w.StaleCount++
		w.IsWitness = w.StaleCount <= maxStaleHeartbeats
	}
	return w
}

// TableWriteMark identifies an acknowledged write of rows by its home group's position and its version.
type TableWriteMark struct {
	Mark    TableMark `cbor:"Mark"`
	Version uint64    `cbor:"Version"`
}

// TableAttestation is the TableWitness of the member called Name.
type TableAttestation struct {
	FirstKey []byte       `cbor:"FirstKey,omitempty"`
	Name     string       `cbor:"Name"`
	Witness  TableWitness `cbor:"Witness"`
}

// TableSessionRequest replaces the receiver's mark of the sender's group by Sender, if it equals Checked.
type TableSessionRequest struct {
	Sender TableMark `cbor:"Sender"`
	// Checked is in the sender's history, or else the sender has begun to merge the receiver's rows.
	Checked TableMark `cbor:"Checked"`
	// Directory is that of the sender's site. The group of a replaced directory is refused.
	Directory cluster.Incarnation `cbor:"Directory"`
	Ranges    HashRanges          `cbor:"Ranges"`
	// Bounds must be the receiver's, which splits at either if it is wider.
	Bounds RangeBounds `cbor:"Bounds,omitzero"`
	// Group is the sender's, and Address that of its leader.
	Group   PeerGroup `cbor:"Group,omitzero"`
	Address string    `cbor:"Address,omitempty"`
}

// PeerGroup identifies a group to its peer.
type PeerGroup struct {
	ID                uint64 `cbor:"ID"`
	MembershipVersion uint64 `cbor:"MembershipVersion"`
	// IsLeased is set if its replicas serve under a TableLease.
	IsLeased bool `cbor:"IsLeased,omitempty"`
}

// TableSessionResponse describes the receiver after the request.
type TableSessionResponse struct {
	Receiver TableMark `cbor:"Receiver"`
	// SenderMark has the sender's epoch if the session is open.
	SenderMark TableMark `cbor:"SenderMark"`
	// MergePosition is where the full scan continues, if Receiver has no incarnation.
	MergePosition []byte `cbor:"MergePosition"`
}

// TablePush carries outbox entries, a page of a full scan, or nothing.
type TablePush struct {
	FirstKey      []byte     `cbor:"FirstKey,omitempty"`
	Sender        TableMark  `cbor:"Sender"`
	ReceiverEpoch uint64     `cbor:"ReceiverEpoch"`
	Rows          []TableRow `cbor:"Rows,omitempty"`
	// HasEntries makes the receiver commit Sender even without rows, so that its mark covers the receipts.
	HasEntries bool `cbor:"HasEntries,omitempty"`
	// IsCaughtUp is set once the receiver's epoch has confirmed every entry that an earlier one may have.
	IsCaughtUp bool       `cbor:"IsCaughtUp,omitempty"`
	Page       *TablePage `cbor:"Page,omitempty"`
	// IsRepair makes the receiver import rows that it lacks although they are below its trimmed version.
	IsRepair bool `cbor:"IsRepair,omitempty"`
	// ConfirmedVersion is below that of every row which the sender has yet to push, now or later.
	ConfirmedVersion uint64 `cbor:"ConfirmedVersion,omitempty"`
	// NeedsLog makes the receiver call LogNameRows after its commit.
	NeedsLog bool `cbor:"NeedsLog,omitempty"`
	// RowVersion is the highest version of the sender's rows, and RequiredVersion the least with which a group may serve.
	RowVersion      uint64 `cbor:"RowVersion,omitempty"`
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
	// Position is zero with a Page, and in the pushes of a build of cluster version 5.
	Position PushPosition `cbor:"Position,omitzero"`
	// Responses count only with NameLogSynced if ResponsesNeedLog is set.
	Responses        []PushedResponse `cbor:"Responses,omitempty"`
	ResponsesNeedLog bool             `cbor:"ResponsesNeedLog,omitempty"`
}

// TablePage is an interval of a full scan. Start is empty in the first page, and End in the last.
type TablePage struct {
	Start []byte `cbor:"Start"`
	End   []byte `cbor:"End"`
	// IsIncomplete is set if the sender is new or rolled back too, unless a required version already measures the loss.
	IsIncomplete bool `cbor:"IsIncomplete,omitempty"`
	// TrimmedVersion is the sender's. The rows up to it that the page lacks are deleted.
	TrimmedVersion uint64 `cbor:"TrimmedVersion,omitempty" since:"6"`
	// VersionGaps are the sender's. They are exempt from TrimmedVersion while it merges too.
	VersionGaps VersionGaps `cbor:"VersionGaps,omitempty" since:"6"`
}

// VersionGap has the row versions from Start up to, and excluding, End. A group has had no row with any of them.
type VersionGap struct {
	Start uint64 `cbor:"Start"`
	End   uint64 `cbor:"End"`
}

// VersionGaps are disjoint and ascending.
type VersionGaps []VersionGap

// FindVersion returns the index of the gap that has version, or -1.
func (g VersionGaps) FindVersion(version uint64) int {
	return slices.IndexFunc(g, func(gap VersionGap) bool { return gap.Start <= version && version < gap.End })
}

// TablePushResponse confirms a TablePush.
type TablePushResponse struct {
	Receiver  TableMark     `cbor:"Receiver"`
	IsFull    bool          `cbor:"IsFull,omitempty"`
	LogResult NameLogResult `cbor:"LogResult,omitempty"`
	// IsReserveFull is set once deletion markers are refused too.
	IsReserveFull bool `cbor:"IsReserveFull,omitempty"`
}

// NameLogResult is one site's outcome of LogNameRows. That of both sites is the higher one.
type NameLogResult uint8

// The values are part of the wire format.
const (
	// NameLogSkipped means that there are no rows, or that no gateway has registered in the site.
	NameLogSkipped NameLogResult = iota
	NameLogFailed
	NameLogSynced
)

// TableLookup names rows of the sender's outbox.
type TableLookup struct {
	Bounds RangeBounds `cbor:"Bounds,omitzero"`
	Keys   [][]byte    `cbor:"Keys"`
	// SenderEpoch, unless zero, must be the one that the receiver has accepted.
	SenderEpoch uint64 `cbor:"SenderEpoch,omitempty"`
	// RequiredVersion is as in TablePush.
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
}

// TableLookupResponse has rows, without keys, for a nonempty prefix of Keys. An absent row is a tombstone of version zero.
type TableLookupResponse struct {
	Receiver TableMark  `cbor:"Receiver"`
	Rows     []TableRow `cbor:"Rows"`
}

// TableBackupPage has tombstones from cluster version 5 on. End is empty in the last page.
type TableBackupPage struct {
	Rows []TableRow `cbor:"Rows"`
	End  []byte     `cbor:"End"`
	// Bounds are those of the range that has answered. A split narrows them during a scan.
	Bounds RangeBounds `cbor:"Bounds,omitzero"`
	// IsIncomplete is set until the group has merged its peer, and while it returns ErrNamesLost.
	IsIncomplete bool `cbor:"IsIncomplete,omitempty"`
	// UnconfirmedRows has the KeyDigest, Version and HashRange of the latest rows that the peer has not confirmed. It is valid
	// if ListsUnconfirmedRows is set, which it is in the last page from cluster.Version5 on.
	UnconfirmedRows      []TableRow `cbor:"UnconfirmedRows,omitempty"`
	ListsUnconfirmedRows bool       `cbor:"ListsUnconfirmedRows,omitempty"`
}

// TableStatus is one member's view of its group.
type TableStatus struct {
	Leader  string            `cbor:"Leader"`
	Members []DirectoryMember `cbor:"Members"`
	// Problem says why the member serves no read. It is empty otherwise.
	Problem string `cbor:"Problem"`
	// HasLostNames is set while Problem is ErrNamesLost.
	HasLostNames bool `cbor:"HasLostNames,omitempty"`
	// WriteProblem says why the group refuses some writes.
	WriteProblem string `cbor:"WriteProblem"`
	RowCount     int64  `cbor:"RowCount"`
	StoredBytes  int64  `cbor:"StoredBytes"`
	// MaxBytes is the StoredBytes from which new rows are refused, by the settings and the disk's free space.
	MaxBytes int64 `cbor:"MaxBytes"`
	// The other fields are set in the summary of a directory that records ranges. RowCount is then their sum, the sizes
	// are those of the fullest range, and Leader and Members those of the first.
	RangeCount int `cbor:"RangeCount,omitempty"`
	// DegradedCount ranges have a replica that is not a live voter, and MovingCount are changing their members.
	DegradedCount int                 `cbor:"DegradedCount,omitempty"`
	MovingCount   int                 `cbor:"MovingCount,omitempty"`
	Servers       []TableServerStatus `cbor:"Servers,omitempty"`
}

// AddRange adds the status of one range to a summary.
func (s *TableStatus) AddRange(added TableStatus) {
	getFullness := func(status TableStatus) float64 {
		return float64(status.StoredBytes) / float64(max(status.MaxBytes, 1))
	}
	if s.RangeCount == 0 || getFullness(added) > getFullness(*s) {
		s.StoredBytes, s.MaxBytes = added.StoredBytes, added.MaxBytes
	}
	if s.Problem == "" || added.HasLostNames && !s.HasLostNames {
		s.Problem, s.HasLostNames = added.Problem, added.HasLostNames
	}
	s.WriteProblem, s.RowCount, s.RangeCount = cmp.Or(s.WriteProblem, added.WriteProblem), s.RowCount+added.RowCount, s.RangeCount+1
}

// TableGroup is the directory's record of the group that its members' processes run.
type TableGroup struct {
	// Founders lists the first members, until ID is set.
	Founders []BootstrapMember `cbor:"Founders,omitempty"`
	// ID is the Raft group's.
	ID uint64 `cbor:"ID,omitempty"`
}

// BootstrapMember is a member with which a group is bootstrapped.
type BootstrapMember struct {
	Name    string `cbor:"Name"`
	Address string `cbor:"Address"`
}

// Founder is a voter of the group from which a split creates another.
type Founder struct {
	ID      uint64 `cbor:"ID"`
	Name    string `cbor:"Name"`
	Address string `cbor:"Address"`
}
