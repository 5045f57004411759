package jobs

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
)

const (
	// maxPurgeBatchBytes bounds one intent, unless it has a single needle.
	maxPurgeBatchBytes = 8 << 20
	// purgeBatchCopyCount counts a batch's copies in memory: the patches, the intent and the index file.
	purgeBatchCopyCount = 3
)

// purgeBatch is the needles of one intent.
type purgeBatch struct {
	needles *roaring.Bitmap
	// extents is ascending and disjoint. For parity they are whole blocks.
	extents   []index.Extent
	byteCount int64
}

// shardPurge is one call of protocol.PurgeShard.
type shardPurge struct {
	*Runner
	request protocol.PurgeShardRequest
	shard   *store.Shard
	// holders is nil unless the shard is a parity fragment.
	holders *source.Set
}

// purgeShard serves protocol.PurgeShard.
func (r *Runner) purgeShard(ctx context.Context, request protocol.PurgeShardRequest) (response protocol.PurgeShardResponse, _ error) {
	shard, err := r.store.BeginPurge(ctx, request.Shard)
	if err != nil {
		return response, err
	}
	defer shard.PatchMutex.Unlock()
	purge, needles := shardPurge{Runner: r, request: request, shard: shard}, request.Needles.ToBitmap()
	if info := shard.GetInfo(); info.Form == cluster.ParityFragment {
		purge.holders = r.sources.OpenSet(source.Options{
			Volume: info.Volume, Salt: info.Salt, Priority: request.Priority, Holders: request.Holders, ReportBadNeedle: r.sources.ReportBadNeedle,
		})
		purge.holders.UseLowMemory()
		needles.Or(purge.holders.ListPurgedNeedles(ctx, info.Stripe))
	}
	batches, err := planPurgeBatches(shard, needles)
	for _, batch := range batches {
		if err = purge.purgeBatch(ctx, batch); err != nil {
			break
		}
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("purge failed", "volume", request.Shard.Volume, "copy", request.Shard.Shard, "error", err)
	}
	return protocol.PurgeShardResponse{Purged: metadata.NewNeedleSet(shard.ListPurgedNeedles().Clone())}, err
}

// planPurgeBatches divides those of needles that the shard still stores, in the order of their offsets.
func planPurgeBatches(shard *store.Shard, needles *roaring.Bitmap) (batches []purgeBatch, _ error) {
	type record struct {
		index.Extent
		sequence uint32
	}
	var records []record
	needles.RemoveRange(uint64(shard.GetState().End), roaring.MaxRange)
	for sequence := range roaring.Values(roaring.AndNot(needles, shard.ListPurgedNeedles())) {
		extent, err := shard.LocateRecord(cluster.Sequence(sequence))
		switch {
		case err != nil:
			return nil, shard.ClassifyReadError(err)
		case extent.Length == 0:
			continue
		case shard.GetInfo().Form == cluster.ParityFragment:
			extent = shard.RoundToParityBlocks(extent)
		}
		records = append(records, record{extent, sequence})
	}
	slices.SortStableFunc(records, func(left, right record) int { return cmp.Compare(left.Offset, right.Offset) })
	for _, next := range records {
		if len(batches) == 0 || batches[len(batches)-1].byteCount+next.Length > maxPurgeBatchBytes {
			batches = append(batches, purgeBatch{needles: roaring.New()})
		}
		batches[len(batches)-1].addNeedle(next.sequence, next.Extent)
	}
	return batches, nil
}

func (b *purgeBatch) addNeedle(sequence uint32, extent index.Extent) {
	b.needles.Add(sequence)
	b.byteCount += extent.Length
	if last := len(b.extents) - 1; last >= 0 && extent.Offset <= b.extents[last].End() {
		b.extents[last].Length = max(b.extents[last].End(), extent.End()) - b.extents[last].Offset
	} else {
		b.extents = append(b.extents, extent)
	}
}

func (p shardPurge) purgeBatch(ctx context.Context, batch purgeBatch) (err error) {
	var indexes volume.StripeIndexes
	memoryBytes := purgeBatchCopyCount * batch.byteCount
	if p.holders != nil {
		if indexes, err = p.shard.LoadStripeIndexes(); err != nil {
			return p.shard.ClassifyReadError(err)
		}
		memoryBytes = max(memoryBytes, batch.byteCount+p.holders.EstimateWindowMemory(indexes))
	}
	grant, err := p.getResources(p.request.Priority).memory.Acquire(ctx, int(min(memoryBytes, MinMemory)), 0)
	if err != nil {
		return err
	}
	defer grant.Release()
	var parity []volume.Patch
	if p.holders != nil {
		if parity, err = p.encodeParity(ctx, indexes, batch); err != nil {
			return err
		}
	}
	pacer := p.shard.Disk.NewPacer(p.request.Priority, func(byteCount int) { p.metrics.purgeBytes.Add(float64(byteCount)) })
	return p.shard.PurgeNeedles(ctx, batch.needles, parity, pacer)
}

// encodeParity computes the blocks from verified records, and not as a difference. So it needs neither the old parity nor
// the purged needles, and also repairs stale parity.
func (p shardPurge) encodeParity(ctx context.Context, indexes volume.StripeIndexes, batch purgeBatch) (parity []volume.Patch, _ error) {
	p.holders.UseBlankRecords(roaring.Or(p.shard.ListPurgedNeedles(), batch.needles))
	for _, extent := range batch.extents {
		if err := source.ProduceWindows(ctx, p.holders, indexes, extent, func(offset int64, produced source.Window) error {
			parity = append(parity, volume.Patch{Offset: offset, Data: slices.Clone(produced[p.shard.GetInfo().Fragment].Bytes)})
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return parity, nil
}
