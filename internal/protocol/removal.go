package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls with which a directory examines and removes shards. A store removes a finished shard for no other reason.
var (
	// InspectShard returns the needles of a shard, and cancels its earlier removal permit.
	InspectShard = NewNodeMethod[InspectShardRequest, ShardInspection]("InspectShard", AllowLocalDirectory)
	// VerifyShard reads a whole shard, and patches it or marks it damaged.
	VerifyShard = NewNodeMethod[metadata.ShardAddress, Empty]("VerifyShard", AllowLocalDirectory)
	// RemoveShard succeeds once the shard is durably absent. It answers errcode.Conflict without a valid permit.
	RemoveShard = NewNodeMethod[RemoveShardRequest, Empty]("RemoveShard", AllowLocalDirectory)
	// FindNeedle reports whether the holders can supply any of the needles intact.
	FindNeedle = NewNodeMethod[FindNeedleRequest, FindNeedleResponse]("FindNeedle", AllowLocalDirectory)
)

// RemovalPermitLifetime bounds the age of the evidence on which a shard is removed.
const RemovalPermitLifetime = 5 * time.Second

// RemovalPermit is a random, nonzero number.
type RemovalPermit uint64

// InspectShardRequest names a shard that is to be removed, or one on which a removal relies.
type InspectShardRequest struct {
	Shard metadata.ShardAddress `cbor:"Shard"`
	// IsCandidate fences the shard and asks for a removal permit.
	IsCandidate bool `cbor:"IsCandidate"`
	// Check lists needles to read from the disk, until one verifies.
	Check metadata.NeedleSet `cbor:"Check,omitzero"`
}

// ShardInspection describes a shard needle by needle.
type ShardInspection struct {
	// Report is nil if the file does not exist or does not open.
	Report *metadata.ShardReport `cbor:"Report"`
	// Held has the needles in the shard's index that are not known to be bad.
	Held metadata.NeedleSet `cbor:"Held,omitzero"`
	// Excluded has the needles that the shard is known not to contain intact. It may hold any other.
	Excluded metadata.NeedleSet `cbor:"Excluded,omitzero"`
	Permit   RemovalPermit      `cbor:"Permit"`
}

// RemoveShardRequest carries the permit from the shard's latest inspection.
type RemoveShardRequest struct {
	Shard  metadata.ShardAddress `cbor:"Shard"`
	Permit RemovalPermit         `cbor:"Permit"`
}

// FindNeedleRequest names missing needles and the stores of both sites that have shards of their volume.
type FindNeedleRequest struct {
	Volume  cluster.VolumeID   `cbor:"Volume"`
	Salt    uint32             `cbor:"Salt"`
	Needles metadata.NeedleSet `cbor:"Needles"`
	Holders []cluster.Endpoint `cbor:"Holders"`
}

// FindNeedleResponse says whether a job could fill in a missing needle now.
type FindNeedleResponse struct {
	IsFound bool `cbor:"IsFound"`
}
