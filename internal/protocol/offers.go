package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
)

// Calls by which a PUT takes one round trip of the link, from cluster version 6 on. docs/design/names.md explains them.
var (
	// AwaitAppend returns once a write replica has confirmed a record to its writer, so that every fence counts it.
	AwaitAppend = NewNodeMethod[AwaitedAppend, Empty]("AwaitAppend", AllowLocalDirectory)
	// DelegateTableWrite has the peer group execute a write of a key that the caller has reserved.
	DelegateTableWrite = NewDirectoryMethod[DelegatedWrite, TableWriteResponse]("DelegateTableWrite", AllowRemoteDirectory|LeaderOnly)
	// AwaitTableWrite returns the response to a write that the other site's group executes, once this one has it too.
	// It never returns if that has preceded the call, or if the push lacks the response.
	AwaitTableWrite = NewDirectoryMethod[AwaitedWrite, TableWriteResponse]("AwaitTableWrite", AllowLocalNode|LeaderOnly|LongPoll)
)

// RemoteAppend is an append that is durable in its writer's site, and under way to Site.
type RemoteAppend struct {
	Site   cluster.Site      `cbor:"Site"`
	Needle cluster.NeedleKey `cbor:"Needle"`
	// HeaderChecksum is as in needle.Attempt.
	HeaderChecksum uint32 `cbor:"HeaderChecksum"`
	// Replicas are the write replicas in Site. A write without any commits a refusal.
	Replicas []RemoteReplica `cbor:"Replicas,omitempty"`
}

// RemoteReplica is a write replica with the address of its store.
type RemoteReplica struct {
	WriteReplica cluster.WriteReplica `cbor:"WriteReplica"`
	Address      string               `cbor:"Address"`
}

// AwaitedAppend is a RemoteAppend for one store.
type AwaitedAppend struct {
	WriteReplica   cluster.WriteReplica `cbor:"WriteReplica"`
	Needle         cluster.NeedleKey    `cbor:"Needle"`
	HeaderChecksum uint32               `cbor:"HeaderChecksum"`
}

// DelegatedWrite is refused once either group has accepted another epoch of the other.
type DelegatedWrite struct {
	// Write has the Hash from TableHash.GetDelegatedHash, and a WriteBase of the receiver.
	Write         TableWrite `cbor:"Write"`
	SenderEpoch   uint64     `cbor:"SenderEpoch"`
	ReceiverEpoch uint64     `cbor:"ReceiverEpoch"`
	// OutboxEnd follows the sender's writes of the key, and Version is at least theirs.
	OutboxEnd uint64 `cbor:"OutboxEnd"`
	Version   uint64 `cbor:"Version"`
}

// GetDelegatedHash returns the hash whose home is the other site. It is its own inverse.
func (h TableHash) GetDelegatedHash() TableHash { return h ^ 1 }

// AwaitedWrite has the Key and the WriteID.Nonce of a TableWrite.
type AwaitedWrite struct {
	Key   []byte   `cbor:"Key,omitempty"`
	Nonce [16]byte `cbor:"Nonce"`
}

// PushedResponse is valid once its receiver has committed and logged the sender's outbox up to the end of the push.
type PushedResponse struct {
	Nonce    [16]byte           `cbor:"Nonce"`
	Response TableWriteResponse `cbor:"Response"`
}

// OutboxInterval has the sequence numbers from Start up to, and excluding, End.
type OutboxInterval struct {
	Start uint64 `cbor:"Start"`
	End   uint64 `cbor:"End"`
}

// PushPosition lets the receiver of pipelined pushes tell up to where it has the sender's outbox.
type PushPosition struct {
	// Session was the sender's outbox after it had accepted the receiver's epoch. Entries are those of the push.
	Session OutboxInterval `cbor:"Session"`
	Entries OutboxInterval `cbor:"Entries"`
}
