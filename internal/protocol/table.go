package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls of the name table's clients. docs/design/names.md explains them.
var (
	// ReadTable is linearizable within the member's group, and across both groups while the link is up.
	ReadTable = NewDirectoryMethod[TableRead, TableReadResponse]("ReadTable", AllowNodes)
	// WriteTable is served in the hash range's home site, and returns once both sites have its outcome. It is idempotent.
	WriteTable = NewDirectoryMethod[TableWrite, TableWriteResponse]("WriteTable", AllowNodes|LeaderOnly|AtMostOnce)
	// WriteTableBatch is WriteTable for many transactions. It needs cluster version 6.
	WriteTableBatch = NewDirectoryMethod[TableBatch, TableWriteResponse]("WriteTableBatch", AllowNodes|LeaderOnly|AtMostOnce)
	// TakeGarbage returns rows of the garbage queue whose objects the caller is to delete. The Value of a row that
	// a restore has imported is its successor: the first ID that its key has now.
	TakeGarbage = NewDirectoryMethod[RangeKey, []TableRow]("TakeGarbage", AllowLocalNode|LeaderOnly)
	// FinishGarbage removes the first range's rows with these keys, once their objects are deleted.
	FinishGarbage = NewDirectoryMethod[[][]byte, Empty]("FinishGarbage", AllowLocalNode|LeaderOnly)
)

// CommitRepeatLinks is a call of the table's leader to its own directory, which does not wait for the other site.
var CommitRepeatLinks = NewDirectoryMethod[[]metadata.CopyLink, Empty]("CommitRepeatLinks", AllowLocalDirectory|LeaderOnly)

// HashRangeCount is the number of hash ranges, whose parity selects the home site.
const HashRangeCount = 4096

// TableHash identifies a set of rows that one write may change atomically.
type TableHash uint64

// HashTableKey returns the hash of the rows that belong to key.
func HashTableKey(key []byte) TableHash {
	digest := sha256.Sum256(key)
	return TableHash(binary.BigEndian.Uint64(digest[:]))
}

// GetRange returns the index of the hash range. It equals a hash below HashRangeCount.
func (h TableHash) GetRange() uint16 { return uint16(h % HashRangeCount) }

// GetHomeSite returns the site that orders the writes of the hash range.
func (h TableHash) GetHomeSite() cluster.Site { return cluster.Site(h % 2) }

// HashRanges is always AllHashRanges, which members of cluster version 5 require in requests and in their state.
type HashRanges struct {
	Start uint16 `cbor:"Start"`
	End   uint16 `cbor:"End"`
}

// AllHashRanges belong to each pair.
var AllHashRanges = HashRanges{End: HashRangeCount}

// TableRow is a row or its tombstone.
type TableRow struct {
	Key []byte `cbor:"1,keyasint,omitempty"`
	// The writing group sets Version, and a HashRange of its site. Of two rows with one key, the higher Version wins. Zero means absent.
	Version   uint64 `cbor:"2,keyasint,omitempty"`
	HashRange uint16 `cbor:"3,keyasint,omitempty"`
	IsDeleted bool   `cbor:"4,keyasint,omitempty"`
	// Tag is what conditions compare.
	Tag string `cbor:"5,keyasint,omitempty"`
	// ObjectIDs enter the garbage queue when a write leaves them without a row.
	ObjectIDs []string `cbor:"6,keyasint,omitempty"`
	Value     []byte   `cbor:"7,keyasint,omitempty"`
	// KeyDigest replaces Key in a stored tombstone.
	KeyDigest []byte `cbor:"8,keyasint,omitempty"`
	// IsCommonPrefix marks a result of a scan that stands for all rows whose keys start with Key.
	IsCommonPrefix bool `cbor:"9,keyasint,omitempty"`
	// CoveredMark is set alone, in an outbox entry or a full scan. Its receiver has all that either group had acknowledged there.
	CoveredMark TableMark `cbor:"10,keyasint,omitzero" since:"5"`
	// HasIDsFromBeforeLoss is set by the home group if ObjectIDs come from a row for which IsExposedToLoss held.
	HasIDsFromBeforeLoss bool `cbor:"11,keyasint,omitempty" since:"6"`
	// OwnerKey is set by the home group in the rows of a multipart upload. It is the key of their object.
	OwnerKey []byte `cbor:"14,keyasint,omitempty" since:"6"`
	// LoggedBounds is set only in the name log, if the row has no owner key. They are those of the range that has written it.
	LoggedBounds *RangeBounds `cbor:"20,keyasint,omitempty" since:"6"`
	// IsTrimmable is set by the home group in a tombstone that means nothing but the absence of its row.
	IsTrimmable bool `cbor:"21,keyasint,omitempty" since:"6"`
	// Outage is set only in the name log, if the peer had not confirmed the row.
	Outage *LoggedOutage `cbor:"15,keyasint,omitempty" since:"6"`
}

