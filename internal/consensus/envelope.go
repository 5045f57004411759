package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// envelope is the unit of communication between members. It may be lost, delayed or duplicated.
// At most one of Raft, Report and Refusal is set.
type envelope struct {
	Key    GroupKey `cbor:"Key,omitempty"`
	Group  groupID  `cbor:"Group"`
	From   uint64   `cbor:"From"`
	Sender Member   `cbor:"Sender"`
	// Epochs is the sender's epochVector when it produced the content.
	Epochs epochVector `cbor:"Stamps"`
	// Applied is the last entry that the sender has applied, and Term its current term.
	Applied entryID `cbor:"Applied"`
	Term    uint64  `cbor:"Term"`

	Raft   *raftMessage `cbor:"Raft,omitempty"`
	Report *report      `cbor:"Report,omitempty"`
	// Lease accompanies Raft.
	Lease leaseMessage `cbor:"Lease,omitzero"`
	// DurableIndex is the applied index that the sender has synced.
	DurableIndex uint64 `cbor:"DurableIndex"`
	// ReadToken is that of a stuck member's read barrier, in its query and in the reply.
	ReadToken []byte `cbor:"ReadToken,omitempty"`
	// Query asks for a Report in reply.
	Query bool `cbor:"Query,omitempty"`
	// Refusal says why the sender ignores the recipient.
	Refusal string `cbor:"Refusal,omitempty"`
}

// raftMessage travels in CBOR as a byte string in Raft's own encoding.
type raftMessage struct{ message *raftpb.Message }

func (m *raftMessage) MarshalBinary() ([]byte, error) { return proto.Marshal(m.message) }

func (m *raftMessage) UnmarshalBinary(encoded []byte) error {
	m.message = &raftpb.Message{}
	return proto.Unmarshal(encoded, m.message)
}

// report describes the durable state of a member.
type report struct {
	Term         uint64     `cbor:"Term"`
	LastEntry    entryID    `cbor:"LastEntry"`
	AppliedIndex uint64     `cbor:"AppliedIndex"`
	Membership   membership `cbor:"Membership"`
	// Pending lists the memberships that are in the log and not yet applied.
	Pending    []membership `cbor:"Pending"`
	Recovering bool         `cbor:"Recovering"`
	IsLeader   bool         `cbor:"IsLeader"`
	StuckIndex uint64       `cbor:"StuckIndex,omitempty"`
	// IsConfirmed is set once the member has caught up with a leader since its start.
	IsConfirmed bool `cbor:"IsConfirmed"`
	// DivergedIDs have applied an entry that this member's history excludes.
	DivergedIDs []uint64      `cbor:"DivergedIDs,omitempty"`
	Takeover    takeoverOrder `cbor:"Takeover"`
}

// entryID identifies a log entry. The log with the greater last entry is the newer one.
type entryID struct {
	Term  uint64 `cbor:"Term"`
	Index uint64 `cbor:"Index"`
}

func compareEntries(a, b entryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// epoch identifies one start of a member. Nonce makes it unique. Epoch orders the starts that finish recovery,
// because the member raises it above whatever its reporters remember.
type epoch struct {
	Epoch uint64 `cbor:"Epoch"`
	Nonce uint64 `cbor:"Nonce"`
}

func compareEpochs(a, b epoch) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Nonce, b.Nonce))
}

// epochVector holds the latest known epoch of each ID. Envelopes share it, so it is copied on write.
// A removed ID stays, because a leader that has not applied the removal may still count its acknowledgements.
type epochVector map[uint64]epoch
