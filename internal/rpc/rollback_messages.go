package rpc

import "github.com/mipic/haystore/internal/cluster"

// Calls with which a directory finds and repairs the loss of committed state.
var (
	// ReportRollback passes a member's finding to its leader, and succeeds once the consequence is committed.
	ReportRollback = NewDirectoryMethod[Rollback, Empty]("ReportRollback", AllowLocalDirectory|LeaderOnly)
	// MergeBranch commits facts from a member whose history the group has abandoned. Any other gets CodeConflict.
	MergeBranch = NewDirectoryMethod[MergeBranchRequest, Empty]("MergeBranch", AllowLocalDirectory|LeaderOnly)
	// CompareTombstones returns the volumes whose tombstones have another digest in the receiver's site.
	CompareTombstones = NewDirectoryMethod[[]TombstoneDigest, []cluster.VolumeID]("CompareTombstones", AllowRemoteDirectory|LeaderOnly)
)

// PeerMarks are versions that the other site's directory has been seen to commit.
type PeerMarks struct {
	// Imported is its version when it last sent facts, and Confirmed its version when it last confirmed some.
	Imported  uint64 `cbor:"Imported,omitempty"`
	Confirmed uint64 `cbor:"Confirmed,omitempty"`
}

// Rollback is the finding that an incarnation has lost committed state or, with IsReplaced, that it has a successor.
type Rollback struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	IsReplaced  bool                `cbor:"IsReplaced"`
	Evidence    string              `cbor:"Evidence"`
}

// MergeBranchRequest is one page of a diverged member's state.
type MergeBranchRequest struct {
	Member string       `cbor:"Member"`
	Branch PeerIdentity `cbor:"Branch"`
	Facts  Facts        `cbor:"Facts"`
}

// TombstoneDigest is a hash of the deleted sequence numbers of a volume.
type TombstoneDigest struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Digest uint64
}
