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

// Calls that test both directions between two processes.
var (
	// CallMemberBack and CallPeerMemberBack succeed once the server has called the member with the given address.
	CallMemberBack     = NewNodeMethod[string, Empty]("CallMemberBack", AllowLocalDirectory)
	CallPeerMemberBack = NewDirectoryMethod[string, Empty]("CallPeerMemberBack", AllowRemoteDirectory|LeaderOnly)
	// ProbeCallbacks makes a member of the caller's directory make those calls.
	ProbeCallbacks = NewDirectoryMethod[ProbeCallbacksRequest, CallbackCounts]("ProbeCallbacks", AllowLocalDirectory)
)

// ProbeCallbacksRequest has samples of the nodes that the leader is connected to, and of the others.
type ProbeCallbacksRequest struct {
	Connected    []cluster.Endpoint `cbor:"Connected"`
	Disconnected []cluster.Endpoint `cbor:"Disconnected"`
}

// CallbackCounts says whether the other site's leader, and how many nodes of each sample, called the member back.
type CallbackCounts struct {
	HasPeerLeader bool `cbor:"HasPeerLeader"`
	Connected     int  `cbor:"Connected"`
	Disconnected  int  `cbor:"Disconnected"`
}
