package protocol

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

// Calls that concern the ranges of the name table. All need cluster version 6. docs/design/ranges.md explains them.
var (
	// LocateTableRanges returns consecutive ranges of the member's site, from the one that has the key on. They may be
	// outdated. There are none while the directory's members hold the table as one range.
	LocateTableRanges = NewDirectoryMethod[[]byte, []RangeLocation]("LocateTableRanges", AllowAll|PrefersLeader)
	// ReportTableReplicas is the heartbeat of a process that can hold replicas. The first one makes the directory record ranges.
	ReportTableReplicas = NewDirectoryMethod[TableReport, TableOrders]("ReportTableReplicas", AllowLocalDirectory|LeaderOnly)
	// DescribeTableRange is served by the leader of the range that has the key.
	DescribeTableRange = NewDirectoryMethod[RangeKey, RangeDescription]("DescribeTableRange", AllowAll|LeaderOnly)
	// SplitTableRange makes the key the first of a range. The other site follows.
	SplitTableRange = NewDirectoryMethod[RangeKey, Empty]("SplitTableRange", AllowNodes|LeaderOnly)
	// CheckTableCoverage fails unless the group that has the key serves, and has the writes that the record lists.
	CheckTableCoverage = NewDirectoryMethod[RangeMarks, TableStatus]("CheckTableCoverage", AllowRemoteDirectory|LeaderOnly)
	// GiveUpTableRanges makes each range without a leader continue from its surviving replicas, or else from an empty group.
	GiveUpTableRanges = NewDirectoryMethod[Empty, Empty]("GiveUpTableRanges", AllowNodes|LeaderOnly)
	// FoundTableRanges gives a directory that is being restored an empty group for each of the ascending first keys.
	FoundTableRanges = NewDirectoryMethod[[][]byte, Empty]("FoundTableRanges", AllowRemoteDirectory|LeaderOnly)
	// ScanTableRange is ScanTable for the range that has the key.
	ScanTableRange = NewDirectoryMethod[RangeScan, TableBackupPage]("ScanTableRange", AllowLocalDirectory|LeaderOnly)
	// ReadTableGarbage returns rows of the garbage queue of the range that has TableRead.Key.
	ReadTableGarbage = NewDirectoryMethod[TableRead, TableReadResponse]("ReadTableGarbage", AllowLocalDirectory|LeaderOnly)
	// FinishRangeGarbage is FinishGarbage for any range.
	FinishRangeGarbage = NewDirectoryMethod[FinishedGarbage, Empty]("FinishRangeGarbage", AllowLocalNode|LeaderOnly)
)

// TableLease bounds how long a replica serves after it has sent a TableReport. TableLeaseWait outlasts it on a slower clock.
const (
	TableLease     = 10 * time.Second
	TableLeaseWait = TableLease * 11 / 10
	// TableSilenceTimeout is for how long a report counts as current.
	TableSilenceTimeout = 3500 * time.Millisecond
)

// ErrRangeNotHeld makes the caller try another process, and locate the range again.
var ErrRangeNotHeld = errcode.Errorf(errcode.Unavailable, "this process holds no range of the name table that has the key")

// RangeID is a hash of a range's first key. It is zero for the first range.
type RangeID uint64

// GetRangeID returns the ID of the range that starts at firstKey.
func GetRangeID(firstKey []byte) RangeID {
	if len(firstKey) == 0 {
		return 0
	}
	return RangeID(HashTableKey(firstKey))
}

// RangeKey is an owner key, which selects the range that has it. The empty key is in the first range.
type RangeKey struct {
	Key []byte `cbor:"Key,omitempty"`
}

// RangeScan continues at the TableBackupPage.End of the previous page, if any.
type RangeScan struct {
	Key      []byte `cbor:"Key,omitempty"`
	Position []byte `cbor:"Position,omitempty"`
}

// RangeBounds is the interval of the owner keys of a range. Both are keys of objects. An empty End is above all keys.
type RangeBounds struct {
	FirstKey []byte `cbor:"FirstKey,omitempty"`
	End      []byte `cbor:"End,omitempty"`
}

// IsFirst reports whether the range has the buckets.
func (b RangeBounds) IsFirst() bool { return len(b.FirstKey) == 0 }

