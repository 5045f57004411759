package protocol

import (
	"github.com/mipic/haystore/internal/cluster"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls with which a directory finds and repairs the loss of committed state.
var (
	// ReportRollback passes a member's finding to its leader, and succeeds once the consequence is committed.
	ReportRollback = NewDirectoryMethod[Rollback, Empty]("ReportRollback", AllowLocalDirectory|LeaderOnly)
	// MergeBranch commits sync records from a member whose history the group has abandoned. Any other gets errcode.Conflict.
	MergeBranch = NewDirectoryMethod[MergeBranchRequest, Empty]("MergeBranch", AllowLocalDirectory|LeaderOnly)
	// CompareTombstones returns the volumes whose tombstones have another digest in the receiver's site.
	CompareTombstones = NewDirectoryMethod[[]TombstoneDigest, []cluster.VolumeID]("CompareTombstones", AllowRemoteDirectory|LeaderOnly)
)

// Rollback is the finding that an incarnation has lost committed state or, with IsReplaced, that it has a successor.
type Rollback struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	IsReplaced  bool                `cbor:"IsReplaced"`
	Evidence    string              `cbor:"Evidence"`
}

// MergeBranchRequest is one page of a diverged member's state.
type MergeBranchRequest struct {
	Member      string                `cbor:"Member"`
	Branch      metadata.PeerIdentity `cbor:"Branch"`
	SyncRecords metadata.SyncRecords  `cbor:"Facts"`
}

// TombstoneDigest is a hash of the deleted sequence numbers of a volume.
type TombstoneDigest struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Digest uint64
}
