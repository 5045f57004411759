package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// confirmParts serves rpc.ConfirmParts.
func (s *Store) confirmParts(ctx context.Context, request rpc.PartList) (rpc.ConfirmPartsResponse, error) {
	response := rpc.ConfirmPartsResponse{Shards: make([]cluster.CopyID, len(request.Parts))}
	for index, part := range request.Parts {
		if s.CheckLease(ctx, part) != nil || s.CheckLease(ctx, part.GetUploadFence()) != nil {
			continue
		}
		for _, shard := range s.ListCopies(part.Volume) {
			if info := shard.GetInfo(); info.Form == cluster.Replica && shard.hasNeedle(part.Sequence) && !shard.IsDamaged() && shard.Disk.checkWritable() == nil {
				response.Shards[index] = info.Copy
			}
		}
	}
	return response, nil
}

// hasNeedle reports whether the index lists the needle as present and not bad. It does not read the disk.
func (c *Copy) hasNeedle(sequence cluster.Sequence) bool {
	_, err := c.TryReadNeedle(sequence, 0, 0)
	return err == nil
}