// IsWhole reports whether the table has no other range.
func (b RangeBounds) IsWhole() bool { return b.IsFirst() && len(b.End) == 0 }

// ContainsKey reports whether the range has an owner key.
func (b RangeBounds) ContainsKey(key []byte) bool {
	return bytes.Compare(b.FirstKey, key) <= 0 && (len(b.End) == 0 || bytes.Compare(key, b.End) < 0)
}

// CanSplitAt reports whether key would divide the range into two.
func (b RangeBounds) CanSplitAt(key []byte) bool {
	return b.ContainsKey(key) && !bytes.Equal(key, b.FirstKey)
}

// Overlaps reports whether both have a key in common.
func (b RangeBounds) Overlaps(other RangeBounds) bool {
	return b.ContainsKey(other.FirstKey) || other.ContainsKey(b.FirstKey)
}

// Equals reports whether both have the same keys.
func (b RangeBounds) Equals(other RangeBounds) bool {
	return bytes.Equal(b.FirstKey, other.FirstKey) && bytes.Equal(b.End, other.End)
}

// OwnsRow reports whether row belongs to the range.
func (b RangeBounds) OwnsRow(row TableRow) bool {
	key, hasOwner := row.FindOwnerKey()
	return !hasOwner || b.ContainsKey(key)
}

// FindOwnerKey returns false for the rows that belong to every range, such as fences.
func (r TableRow) FindOwnerKey() (key []byte, hasOwner bool) {
	switch {
	case len(r.Key) == 0:
		return nil, false
	case r.Key[0] == ObjectRowPrefix, r.Key[0] == BucketRowPrefix:
		return r.Key, true
	case r.Key[0] == VersionRowPrefix && len(r.Key) > VersionNumberBytes+1:
		objectKey, _ := SplitVersionKey(r.Key)
		return objectKey, true
	case r.Key[0] == GarbageKeyPrefix && !r.IsDeleted: // Value is its GuardKey, or the changed key
		return r.Value, true
	}
	return r.OwnerKey, len(r.OwnerKey) > 0
}

// CheckSplitKey accepts the key of an object's row, or a prefix of one.
func CheckSplitKey(key []byte) error {
	if len(key) < 2 || key[0] != ObjectRowPrefix || bytes.Count(key, []byte{0}) > 1 {
		return errcode.Errorf(errcode.Invalid, "the split key is %q, expected that of an object", key)
	}
	return nil
}

// FormatRangeKey returns BUCKET/KEY, or "" for the empty key.
func FormatRangeKey(key []byte) string {
	return string(bytes.Replace(bytes.TrimPrefix(key, []byte{ObjectRowPrefix}), []byte{0}, []byte("/"), 1))
}

// KeyMapping derives the owner keys of rows: it replaces their RowPrefix by OwnerPrefix.
type KeyMapping struct {
	RowPrefix   []byte `cbor:"RowPrefix"`
	OwnerPrefix []byte `cbor:"OwnerPrefix"`
}

// GetOwnerKey takes a key that has m.RowPrefix.
func (m KeyMapping) GetOwnerKey(rowKey []byte) []byte {
	return append(bytes.Clone(m.OwnerPrefix), rowKey[len(m.RowPrefix):]...)
}

// GetRowEnd returns the least row key above those of a range that ends at end, or nil if it has all further ones.
func (m KeyMapping) GetRowEnd(end []byte) []byte {
	if suffix, hasPrefix := bytes.CutPrefix(end, m.OwnerPrefix); hasPrefix && len(end) > 0 {
		return append(bytes.Clone(m.RowPrefix), suffix...)
	}
	return nil
}

// RangeLocation has the addresses of a range's voters in one site.
type RangeLocation struct {
	Bounds    RangeBounds `cbor:"Bounds"`
	Addresses []string    `cbor:"Addresses"`
}

// RangeDescription is a leader's view of its range.
type RangeDescription struct {
	Bounds RangeBounds `cbor:"Bounds"`
	Status TableStatus `cbor:"Status"`
	// IsCounting is set while Status.RowCount is an estimate, after a split.
	IsCounting bool `cbor:"IsCounting,omitempty"`
}

