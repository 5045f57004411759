// Package replication carries a volume's appends to its replicas.
//
// A stream belongs to one volume and is never resumed. The sender writes padded needle records back to back.
// The receiver appends them to its own copy and, if the stream crossed the link, relays them to the site's
// second replica. It answers with progress frames, in little-endian:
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
	Endpoint cluster.Endpoint
	Request  rpc.OpenAppendRequest
}

type openRequest struct {
	Replica rpc.OpenAppendRequest
	Relay   *Target
}

var openAppend = rpc.NewNodeMethod[openRequest, rpc.Empty]("OpenAppend", rpc.AllowNodes|rpc.BulkData)

// The positions of a stream's replicas.
const (
	receiverIndex = 0
	relayIndex    = 1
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
