// Package replication makes a volume's appends durable on two of its two or three write replicas in each site.
//
// A Log sends each record to the stores of its own site, and once across the link to a relay, which forwards it to
// the stores there. Each store verifies and confirms the records for itself, and a relay only passes that on.
//
// Within a site, a stream is one connection to one store. The sender writes frameRecord and a padded needle record for
// each append, and finally frameFinish. The store answers with progress frames, in little-endian:
//
//	state (1) | durable count (4)
//
// Across the link, a stream's header is a relayRequest, each message is a record, and a status is the progress frames of
// its stores. When a Log changes its relay, the new one opens the same replicas, which skip the records that they have.
package replication

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// target is a replica and the store that holds it.
type target struct {
	Endpoint cluster.Endpoint           `cbor:"Endpoint"`
	Request  protocol.OpenAppendRequest `cbor:"Request"`
}

type relayRequest struct {
	Targets []target `cbor:"Targets"`
}

type openRequest struct {
	Replica protocol.OpenAppendRequest `cbor:"Replica"`
	// IsRelayed keeps the replica open for another relay if the stream breaks.
	IsRelayed bool `cbor:"IsRelayed"`
	// SendsReceipts asks for frameReceipt while syncs are slow. If the stream breaks, the store still writes what it has received.
	SendsReceipts bool `cbor:"SendsReceipts,omitempty"`
}

var openAppend = protocol.NewNodeMethod[openRequest, protocol.Empty]("OpenAppend", protocol.AllowLocalNode|protocol.BulkData)

const (
	frameRecord byte = iota + 1
	frameFinish
)

type replicaState uint8

// A replica's state only rises.
const (
	stateOpening replicaState = iota
	stateOpen
	stateFailed
)

// frameReceipt replaces the state in a frame whose count includes the records that are queued but not durable.
const frameReceipt replicaState = 0xff

// frameSealRequested replaces stateOpen once the store has reported protocol.ErrSealRequested.
const frameSealRequested replicaState = 0xfe

const progressSize = 5

type progress struct {
	state        replicaState
	durableCount cluster.Sequence
	requestsSeal bool
}

// isFailure reports whether the err of a protocol.AppendObserver ends the replica.
func isFailure(err error) bool { return err != nil && !errors.Is(err, protocol.ErrSealRequested) }

// newProgress takes the arguments of an protocol.AppendObserver. A failure confirms nothing.
func newProgress(durableCount cluster.Sequence, err error) progress {
	if isFailure(err) {
		return progress{state: stateFailed}
	}
	return progress{stateOpen, durableCount, err != nil}
}

// getSealRequest returns the err of a protocol.AppendObserver for an open replica.
func (p progress) getSealRequest() error {
	if p.requestsSeal {
		return protocol.ErrSealRequested
	}
	return nil
}

func (p progress) hasFailed() bool { return p.state == stateFailed }

// merge makes the order and the repetition of reports irrelevant.
func (p progress) merge(other progress) progress {
	return progress{max(p.state, other.state), max(p.durableCount, other.durableCount), p.requestsSeal || other.requestsSeal}
}

// getLeastCount returns the number of records that all replicas have confirmed.
func getLeastCount(replicas []progress) cluster.Sequence {
	return slices.MinFunc(replicas, func(left, right progress) int { return cmp.Compare(left.durableCount, right.durableCount) }).durableCount
}

// getQuorumCount returns the number of records that two of the replicas have confirmed.
func getQuorumCount(replicas []progress) cluster.Sequence {
	var greatest, secondGreatest cluster.Sequence
	for _, replica := range replicas {
		greatest, secondGreatest = max(greatest, replica.durableCount), max(secondGreatest, min(greatest, replica.durableCount))
	}
	return secondGreatest
}

func (p progress) appendFrame(encoded []byte) []byte {
	if p.state == stateOpen && p.requestsSeal {
		p.state = frameSealRequested
	}
	return binary.LittleEndian.AppendUint32(append(encoded, byte(p.state)), uint32(p.durableCount))
}

func decodeProgress(frame []byte) progress {
	state, durableCount := replicaState(frame[0]), cluster.Sequence(binary.LittleEndian.Uint32(frame[1:]))
	if state == frameSealRequested {
		return progress{stateOpen, durableCount, true}
	}
	return progress{state: min(state, stateFailed), durableCount: durableCount}
}