// FinishedGarbage has the keys of rows from TakeGarbage, and the RangeKey of that call.
type FinishedGarbage struct {
	Key     []byte   `cbor:"Key"`
	RowKeys [][]byte `cbor:"RowKeys"`
}

// TableServer is a directory's record of a process of "haystore table".
type TableServer struct {
	Name       string `cbor:"Name"`
	Address    string `cbor:"Address"`
	Machine    string `cbor:"Machine"`
	Rack       string `cbor:"Rack,omitempty"`
	IsDraining bool   `cbor:"IsDraining,omitempty"`
}

// TableServerPrefix precedes a table server's name in a group, since a directory member may have the same name.
const TableServerPrefix = "table:"

// IsTableServerName tells the members of a group that are table servers from those that are directory members.
func IsTableServerName(name string) bool { return strings.HasPrefix(name, TableServerPrefix) }

// GroupHistory identifies one history of a range's Raft group in one site.
type GroupHistory struct {
	// Generation rises when the directory founds a new group for the range.
	Generation uint64 `cbor:"Generation,omitempty"`
	// GroupID and BranchTerm are those of consensus.Status. GroupID is zero before the first election.
	GroupID    uint64 `cbor:"GroupID,omitempty"`
	BranchTerm uint64 `cbor:"BranchTerm,omitempty"`
}

// RangeMember is one replica of a range.
type RangeMember struct {
	Name    string `cbor:"Name"`
	Address string `cbor:"Address"`
	IsVoter bool   `cbor:"IsVoter,omitempty"`
}

// HasRangeMember reports whether one of members has name.
func HasRangeMember(members []RangeMember, name string) bool {
	return slices.ContainsFunc(members, func(member RangeMember) bool { return member.Name == name })
}

// RangeRecord is a directory's record of its site's group of one range. The range ends where the next one starts.
type RangeRecord struct {
	FirstKey []byte       `cbor:"FirstKey"`
	History  GroupHistory `cbor:"History"`
	// Members are the founders while History has a Generation and no GroupID.
	Members           []RangeMember `cbor:"Members"`
	MembershipVersion uint64        `cbor:"MembershipVersion,omitempty"`
	// Directory is the incarnation that has recorded a leader's report. The record of an earlier one may be rolled back.
	Directory cluster.Incarnation `cbor:"Directory,omitempty"`
}

// IsFounding reports whether Members have to bootstrap the group.
func (r RangeRecord) IsFounding() bool { return r.History.Generation > 0 && r.History.GroupID == 0 }

// RangeMarks is a directory's record of what its site's group of one range has had.
type RangeMarks struct {
	FirstKey []byte       `cbor:"FirstKey"`
	Witness  TableWitness `cbor:"Witness"`
	// Directory is as in RangeRecord.
	Directory cluster.Incarnation `cbor:"Directory,omitempty"`
}

// RangeWitnesses carries the marks of the ranges after the first between a node and its directory. They have only
// SharedVersion and LatestWrite.
type RangeWitnesses struct {
	// Session is random, and new under each leader. A node presents each of its marks once in a session.
	Session uint64 `cbor:"Session,omitempty"`
	// Cursor counts the changes of marks in Session. A response has those since the request's.
	Cursor uint64       `cbor:"Cursor,omitempty"`
	Marks  []RangeMarks `cbor:"Marks,omitempty"`
}

// MaxPresentedRanges bounds RangeWitnesses.Marks in a request.
const MaxPresentedRanges = 1024

// TableReport describes one process and its replicas.
type TableReport struct {
	// Server has the name under which the process is a member of groups.
	Server         TableServer   `cbor:"Server"`
	Build          cluster.Build `cbor:"Build"`
	AvailableBytes int64         `cbor:"AvailableBytes"`
	// Origin is the TableOrders.Origin to which Replicas belong.
	Origin   cluster.Incarnation `cbor:"Origin"`
	Replicas []ReplicaReport     `cbor:"Replicas"`
}

// ReplicaReport describes a replica on the process's disk, which need not run.
type ReplicaReport struct {
	ID      RangeID      `cbor:"ID"`
	History GroupHistory `cbor:"History"`
	// IsEmpty is set while it runs without any state of its group.
	IsEmpty bool `cbor:"IsEmpty,omitempty"`
	// Failure says why it has stopped.
	Failure string        `cbor:"Failure,omitempty"`
	Leader  *LeaderReport `cbor:"Leader,omitempty"`
}

