package store

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// ReadForReply is Disk.ReadForReply for the disk whose shard of the volume is read first. Without a shard it charges nothing.
func (s *Store) ReadForReply(ctx context.Context, id cluster.VolumeID, length int, maxWait time.Duration, read func() (buffer.Ref, error)) (buffer.Ref, error) {
	if held := s.catalog.findVolume(id); held != nil {
		if shards := *held.shards.Load(); len(shards) > 0 {
			return shards[0].Disk.ReadForReply(ctx, length, maxWait, read)
		}
	}
	return read()
}

// ReadForReply calls read once there is memory for a reply of length bytes, and charges it until the result is released.
func (d *Disk) ReadForReply(ctx context.Context, length int, maxWait time.Duration, read func() (buffer.Ref, error)) (buffer.Ref, error) {
	if length = min(length, maxReadLength); length <= 0 {
		return read()
	}
	grant, err := d.replyMemory.SelectForRecord(length).AcquireForRead(ctx, length, maxWait)
	if err != nil {
		return buffer.Ref{}, d.store.metrics.countRefusal(err)
	}
	return grant.ChargeBuffer(read)
}
