package metadata

import (
	"github.com/mipic/haystore/internal/cluster"
)

// ShardAddress names a shard on a disk, by the disk ID that its store knows.
type ShardAddress struct {
	Disk   cluster.DiskID   `cbor:"Disk"`
	Volume cluster.VolumeID `cbor:"Volume"`
	Shard  cluster.ShardID  `cbor:"Copy"`
}
