package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// readDeletedNeedle serves protocol.ReadDeletedNeedle.
func (s *Store) readDeletedNeedle(ctx context.Context, request protocol.ReadRequest) (data buffer.Ref, isHot bool, err error) {
	held := s.catalog.findVolume(request.Needle.Volume)
	if held == nil {
		return data, false, errcode.ErrNotHeld
	}
	data, err = s.ReadForReply(ctx, request.Needle.Volume, request.Length, request.MaxWait, func() (buffer.Ref, error) {
		return held.readShards(request, func(c *Shard, request protocol.ReadRequest) (buffer.Ref, error) { return c.readFromDisk(ctx, request) })
	})
	return data, false, err
}
