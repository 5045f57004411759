package metadata

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/mipic/haystore/internal/cluster"
)

// InventoryDigest divides shards into buckets by their IDs, and holds the sum of the hashes in each bucket.
type InventoryDigest [64]uint64

// BucketSet has one bit for each bucket of an InventoryDigest.
type BucketSet uint64

func getBucket(id cluster.ShardID) int { return int(id % cluster.ShardID(len(InventoryDigest{}))) }

// ContainsShard reports whether the shard's bucket is in the set.
func (s BucketSet) ContainsShard(id cluster.ShardID) bool { return s>>getBucket(id)&1 != 0 }

// AddShard adds the shard's hash to its bucket.
func (d *InventoryDigest) AddShard(report ShardReport) {
	d[getBucket(report.Info.Shard)] += HashShard(report)
}

// HashShard hashes the shard's identifiers and the fields that can change. An open shard has no length yet.
// The directory stores sums of these hashes, so the function is part of its format.
func HashShard(report ShardReport) uint64 {
	fields := [...]uint64{uint64(report.Info.Volume), uint64(report.Info.Shard), 0, 0, 0}
	if !report.Open {
		fields[2], fields[3] = uint64(report.End)+1, uint64(report.SizeBytes)
	}
	if report.Damaged {
		fields[4] = 1
	}
	if report.IsUnverified {
		fields[4] |= 2
	}
	encoded := make([]byte, 0, 8*len(fields)+8)
	for _, field := range fields {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	if purged := report.Purged; purged.Count > 0 {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, purged.Count), purged.HashSum)
	}
	hash := fnv.New64a()
	_, _ = hash.Write(encoded) // documented never to fail
	return hash.Sum64()
}
