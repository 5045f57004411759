package protocol

import "github.com/mipic/haystore/internal/cluster"

// MaxWriterCounts bounds DeleteNeedlesRequest.WriterCounts. It exceeds the number of a writer's open volumes.
const MaxWriterCounts = 512

// WriterCount has the numbers of needles that a volume's writer has seen committed, and has sent.
type WriterCount struct {
	Volume         cluster.VolumeID `cbor:"Volume"`
	Salt           uint32           `cbor:"Salt"`
	CommittedCount cluster.Sequence `cbor:"CommittedCount"`
	AppendedCount  cluster.Sequence `cbor:"AppendedCount"`
}

// ExceedsCount reports whether c has a needle of other's volume that other lacks.
func (c WriterCount) ExceedsCount(other WriterCount) bool {
	return c.Volume == other.Volume && c.Salt == other.Salt && (c.CommittedCount > other.CommittedCount || c.AppendedCount > other.AppendedCount)
}