// LoggedOutage describes a group that has logged its outbox while the link was down.
type LoggedOutage struct {
	Bounds RangeBounds `cbor:"1,keyasint,omitzero"`
	// RowVersion was the group's highest. Its peer confirms a later write only after that outbox, unless the group has lost it.
	RowVersion uint64 `cbor:"2,keyasint"`
}

// GarbageKeyPrefix starts the keys of the rows that queue replaced object IDs.
const GarbageKeyPrefix = 'g'

// BucketRowPrefix starts the keys of buckets. Their values are BucketOwner records with further fields.
const BucketRowPrefix = 'b'

// BucketOwner is the part of a bucket's row by which the table indexes it.
type BucketOwner struct {
	Tenant string `cbor:"6,keyasint,omitempty"`
}

// TableRead reads Keys, and then Scan if it is set, from one snapshot.
type TableRead struct {
	// Key is the owner key that selects the range.
	Key    []byte     `cbor:"Key,omitempty"`
	Ranges HashRanges `cbor:"Ranges"`
	Keys   [][]byte   `cbor:"Keys,omitempty"`
	Scan   *TableScan `cbor:"Scan,omitempty"`
	// StopsAtFirstRow lets the member report the Keys after the first existing one as absent.
	StopsAtFirstRow bool `cbor:"StopsAtFirstRow,omitempty"`
	// RequiredVersion is the caller's TableWitness.SharedVersion of the range that starts at WitnessedKey. Only a range
	// that has that key checks it.
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
	WitnessedKey    []byte `cbor:"WitnessedKey,omitempty"`
	// Takedowns are needles of a NewEmptyObjectID, from cluster version 6 on. Any range can check them.
	Takedowns []cluster.NeedleKey `cbor:"Takedowns,omitempty"`
	// Lookups replace Keys and Scan, from cluster version 6 on. Key is that of one of them.
	Lookups []ObjectLookup `cbor:"Lookups,omitempty"`
}

// MaxObjectLookups bounds TableRead.Lookups, whose rows are read in turn.
const MaxObjectLookups = 32

// ObjectLookup reads the row of an object, or else the fence of its bucket.
type ObjectLookup struct {
	Key      []byte `cbor:"1,keyasint"`
	FenceKey []byte `cbor:"2,keyasint"`
}

// TableScan selects up to Limit rows whose keys have Prefix and are at least Start.
type TableScan struct {
	Prefix []byte `cbor:"Prefix"`
	Start  []byte `cbor:"Start"`
	Limit  int    `cbor:"Limit"`
	// Delimiter groups the keys that contain it after Prefix and before their last SuffixLength bytes.
	Delimiter     []byte `cbor:"Delimiter,omitempty"`
	SuffixLength  uint8  `cbor:"SuffixLength,omitempty"`
	OmitObjectIDs bool   `cbor:"OmitObjectIDs,omitempty"`
	// OmitTakenDown omits the rows that have an object which is taken down in the member's site, or was deleted before a loss of names.
	OmitTakenDown bool `cbor:"OmitTakenDown,omitempty"`
	// Tenant, unless nil, selects the rows of that tenant's buckets. Builds of cluster version 5 ignore it.
	Tenant *string `cbor:"Tenant,omitempty"`
	// Mapping, unless zero, ends the scan with the range. A range may still have rows of those that were split from it.
	Mapping KeyMapping `cbor:"Mapping,omitzero"`
}

// FindCommonPrefix returns key up to the end of the first Delimiter after Prefix, or nil.
func (s TableScan) FindCommonPrefix(key []byte) []byte {
	rest, hasPrefix := bytes.CutPrefix(key, s.Prefix)
	if index := bytes.Index(rest, s.Delimiter); hasPrefix && len(s.Delimiter) > 0 && index >= 0 {
		return key[:len(s.Prefix)+index+len(s.Delimiter)]
	}
	return nil
}

// GetPrefixEnd returns the least key above all that start with prefix, which must have a byte other than 0xff.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return append(prefix[:length-1:length-1], prefix[length-1]+1)
}

