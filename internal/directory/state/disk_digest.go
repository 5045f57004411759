package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// DigestDisk scans the shards that are recorded on a disk.
func (v View) DigestDisk(disk cluster.DiskID) (digest metadata.InventoryDigest, err error) {
	err = v.ScanDiskShards(disk, 0, func(key DiskShardKey, summary ShardSummary) bool {
		digest.AddShard(metadata.ShardReport{
			Info: cluster.ShardInfo{Volume: key.Volume, Shard: key.Shard},
			End:  summary.End, SizeBytes: summary.SizeBytes, Open: summary.Open, Damaged: summary.Damaged, Purged: summary.Purged, IsUnverified: summary.IsUnverified,
		})
		return true
	})
	return digest, err
}

func (t *transaction) initializeHashSum(disk *Disk) {
	if disk.HasHashSum || t.isVersion1() {
		return
	}
	digest, err := t.view.DigestDisk(disk.ID)
	t.recordError(err)
	disk.HasHashSum = true
	for _, bucket := range digest {
		disk.HashSum += bucket
	}
}
