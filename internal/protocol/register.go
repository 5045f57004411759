package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls about registers, which package register describes. Every node serves AccessRegister.
var (
	// AccessRegister goes to random nodes, so it shares the connections that reads already keep to them.
	AccessRegister = NewNodeMethod[RegisterRequest, RegisterState]("AccessRegister", AllowNodes|BulkData)
	// AccessRegisters is AccessRegister for several requests, in order. It needs cluster version 6.
	AccessRegisters = NewNodeMethod[[]RegisterRequest, []RegisterReply[RegisterState]]("AccessRegisters", AllowNodes|BulkData)
	// LocateRegister asks a node for the holders of a register in its own site.
	LocateRegister = NewNodeMethod[RegisterKey, RegisterHolders]("LocateRegister", AllowNodes)
	// TransferRegisters gives a holder the values of earlier epochs. The reply means that they are durable.
	TransferRegisters = NewNodeMethod[RegisterTransfer, Empty]("TransferRegisters", AllowLocalNode)
	// FetchRegisterLayout asks a node for its layout, if that is newer than the given revision.
	FetchRegisterLayout = NewNodeMethod[uint64, RegisterLayoutUpdate]("FetchRegisterLayout", AllowLocalNode)
	// SyncRegisterLayout reports a node's registers and fetches the layout.
	SyncRegisterLayout = NewDirectoryMethod[RegisterReport, RegisterLayoutUpdate]("SyncRegisterLayout", AllowLocalNode|LeaderOnly)
	// ExchangeRegisterLogPosition returns the greatest SyncedUnix that the directory has committed, or the leader's process has been sent, for the log.
	ExchangeRegisterLogPosition = NewDirectoryMethod[RegisterLogPosition, int64]("ExchangeRegisterLogPosition", AllowNodes|LeaderOnly)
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
	// The holder answers errcode.Conflict if it has seen a later Epoch, or if LogID is neither zero nor its own.
	Epoch uint64 `cbor:"Epoch,omitempty"`
	LogID uint64 `cbor:"LogID,omitempty"`
}

// RegisterReply is the outcome of one request among several.
type RegisterReply[Reply any] struct {
	Reply   Reply        `cbor:"1,keyasint"`
	Code    errcode.Code `cbor:"2,keyasint,omitempty"`
	Message string       `cbor:"3,keyasint,omitempty"`
}

// NewRegisterReply keeps the code and the message of err.
func NewRegisterReply[Reply any](reply Reply, err error) RegisterReply[Reply] {
	if err != nil {
		return RegisterReply[Reply]{Code: errcode.GetCode(err), Message: err.Error()}
	}
	return RegisterReply[Reply]{Reply: reply}
}

// GetResult returns the arguments of NewRegisterReply.
func (r RegisterReply[Reply]) GetResult() (Reply, error) {
	if r.Code != errcode.OK {
		return r.Reply, &errcode.Error{Code: r.Code, Message: r.Message}
	}
	return r.Reply, nil
}

// RegisterState is one holder's state after a request.
type RegisterState struct {
	Promised uint64 `cbor:"Promised"`
	Accepted uint64 `cbor:"Accepted"`
	Value    []byte `cbor:"Value"`
	// AcceptedEpoch is the epoch in which Value was proposed. It orders values before Accepted does.
	AcceptedEpoch uint64 `cbor:"AcceptedEpoch,omitempty"`
	// IsTransferred is set if Value came from another holder, and so is no vote.
	IsTransferred bool `cbor:"IsTransferred,omitempty"`
	// Lifetime is how much longer the holder keeps the register.
	Lifetime time.Duration `cbor:"Lifetime,omitempty"`
	// Uptime is the time since the holder loaded its log, which may have been an old copy.
	Uptime time.Duration `cbor:"Uptime,omitempty"`
	// HasRestarted is set if an earlier process wrote that log.
	HasRestarted bool `cbor:"HasRestarted,omitempty"`
	// IsRejoining is set until the holder's layout records its restart.
	IsRejoining bool `cbor:"IsRejoining,omitempty"`
	// From HoldingEpoch to LayoutEpoch, which is that of its layout, the holder has been a member and has seen no node
	// leave the site. Only reads get them.
	HoldingEpoch uint64 `cbor:"HoldingEpoch,omitempty"`
	LayoutEpoch  uint64 `cbor:"LayoutEpoch,omitempty"`
}

