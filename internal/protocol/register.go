package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls about registers, which package register describes. Every node serves AccessRegister.
var (
	// AccessRegister goes to random nodes, so it shares the connections that reads already keep to them.
	AccessRegister = NewNodeMethod[RegisterRequest, RegisterState]("AccessRegister", AllowNodes|BulkData)
	// LocateRegister asks a gateway for the holders of a register in its own site.
	LocateRegister = NewNodeMethod[RegisterKey, RegisterHolders]("LocateRegister", AllowRemoteNode)
)

// RegisterKey names a register. It must be random or a hash.
type RegisterKey [16]byte

// RegisterRequest reads a register if Ballot is zero. Otherwise it is Paxos's prepare or, with a Value, its accept.
type RegisterRequest struct {
	Key    RegisterKey `cbor:"Key"`
	Ballot uint64      `cbor:"Ballot"`
	Value  []byte      `cbor:"Value"`
	// Lifetime is the least time for which the holder keeps the register from now on.
	Lifetime time.Duration `cbor:"Lifetime"`
	// IsDurable asks the holder to sync its accepted value before it answers.
	IsDurable bool `cbor:"IsDurable,omitempty"`
}

// RegisterState is one holder's state after a request.
type RegisterState struct {
	Promised uint64 `cbor:"Promised"`
	Accepted uint64 `cbor:"Accepted"`
	Value    []byte `cbor:"Value"`
}

// RegisterHolders are the nodes that hold a register.
type RegisterHolders struct {
	Endpoints []cluster.Endpoint `cbor:"Endpoints"`
}
