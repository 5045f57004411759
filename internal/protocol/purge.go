package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// PurgeShard replaces deleted needles by blank records in place, or patches parity as if that had happened. It is
// idempotent, and keeps its progress after an error.
var PurgeShard = NewNodeMethod[PurgeShardRequest, PurgeShardResponse]("PurgeShard", AllowLocalDirectory)

// PurgeShardRequest names a shard and the needles to purge, of which it ignores those that it does not store.
type PurgeShardRequest struct {
	Shard    metadata.ShardAddress `cbor:"Shard"`
	Needles  metadata.NeedleSet    `cbor:"Needles"`
	Priority metadata.JobPriority  `cbor:"Priority"`
	// Holders lists the stores from which a parity fragment reads. It also purges what the other fragments there have purged.
	Holders []cluster.Endpoint `cbor:"Holders,omitempty"`
}

// PurgeShardResponse has all needles that the shard has durably purged so far.
type PurgeShardResponse struct {
	Purged metadata.NeedleSet `cbor:"Purged"`
}
