package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
)

// CheckLease succeeds if the store holds the needle's volume under a lease, and has no tombstone for it.
var CheckLease = NewNodeMethod[cluster.NeedleKey, Empty]("CheckLease", AllowLocalNode)

// GetCondition asks a gateway whether it could take another's reads.
var GetCondition = NewNodeMethod[Empty, GatewayCondition]("GetCondition", AllowNodes|AllowLocalDirectory)

// GatewayCondition is the result of a gateway's latest probes.
type GatewayCondition struct {
	IsHealthy bool `cbor:"IsHealthy"`
}

// SiteCondition is what a directory's leader knows about its site's ability to serve.
type SiteCondition struct {
	// UnreadableShare is the share of volumes that only the other site can serve.
	UnreadableShare float32 `cbor:"UnreadableShare"`
	// IsIncomplete is set in a substitute that has yet to get a shard of every volume.
	IsIncomplete bool `cbor:"IsIncomplete,omitempty"`
	// UploadProblem is empty if the site can open volumes.
	UploadProblem string `cbor:"UploadProblem"`
}

// IsolatedStoresProblem ends the UploadProblem of a site in which even an open volume takes no append.
const IsolatedStoresProblem = "has no two stores that reach each other"
