package protocol

import (
	"github.com/mipic/haystore/internal/cluster"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls with which a directory finds and repairs the loss of committed state.
var (
	// ReportRollback passes a member's finding to its leader, and succeeds once the consequence is committed.
	ReportRollback = NewDirectoryMethod[Rollback, Empty]("ReportRollback", AllowLocalDirectory|LeaderOnly)
	// CheckMark lets a stuck member ask another about a version that it lacks. It needs no quorum.
	CheckMark = NewDirectoryMethod[metadata.Cursor, CheckMarkResponse]("CheckMark", AllowLocalDirectory)
	// MergeBranch commits sync records from a member whose history the group has abandoned. Any other gets errcode.Conflict.
	MergeBranch = NewDirectoryMethod[MergeBranchRequest, Empty]("MergeBranch", AllowLocalDirectory|LeaderOnly)
	// ReadOutbox returns a page of a member's applied outbox, from a sequence number on. It needs no quorum.
	ReadOutbox = NewDirectoryMethod[uint64, ReadOutboxResponse]("ReadOutbox", AllowRemoteDirectory)
	// AddPeerTombstones commits tombstones from ReadOutbox.
	AddPeerTombstones = NewDirectoryMethod[[]metadata.TombstoneSet, Empty]("AddPeerTombstones", AllowLocalDirectory|LeaderOnly)
	// CompareTombstones returns the volumes whose tombstones have another digest in the receiver's site.
	CompareTombstones = NewDirectoryMethod[[]TombstoneDigest, []cluster.VolumeID]("CompareTombstones", AllowRemoteDirectory|LeaderOnly)
)

// Rollback is the finding that an incarnation has lost committed state or, with IsReplaced, that it has a successor.
type Rollback struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	IsReplaced  bool                `cbor:"IsReplaced"`
	Evidence    string              `cbor:"Evidence"`
}

// CheckMarkResponse describes the answering member.
type CheckMarkResponse struct {
	// HasVersion is set if the member has applied exactly that version.
	HasVersion bool `cbor:"HasVersion"`
	// IsStuckWithoutLoss is set if the member is stuck, and its process had caught up with the group before.
	IsStuckWithoutLoss bool `cbor:"IsStuckWithoutLoss"`
}

// MergeBranchRequest is one page of a diverged member's state.
type MergeBranchRequest struct {
	Member      string                `cbor:"Member"`
	Branch      metadata.PeerIdentity `cbor:"Branch"`
	SyncRecords metadata.SyncRecords  `cbor:"Facts"`
}

// ReadOutboxResponse has the tombstones of the entries below End. The marks in Identity cover the trimmed entries.
type ReadOutboxResponse struct {
	Identity   metadata.PeerIdentity   `cbor:"Identity"`
	Tombstones []metadata.TombstoneSet `cbor:"Tombstones"`
	End        uint64                  `cbor:"End"`
	More       bool                    `cbor:"More"`
}

// TombstoneDigest is a hash of the deleted sequence numbers of a volume.
type TombstoneDigest struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Digest uint64
}