// RegisterHolders are the nodes that hold a register.
type RegisterHolders struct {
	Epoch uint64 `cbor:"Epoch,omitempty"`
	// Quorums starts with the holders in Epoch, which accept values. The others may have an earlier value.
	Quorums []RegisterQuorum `cbor:"Quorums,omitempty"`
	// LossUnix, unless zero, means that the holders may lack any change from before that time.
	LossUnix int64 `cbor:"LossUnix,omitempty"`
	// IsSiteLoss is set if the only cause of LossUnix is that the site was rebuilt or substituted.
	IsSiteLoss bool `cbor:"IsSiteLoss,omitempty"`
	// RefillSources may have changes from before RestartUnix that Quorums lack, because a holder has restarted.
	RefillSources []RegisterHolder `cbor:"RefillSources,omitempty"`
	RestartUnix   int64            `cbor:"RestartUnix,omitempty"`
	// RedatedUnix, unless zero, replaces a LossUnix or RestartUnix that is more than metadata.MaxEpochLead ahead.
	RedatedUnix int64 `cbor:"RedatedUnix,omitempty"`
}

// RegisterQuorum is any Size of Holders.
type RegisterQuorum struct {
	Holders []RegisterHolder `cbor:"Holders"`
	Size    int              `cbor:"Size"`
}

// RegisterHolder is one node's log of registers.
type RegisterHolder struct {
	Endpoint cluster.Endpoint `cbor:"Endpoint"`
	LogID    uint64           `cbor:"LogID"`
}

// RegisterTransfer carries values to a holder in Epoch, which checks Epoch and LogID as in a RegisterRequest.
type RegisterTransfer struct {
	Epoch   uint64          `cbor:"Epoch"`
	LogID   uint64          `cbor:"LogID"`
	Entries []RegisterEntry `cbor:"Entries"`
}

// RegisterEntry is one holder's state of one register.
type RegisterEntry struct {
	Key   RegisterKey   `cbor:"Key"`
	State RegisterState `cbor:"State"`
}

// RegisterReport is the condition of a node's registers.
type RegisterReport struct {
	Node    string            `cbor:"Node"`
	Process cluster.ProcessID `cbor:"Process"`
	LogID   uint64            `cbor:"LogID"`
	// IsFailing is set while the log cannot be written, or the node is stopping.
	IsFailing        bool   `cbor:"IsFailing"`
	TransferredEpoch uint64 `cbor:"TransferredEpoch"`
	// StartRevision is that of the first RegisterLayoutUpdate that the process received.
	StartRevision uint64 `cbor:"StartRevision,omitempty"`
	// Revision is that of the node's layout. Layout is set only for a directory that has an older one.
	Revision uint64                   `cbor:"Revision"`
	Layout   *metadata.RegisterLayout `cbor:"Layout,omitempty"`
	// AcceptsChange lets the update have a Change from Revision instead of its Layout. It needs cluster version 6.
	AcceptsChange bool `cbor:"AcceptsChange,omitempty"`
	// HasVersion2Keys is set if the node ran under cluster version 2 within the lifetime of an idempotency key.
	HasVersion2Keys bool `cbor:"HasVersion2Keys,omitempty"`
}

// RegisterLayoutUpdate has the revision of the directory's layout, and the layout or its Change if the node's is older.
type RegisterLayoutUpdate struct {
	Revision uint64                         `cbor:"Revision"`
	Layout   *metadata.RegisterLayout       `cbor:"Layout,omitempty"`
	Change   *metadata.RegisterLayoutChange `cbor:"Change,omitempty"`
	// HasVersion2Keys is set if a recent RegisterReport of any node had it.
	HasVersion2Keys bool `cbor:"HasVersion2Keys,omitempty"`
}

// RegisterLogPosition says how far a log of registers is durable.
type RegisterLogPosition struct {
	LogID uint64 `cbor:"LogID"`
	// SyncedUnix is the holder's time at the log's last write. It follows no wall clock, and never decreases.
	SyncedUnix int64 `cbor:"SyncedUnix"`
}
