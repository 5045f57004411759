package store

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// replyMemory bounds the buffers of other nodes' reads until they have been sent. Images get a quarter.
// Each disk has its own, because a read holds it while it waits for the disk.
type replyMemory struct{ images, clips *limiter.Limiter }

func newReplyMemory(capacity int64) replyMemory {
	return replyMemory{
		images: limiter.New(limiter.Options{Name: "image_reply_memory", Capacity: capacity / 4}),
		clips:  limiter.New(limiter.Options{Name: "clip_reply_memory", Capacity: capacity - capacity/4}),
	}
}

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
	memory := d.replyMemory.images
	if length <= 0 {
		return read()
	} else if length = min(length, maxReadLength); length > iosched.MaxImageBytes {
		memory = d.replyMemory.clips
	}
	if err := memory.AcquireForRead(ctx, length, maxWait); err != nil {
		return buffer.Ref{}, d.store.metrics.countRefusal(err)
	}
	return memory.ChargeBuffer(length, read)
}