// GetNextStart returns the TableScan.Start that continues a scan after this result.
func (r TableRow) GetNextStart() []byte {
	if r.IsCommonPrefix {
		return GetPrefixEnd(r.Key)
	}
	return append(slices.Clip(r.Key), 0)
}

// TableReadResponse has one row for each key of the request, followed by the results of the scan.
type TableReadResponse struct {
	Rows []TableRow `cbor:"Rows"`
	// Rows and FenceTags have an element for each of TableRead.Lookups. Those at DeferredIndexes need a read of their own.
	FenceTags       []string `cbor:"FenceTags,omitempty"`
	DeferredIndexes []int    `cbor:"DeferredIndexes,omitempty"`
	// HasMore is set if the scan has further results. It then has returned at least one.
	HasMore bool `cbor:"HasMore,omitempty"`
	// DeletedID, unless empty, is among the several ObjectIDs of a key's row, and is deleted in the member's site.
	DeletedID string `cbor:"DeletedID,omitempty"`
	// Takedowns has those of the request that the member's site has recorded.
	Takedowns []cluster.NeedleKey `cbor:"Takedowns,omitempty"`
	// LeaderAddress is set by a follower from cluster version 6 on, when its leader reads without a round trip.
	LeaderAddress string `cbor:"LeaderAddress,omitempty"`
	// LossVersion is that of the range's last accepted loss. It is set from cluster version 6 on, if a key is a bucket's.
	LossVersion uint64 `cbor:"LossVersion,omitempty"`
	// Bounds are those of the range that has answered.
	Bounds RangeBounds `cbor:"Bounds,omitzero"`
}

// ConditionKind selects the test of a TableCondition.
type ConditionKind uint8

// The values are part of the wire format.
const (
	RowExists ConditionKind = iota
	RowIsAbsent
	TagEquals
	// TagIsBelow compares bytes. An absent row has the empty tag.
	TagIsBelow
	// HasObjectID holds if the row's ObjectIDs include Tag.
	HasObjectID
)

// TableCondition is a test of the row with Key.
type TableCondition struct {
	Kind ConditionKind `cbor:"Kind"`
	Key  []byte        `cbor:"Key"`
	Tag  string        `cbor:"Tag,omitempty"`
	// Version, unless zero, must also equal that of the row. Builds of cluster version 4 ignore it.
	Version uint64 `cbor:"Version,omitempty"`
}

// WriteID identifies a write and its repetitions. The group refuses one whose receipt it may have lost or trimmed.
type WriteID struct {
	Base  WriteBase `cbor:"Base"`
	Nonce [16]byte  `cbor:"Nonce"`
}

// WriteBase is a position of the home group from before the first attempt of a write.
type WriteBase struct {
	Incarnation uint64 `cbor:"Incarnation"`
	// Sequence is that of the next outbox entry.
	Sequence uint64 `cbor:"Sequence"`
}

// TableWrite is a transaction. Every write of a row must have the same Key and Hash.
type TableWrite struct {
	// Key is the owner key that selects the range.
	Key  []byte    `cbor:"Key,omitempty"`
	ID   WriteID   `cbor:"ID"`
	Hash TableHash `cbor:"Hash"`
	// IsExclusive orders the write against all others of its group, whose conditions may therefore read its rows.
	IsExclusive bool             `cbor:"IsExclusive,omitempty"`
	Conditions  []TableCondition `cbor:"Conditions,omitempty"`
	// DeletePrefix, unless empty, deletes the rows whose keys start with it. Rows must have other, distinct keys.
	DeletePrefix []byte     `cbor:"DeletePrefix,omitempty"`
	Rows         []TableRow `cbor:"Rows"`
	// GuardKey names the only row that could bind the replaced IDs, if a rollback loses this write and a disk later brings
	// it back: by a completion, or by an update that keeps them. The IDs that this row has are not collected.
	GuardKey []byte `cbor:"GuardKey,omitempty"`
	// GarbageTag, unless empty, queues a row of garbage with that Tag, which names further work for the collector.
	GarbageTag string `cbor:"GarbageTag,omitempty"`
	// RequiredVersion and WitnessedKey are as in TableRead.
	RequiredVersion uint64 `cbor:"RequiredVersion,omitempty"`
	WitnessedKey    []byte `cbor:"WitnessedKey,omitempty"`
	// UploadGroup is set if the write binds an object, or starts or ends a multipart upload.
	UploadGroup UploadGroup `cbor:"UploadGroup,omitzero"`
	// Change of a TableBatch.Write applies to its transactions.
	Change KeyChange `cbor:"Change,omitzero"`
	// Cancellation, unless nil, replaces the conditions and rows. It needs cluster version 6.
	Cancellation *Cancellation `cbor:"Cancellation,omitempty"`
	// Timers concern distinct rows of Key. They need cluster version 6.
	Timers []RowTimer `cbor:"Timers,omitempty"`
	// Append, unless nil, is a precondition. The group of its Site executes the write, and ID.Base is of that group.
	// It needs cluster version 6.
	Append *RemoteAppend `cbor:"Append,omitempty"`
	// IsAwaited adds the response to the write's push, for AwaitTableWrite.
	IsAwaited bool `cbor:"IsAwaited,omitempty"`
}

