package metadata

import (
	"github.com/mipic/haystore/internal/cluster"
)

// JobKind selects what a job builds.
type JobKind uint8

// The kinds of job.
const (
	// BuildReplicas writes each target as a replica without the deleted needles. It serves replica repair,
	// moves, compaction, and the recovery of a stripe with too few fragments.
	BuildReplicas JobKind = iota
	// BuildStripe writes the targets as a new stripe without the deleted needles. It serves conversion, a change
	// of width and the compaction of a stripe. From cluster version 5 on, the last one or two parity fragments may have no target.
	BuildStripe
	// RebuildFragments restores fragments of an existing stripe byte for byte. It serves repair and moves.
	RebuildFragments
)

// JobPriority orders background work on a disk, most urgent first.
type JobPriority uint8

// The priorities of background work.
const (
	// PriorityCritical is a repair of data that has no redundancy left in its site.
	PriorityCritical JobPriority = iota
	PriorityRepair
	PriorityRewrite
	PriorityScrub
)

// JobTarget is a shard to build.
type JobTarget struct {
	Endpoint cluster.Endpoint `cbor:"Endpoint"`
	// Process is the only store process that may build the shard.
	Process  cluster.ProcessID `cbor:"Process"`
	Disk     cluster.DiskID    `cbor:"Disk"`
	Shard    cluster.ShardID   `cbor:"Copy"`
	Fragment uint8             `cbor:"Fragment"`
}
