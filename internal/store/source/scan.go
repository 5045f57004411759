package source

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
)

// VisitIntactNeedles reads needles in ascending order, and calls visit for each that verifies in some shard, until it
// returns false. A holder that does not answer once is not asked again.
func (s *Set) VisitIntactNeedles(ctx context.Context, needles *roaring.Bitmap, visit func(sequence cluster.Sequence, length int64) bool) error {
	for iterator := needles.Iterator(); iterator.HasNext() && ctx.Err() == nil; {
		var batch []slot
		for batchBytes := int64(0); iterator.HasNext() && batchBytes < iosched.MaxRequestBytes && ctx.Err() == nil; {
			sequence := cluster.Sequence(iterator.Next())
			if length := s.LookUpLength(ctx, sequence, OtherSite); length > 0 {
				batch, batchBytes = append(batch, slot{sequence: sequence, length: length}), batchBytes+length
			}
		}
		if len(batch) > 0 && !s.tryReaders(ctx, batch) {
			// One bad sector fails a whole read, so each remaining needle is read by itself.
			for single := range slices.Chunk(batch, 1) {
				if isUnfilled(single[0]) {
					s.tryReaders(ctx, single)
				}
			}
		}
		intact := slices.DeleteFunc(batch, isUnfilled)
		releaseSlots(intact)
		for _, found := range intact {
			if !visit(found.sequence, found.length) {
				return nil
			}
		}
	}
	return context.Cause(ctx)
}

// FindWriteReplicaEnd returns the greatest needle count among the write replicas whose holders answer. isFound requires at
// least one, and as many as readQuorums has for one of the sites.
func (s *Set) FindWriteReplicaEnd(ctx context.Context, readQuorums [2]int) (end cluster.Sequence, isFound bool) {
	answered := [2]map[cluster.ShardID]bool{{}, {}}
	for distance := range OtherSite + 1 {
		for _, shard := range s.loadTier(ctx, distance).shards {
			if site := shard.holder.endpoint.Site; shard.report.Info.WriteReplica {
				answered[site][shard.report.Info.Shard] = true
				end, isFound = max(end, shard.report.End), isFound || len(answered[site]) >= readQuorums[site]
			}
		}
	}
	return end, isFound
}