// TableBatch commits up to MaxTableBatch Transactions of one group and home site under the ID of Write, if its conditions
// hold. Each is evaluated against the state before the batch, so no two may change one row.
type TableBatch struct {
	// Write has no rows, unless there are no Transactions.
	Write        TableWrite   `cbor:"Write"`
	Transactions []TableWrite `cbor:"Transactions"`
}

// MaxTableBatch bounds TableBatch.Transactions.
const MaxTableBatch = 1000

// UploadGroup stands for the multipart uploads of one key. Any of them may be an attempt of the key's object.
type UploadGroup struct {
	// Prefix starts the keys of the open uploads. A tombstone under Prefix itself means that one has left unused parts.
	Prefix    []byte `cbor:"Prefix"`
	ObjectKey []byte `cbor:"ObjectKey"`
	// ID is unsigned, and satisfies IsUploadGroup.
	ID string `cbor:"ID"`
}

// WriteOutcome is the receipt of a write.
type WriteOutcome struct {
	// FailedCondition is the one-based index of the first false condition, or a negative value such as BindingIsCancelled.
	FailedCondition int  `cbor:"1,keyasint,omitempty"`
	IsTableFull     bool `cbor:"2,keyasint,omitempty"`
	// RepeatLinks link the write's objects to those of equal content that it has replaced, and the content groups to the
	// unbound objects under its DeletePrefix. They also link the key's object, its UploadGroup and those unbound objects.
	RepeatLinks []metadata.CopyLink `cbor:"3,keyasint,omitempty" since:"5"`
	// BatchResults has the FailedCondition of a nonempty prefix of TableBatch.Transactions. The rest was too large, and was not executed.
	BatchResults []int `cbor:"4,keyasint,omitempty" since:"6"`
}

// HasEffect reports whether the write was not refused.
func (o WriteOutcome) HasEffect() bool { return o.FailedCondition == 0 && !o.IsTableFull }

// TableWriteResponse answers a TableWrite.
type TableWriteResponse struct {
	// Base is for the caller's next write.
	Base WriteBase `cbor:"Base"`
	// Continuity is for a later Cancellation.
	Continuity Continuity `cbor:"Continuity,omitzero"`
	// DelegateBase is the Base of the other site's group, for a write whose Append is in that site.
	DelegateBase WriteBase `cbor:"DelegateBase,omitzero"`
	// IsDeclined is as IsBaseStale, for a write with an Append whose key another write holds.
	IsDeclined bool `cbor:"IsDeclined,omitempty"`
	// IsBaseStale means that this attempt was not executed, and that the outcome of any other is unknown.
	IsBaseStale bool         `cbor:"IsBaseStale,omitempty"`
	Outcome     WriteOutcome `cbor:"Outcome"`
	// Bounds are those of the range that has answered. ExceedsRange means that they lack the Key of one of
	// TableBatch.Transactions, and that no attempt was or will be executed.
	Bounds       RangeBounds `cbor:"Bounds,omitzero"`
	ExceedsRange bool        `cbor:"ExceedsRange,omitempty"`
	// SharedVersion and LatestWrite are as in TableWitness, and include this write.
	SharedVersion uint64         `cbor:"SharedVersion,omitempty"`
	LatestWrite   TableWriteMark `cbor:"LatestWrite,omitzero"`
}

// GetBounds returns r.Bounds.
func (r TableWriteResponse) GetBounds() RangeBounds { return r.Bounds }

// GetBounds returns r.Bounds.
func (r TableReadResponse) GetBounds() RangeBounds { return r.Bounds }
