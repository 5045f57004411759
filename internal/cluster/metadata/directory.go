package metadata

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// ShardReport is the state of one shard.
type ShardReport struct {
	Info cluster.ShardInfo `cbor:"Info"`
	Disk cluster.DiskID    `cbor:"Disk"`
	// End is one more than the last sequence number that the shard covers.
	End       cluster.Sequence `cbor:"End"`
	SizeBytes int64            `cbor:"SizeBytes"`
	// DroppedCount is the number of deleted or missing needles that the shard omits.
	DroppedCount uint32 `cbor:"DroppedCount"`
	// Open is set while the shard takes appends.
	Open bool `cbor:"Open"`
	// Damaged is set if the store could not repair the shard in place.
	Damaged bool `cbor:"Damaged"`
	// Omitted lists the needles of DroppedCount, unless all of them were deleted when the shard was built.
	Omitted NeedleSet `cbor:"Omitted,omitzero" since:"2"`
	// HasUnreadTail is set if a part of the file that cannot be read may hold needles from End on.
	HasUnreadTail bool `cbor:"HasUnreadTail,omitempty" since:"2"`
	// Purged describes the needles that the shard stores, or as parity encodes, as blank records.
	Purged PurgeSummary `cbor:"Purged,omitzero" since:"4"`
	// IsUnverified is set for a shard of a reused disk until its store has read it in full.
	IsUnverified bool `cbor:"IsUnverified,omitempty" since:"4"`
}

// Cursor is a position in one directory's history. A cursor of another incarnation counts as zero.
type Cursor struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation" json:"Incarnation"`
	Version     uint64              `cbor:"Version" json:"Version"`
}

// Cursors has at most one position of each incarnation.
type Cursors []Cursor

// IncludesCursor reports whether other is at or before the position of its incarnation.
func (c Cursors) IncludesCursor(other Cursor) bool {
	return slices.ContainsFunc(c, func(cursor Cursor) bool {
		return cursor.Incarnation == other.Incarnation && cursor.Version >= other.Version
	})
}

// NodeRecord is a node as its directory sees it.
type NodeRecord struct {
	Node    cluster.Node   `cbor:"Node"`
	Health  cluster.Health `cbor:"Health"`
	Removed bool           `cbor:"Removed"`
	// ImpairedDisks lists those of the node's disks that are suspect or down.
	ImpairedDisks []cluster.DiskID `cbor:"ImpairedDisks,omitempty" since:"2"`
}
