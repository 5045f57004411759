package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
)

// ProbeReach asks a member of the caller's directory what it can reach now.
var ProbeReach = NewDirectoryMethod[ProbeReachRequest, Reach]("ProbeReach", AllowLocalDirectory)

// ProbeReachRequest names a sample of the site's nodes.
type ProbeReachRequest struct {
	Nodes []cluster.Endpoint `cbor:"Nodes"`
}

// Reach says whether any member of the other site, and any of the sampled nodes, answered.
type Reach struct {
	Peer  bool `cbor:"Peer"`
	Nodes bool `cbor:"Nodes"`
}