// LeaderReport describes a group.
type LeaderReport struct {
	// Bounds are zero before the group's first command.
	Bounds            RangeBounds `cbor:"Bounds"`
	Term              uint64      `cbor:"Term"`
	MembershipVersion uint64      `cbor:"MembershipVersion"`
	Status            TableStatus `cbor:"Status"`
	// Witness has a Mark if the history is verified.
	Witness TableWitness `cbor:"Witness"`
	// CheckedWrites has, for each epoch, the latest of the presented writes that the group covers.
	CheckedWrites []TableWriteMark `cbor:"CheckedWrites,omitempty"`
	// IsVerified is set if the group could serve without a check of its marks.
	IsVerified bool `cbor:"IsVerified,omitempty"`
	// IsGarbageDue is set if a gateway is to collect.
	IsGarbageDue bool `cbor:"IsGarbageDue,omitempty"`
}

// TableOrders answers a TableReport.
type TableOrders struct {
	// Origin is the directory's incarnation at its bootstrap. The replicas of an earlier directory stay closed.
	Origin          cluster.Incarnation     `cbor:"Origin"`
	Incarnation     cluster.Incarnation     `cbor:"Incarnation"`
	PeerIncarnation cluster.Incarnation     `cbor:"PeerIncarnation"`
	PeerGeneration  *cluster.SiteGeneration `cbor:"PeerGeneration,omitempty"`
	ClusterVersion  cluster.Version         `cbor:"ClusterVersion"`
	// FenceProblem, unless empty, says why a replaced site may still serve names.
	FenceProblem string `cbor:"FenceProblem,omitempty"`
	// IsFirstIncarnation is set if neither directory has had a predecessor.
	IsFirstIncarnation bool `cbor:"IsFirstIncarnation,omitempty"`
	// IsVerified is set if the directory's history is confirmed, and AreDisksConfirmed if an operator vouches for all disks.
	IsVerified        bool `cbor:"IsVerified,omitempty"`
	AreDisksConfirmed bool `cbor:"AreDisksConfirmed,omitempty"`
	IsLinkUp          bool `cbor:"IsLinkUp,omitempty"`
	// LeaderAge is for how long the nodes have presented their marks to this leader.
	LeaderAge time.Duration `cbor:"LeaderAge"`
	// Gateways is a sample for the name log, with the healthy ones first.
	Gateways []cluster.Endpoint `cbor:"Gateways,omitempty"`
	// Ranges has those that the process has reported, or is a member of.
	Ranges []RangeOrder `cbor:"Ranges"`
}

// RangeOrder concerns the process's replica of one range.
type RangeOrder struct {
	Record RangeRecord `cbor:"Record"`
	// End is the first key of the next recorded range.
	End []byte `cbor:"End,omitempty"`
	// Lease is for how long, from the report, a replica with Record.History may serve.
	Lease time.Duration `cbor:"Lease"`
	// IsServing is set if the recorded group's leader has reported within TableSilenceTimeout that it has all acknowledged writes.
	IsServing bool `cbor:"IsServing,omitempty"`
	// IsReleased is set if that group has no use for this process.
	IsReleased bool `cbor:"IsReleased,omitempty"`
	// ForcesRecovery makes the running replicas restart the group without the others.
	ForcesRecovery bool `cbor:"ForcesRecovery,omitempty"`
	// The other fields are for that leader. Target has the members that its group should have.
	Target    []RangeMember  `cbor:"Target,omitempty"`
	Successor string         `cbor:"Successor,omitempty"`
	Witnesses []TableWitness `cbor:"Witnesses,omitempty"`
}

// TableServerStatus describes a table server to an operator.
type TableServerStatus struct {
	Server       TableServer   `cbor:"Server"`
	Silence      time.Duration `cbor:"Silence"`
	IsLive       bool          `cbor:"IsLive"`
	ReplicaCount int           `cbor:"ReplicaCount"`
	LeaderCount  int           `cbor:"LeaderCount"`
}
