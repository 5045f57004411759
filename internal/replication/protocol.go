// Package replication carries a volume's appends to its replicas.
//
// A stream belongs to one volume and is never resumed. The sender writes batches: a count of one byte, and that
// many padded needle records. The receiver appends each batch to its own copy and, if the stream crossed the link,
// relays it to the site's second replica. It answers with progress frames, in little-endian:
//
//	own durable count (4) | relay's durable count (4) | fault (1)
package replication

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// Target is a replica and the store that holds it.
type Target struct {
	Endpoint cluster.Endpoint      `cbor:"Endpoint"`
	Request  rpc.OpenAppendRequest `cbor:"Request"`
}

type openRequest struct {
	Replica rpc.OpenAppendRequest `cbor:"Replica"`
	Relay   *Target               `cbor:"Relay"`
}

var openAppend = rpc.NewNodeMethod[openRequest, rpc.Empty]("OpenAppend", rpc.AllowNodes|rpc.BulkData)

// The positions of a stream's replicas.
const (
	receiverIndex = 0
	relayIndex    = 1
)

// A batch ends at either limit, so that the first record of a backlog does not wait for all the others.
const (
	maxBatchRecords = 255
	maxBatchBytes   = 4 << 20
)

const progressSize = 9

type progress struct {
	counts [2]cluster.Sequence
	// fault is 0, or one more than the position of the replica that failed.
	fault uint8
}

func (p progress) encode() (frame [progressSize]byte) {
	binary.LittleEndian.PutUint32(frame[0:], uint32(p.counts[receiverIndex]))
	binary.LittleEndian.PutUint32(frame[4:], uint32(p.counts[relayIndex]))
	frame[8] = p.fault
	return frame
}

func decodeProgress(frame [progressSize]byte) progress {
	return progress{
		counts: [2]cluster.Sequence{
			cluster.Sequence(binary.LittleEndian.Uint32(frame[0:])),
			cluster.Sequence(binary.LittleEndian.Uint32(frame[4:])),
		},
		fault: frame[8],
	}
}
