package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// DigestInventory returns the digest of the shards that are committed for a disk. A store with many shards uses it
// to leave the unchanged ones out of its inventory. It answers errcode.Conflict unless the process is registered.
var DigestInventory = NewDirectoryMethod[DigestInventoryRequest, metadata.InventoryDigest]("DigestInventory", AllowLocalNode|LeaderOnly)

// DigestInventoryRequest names a disk and the process that has mounted it.
type DigestInventoryRequest struct {
	Process cluster.ProcessID `cbor:"Process"`
	Disk    cluster.DiskID    `cbor:"Disk"`
}

// OmitCommitted returns a complete inventory without the buckets that equal those of committed.
func (r ReportShardsRequest) OmitCommitted(committed metadata.InventoryDigest) ReportShardsRequest {
	var held metadata.InventoryDigest
	for _, report := range r.Shards {
		held.AddShard(report)
	}
	for bucket := range held {
		if held[bucket] == committed[bucket] {
			r.Unchanged |= 1 << bucket
		}
	}
	all := r.Shards
	r.Shards = nil
	for _, report := range all {
		if !r.Unchanged.ContainsShard(report.Info.Shard) {
			r.Shards = append(r.Shards, report)
		}
	}
	return r
}
