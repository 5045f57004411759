package protocol

import (
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// MeasureGarbage adds up record lengths from the index of a replica or data fragment, or from the four indexes of a parity fragment.
var MeasureGarbage = NewNodeMethod[MeasureGarbageRequest, metadata.GarbageMeasurement]("MeasureGarbage", AllowLocalDirectory)

// MeasureGarbageRequest names a shard and the needles that a rewrite would drop.
type MeasureGarbageRequest struct {
	Shard   metadata.ShardAddress `cbor:"Shard"`
	Garbage metadata.NeedleSet    `cbor:"Garbage"`
}
