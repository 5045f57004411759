package protocol

import (
	"github.com/mipic/haystore/internal/cluster"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls about deleted objects.
var (
	// TakeDownNeedles is DeleteNeedles that commits in this site even while the other does not answer.
	TakeDownNeedles = NewDirectoryMethod[DeleteNeedlesRequest, TakeDownResponse]("TakeDownNeedles", AllowLocalNode|LeaderOnly)
	// LocateDeleted says which of the needles are deleted, and which stores may still have their bytes.
	LocateDeleted = NewDirectoryMethod[VolumeNeedles, LocateDeletedResponse]("LocateDeleted", AllowNodes|LeaderOnly)
	// ListWriterVolumes returns every volume of the processes that wrote the given ones, which are this site's.
	ListWriterVolumes = NewDirectoryMethod[VolumeIDList, WriterVolumes]("ListWriterVolumes", AllowNodes|LeaderOnly)
	// ListConcurrentVolumes returns the volumes that may have earlier attempts of a volume's needles: the linked ones, or
	// all of its writer's if this site allocated it and may lack links.
	ListConcurrentVolumes = NewDirectoryMethod[cluster.VolumeID, ConcurrentVolumes]("ListConcurrentVolumes", AllowNodes|LeaderOnly)
	// ListOrphanVolumes asks a gateway for the volumes of the needles without an ID whose tombstones it has yet to commit,
	// and of the objects whose copy links it has yet to commit.
	ListOrphanVolumes = NewNodeMethod[Empty, VolumeIDList]("ListOrphanVolumes", AllowLocalDirectory)
	// FindStoredNeedles says for which of the needles any file of the store may have bytes.
	FindStoredNeedles = NewNodeMethod[FindStoredNeedlesRequest, StoredNeedles]("FindStoredNeedles", AllowNodes|AllowLocalDirectory)
	// ReadDeletedNeedle is ReadNeedle without the lease and the tombstone.
	ReadDeletedNeedle = NewNodeMethod[ReadRequest, ReadResponse]("ReadDeletedNeedle", AllowNodes|BulkData)
	// DecodeDeletedNeedle is DecodeNeedle without the lease and the tombstone.
	DecodeDeletedNeedle = NewNodeMethod[DecodeRequest, ReadResponse]("DecodeDeletedNeedle", AllowNodes|BulkData)
	// FindEarlierDeletes returns those of the needles whose first tombstone precedes a time.
	FindEarlierDeletes = NewDirectoryMethod[EarlierDeletesRequest, NeedleList]("FindEarlierDeletes", AllowNodes|LeaderOnly)
	// ConfirmDestruction records that the disks which have left a node hold no data any more.
	ConfirmDestruction = NewDirectoryMethod[NameRequest, Empty]("ConfirmDestruction", AllowNodes|LeaderOnly)
	// ListDeletes returns a page of a gateway's delete log.
	ListDeletes = NewNodeMethod[ListDeletesRequest, ListDeletesResponse]("ListDeletes", AllowNodes)
)

// MaxCopyLinkBatch bounds DeleteNeedlesRequest.CopyLinks.
const MaxCopyLinkBatch = 10_000

// NeedleList names needles.
type NeedleList struct {
	Needles []cluster.NeedleKey `cbor:"Needles"`
}

// EarlierDeletesRequest is the request of FindEarlierDeletes.
type EarlierDeletesRequest struct {
	Needles    []cluster.NeedleKey `cbor:"Needles"`
	BeforeUnix int64               `cbor:"BeforeUnix"`
}

// TakeDownResponse means that this site has committed the tombstones.
type TakeDownResponse struct {
	IsInBothSites bool `cbor:"IsInBothSites"`
}

// VolumeNeedles names needles of one volume.
type VolumeNeedles struct {
	Volume  cluster.VolumeID   `cbor:"Volume"`
	Needles metadata.NeedleSet `cbor:"Needles"`
	// FollowsLinks asks LocateDeleted for IndirectLinks.
	FollowsLinks bool `cbor:"FollowsLinks,omitempty"`
}

// VolumeIDList names volumes.
type VolumeIDList struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
}

// ConcurrentVolumes lists the volumes that may have duplicates of another's needles.
type ConcurrentVolumes struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
	// PendingNode names their writer, unless it has confirmed that each duplicate in them has a tombstone.
	PendingNode string `cbor:"PendingNode"`
}

// WriterVolumes lists all volumes of some writer processes.
type WriterVolumes struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
	// MayHaveUnnamedParts is set unless a live manifest names each of their live parts.
	MayHaveUnnamedParts bool `cbor:"MayHaveUnnamedParts"`
	// ScanProblem, unless empty, says why the search for such parts failed.
	ScanProblem string `cbor:"ScanProblem,omitempty"`
}

// LocateDeletedResponse is one site's record of a volume.
type LocateDeletedResponse struct {
	Deleted metadata.NeedleSet `cbor:"Deleted"`
	// Shards includes the retired ones.
	Shards []JobSource `cbor:"Shards"`
	// HasOtherFiles is set if a job is writing shards, no node has the disk of one, or a disk has yet to report its shards.
	HasOtherFiles bool `cbor:"HasOtherFiles"`
	// Blocker describes those files, and the step that resolves them.
	Blocker string `cbor:"Obstacle,omitempty"`
	// Garbage has all needles of the volume that are deleted, expired or beyond its exact length.
	Garbage metadata.NeedleSet `cbor:"Garbage,omitzero"`
	// Purgeable has the garbage that is not trash in this site.
	Purgeable metadata.NeedleSet `cbor:"Purgeable,omitzero"`
	// NamesAttempts is set if each needle of the volume names its earlier attempts, as from cluster version 4 on.
	NamesAttempts bool `cbor:"NamesAttempts,omitempty"`
	// CopyLinks has those of the requested needles.
	CopyLinks []metadata.CopyLink `cbor:"CopyLinks,omitempty"`
	// IndirectLinks has all links of some of the deleted objects to which CopyLinks lead through other deleted objects.
	IndirectLinks []metadata.CopyLink `cbor:"IndirectLinks,omitempty"`
	// UnreplayedLog, unless empty, says why CopyLinks and the takedown marks may be incomplete.
	UnreplayedLog string `cbor:"UnreplayedLog,omitempty"`
	// SettledCount is that of the volume's metadata.VolumeSyncRecord.
	SettledCount cluster.Sequence `cbor:"SettledCount,omitempty"`
}

// ContentKey identifies the duplicates that the hedges and retries of one append have left in other volumes.
type ContentKey struct {
	RecordLength int64  `cbor:"RecordLength"`
	Checksum     uint32 `cbor:"Checksum"`
}

// FindStoredNeedlesRequest names needles of one volume, and contents to look for among its deleted needles.
type FindStoredNeedlesRequest struct {
	Volume   cluster.VolumeID   `cbor:"Volume"`
	Needles  metadata.NeedleSet `cbor:"Needles"`
	Contents []ContentKey       `cbor:"Contents"`
	// Garbage has needles that count as deleted although the store may have no tombstone for them.
	Garbage metadata.NeedleSet `cbor:"Garbage,omitzero"`
	// PartGroups, unless empty, limits the response's DeletedParts to the parts of these or of no metadata.UploadOrigin.PartGroup.
	PartGroups []uint32 `cbor:"PartGroups,omitempty"`
	// Mismatches has needles that the caller has already compared with Contents. Parity cannot read their headers.
	Mismatches metadata.NeedleSet `cbor:"Mismatches,omitzero"`
}

// StoredNeedles describes a store's shards of one volume.
type StoredNeedles struct {
	Shards  []cluster.ShardID  `cbor:"Shards"`
	Needles metadata.NeedleSet `cbor:"Needles"`
	// Contents has those of the request that a deleted needle may have.
	Contents []ContentKey `cbor:"Contents"`
	// HasDeletedParts is set if a shard may have a deleted part of any large object.
	HasDeletedParts bool `cbor:"HasDeletedParts"`
	// DeletedParts, unless zero, has all needles for which HasDeletedParts is set. DeletedObjects are known to be no such parts.
	DeletedParts   metadata.NeedleSet `cbor:"DeletedParts,omitzero"`
	DeletedObjects metadata.NeedleSet `cbor:"DeletedObjects,omitzero"`
	// Duplicates has the deleted needles whose headers match Contents.
	Duplicates metadata.NeedleSet `cbor:"Duplicates,omitzero"`
	// Unidentified has the deleted needles of a matching length whose headers are unreadable, and Mismatches those whose headers do not match.
	Unidentified metadata.NeedleSet `cbor:"Unidentified,omitzero"`
	Mismatches   metadata.NeedleSet `cbor:"Mismatches,omitzero"`
}

// ListDeletesRequest selects the deletes from SinceUnixMilli up to, and excluding, BeforeUnixMilli.
type ListDeletesRequest struct {
	SinceUnixMilli  int64 `json:"since_unix_milli"`
	BeforeUnixMilli int64 `json:"before_unix_milli"`
	// TokenName, unless empty, selects the deletes by one token.
	TokenName string `json:"token_name"`
	Cursor    string `json:"cursor"`
	// OmitsFailed omits the deletes whose outcome is unknown.
	OmitsFailed bool `json:"omits_failed,omitempty"`
	// BackupCursors are positions that a restore's backup includes. A data_dir that was replaced until then leaves no gap.
	BackupCursors metadata.Cursors `cbor:"BackupCursors,omitempty" json:"-"`
}

// ListDeletesResponse is the last page if Next is empty.
type ListDeletesResponse struct {
	IDs  []string `json:"ids"`
	Next string   `json:"next"`
	// Problem, unless empty, says why the log lacks some deletes of the time range.
	Problem string `json:"problem,omitempty"`
	// AlreadyDeletedIDs has the objects that IDs omits, because their first delete precedes the time range.
	AlreadyDeletedIDs []string `json:"already_deleted_ids,omitempty"`
}

// ObjectOutcome is the result of an administrative request for one object.
type ObjectOutcome struct {
	ID    string `json:"id"`
	State string `json:"state"`
	// Detail explains State, or is the new ID of a recovered object.
	Detail string `json:"detail,omitempty"`
	// NeedsRepeat is set if an erasure could not search all holders, so that some copies wait for another request.
	NeedsRepeat bool `json:"needs_repeat,omitempty"`
}

// The values of ObjectOutcome.State.
const (
	ObjectNeverIssued = "never_issued"
	ObjectLive        = "live"
	ObjectPending     = "pending"
	ObjectDeleted     = "deleted"
	ObjectErased      = "erased"
	ObjectRecovered   = "recovered"
	ObjectRefused     = "refused"
)
