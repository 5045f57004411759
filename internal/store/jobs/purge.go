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
	"github.com/mipic/haystore/internal/sys/vfs"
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
	extents []index.Extent
	// byteCount counts the whole blocks of the data file that the intent holds.
	byteCount int64
}

// purgedRecord locates one needle of a purge.
type purgedRecord struct {
	index.Extent
	sequence uint32
}

// shardPurge is one call of protocol.PurgeShard.
type shardPurge struct {
	*Runner
	request protocol.PurgeShardRequest
	shard   *store.Shard
	// holders is nil unless the shard is a parity fragment.
	holders *source.Set
	// blanks has the needles that every batch of parity encodes as blank records, because no data fragment can supply them.
	blanks *roaring.Bitmap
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
		purge.openHolders()
		needles.Or(purge.holders.ListPurgedNeedles(ctx, info.Stripe))
		purge.blanks = purge.holders.ListUnreadableNeedles(ctx, info.Stripe)
	}
	batches, err := planPurgeBatches(shard, needles)
	for position, batch := range batches {
		if position > 0 && purge.holders != nil {
			purge.openHolders() // a decode needs this shard's current purged needles
		}
		if err = purge.purgeBatch(ctx, batch); err != nil {
			break
		}
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("purge failed", "volume", request.Shard.Volume, "copy", request.Shard.Shard, "error", err)
	}
	return protocol.PurgeShardResponse{Purged: metadata.NewNeedleSet(shard.ListPurgedNeedles().Clone())}, err
}

func (p *shardPurge) openHolders() {
	info := p.shard.GetInfo()
	p.holders = p.sources.OpenSet(source.Options{
		Volume: info.Volume, Salt: info.Salt, Priority: p.request.Priority, Holders: p.request.Holders, ReportBadNeedle: p.sources.ReportBadNeedle,
		SharesReads: true,
	})
	p.holders.UseLowMemory()
}

// planPurgeBatches divides those of needles that the shard still stores, in the order of their offsets.
func planPurgeBatches(shard *store.Shard, needles *roaring.Bitmap) ([]purgeBatch, error) {
	var records []purgedRecord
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
		records = append(records, purgedRecord{extent, sequence})
	}
	return groupPurgeBatches(records), nil
}

func groupPurgeBatches(records []purgedRecord) (batches []purgeBatch) {
	slices.SortStableFunc(records, func(left, right purgedRecord) int { return cmp.Compare(left.Offset, right.Offset) })
	for _, next := range records {
		start := next.Offset - next.Offset%vfs.DirectAlignment
		blocks := index.Extent{Offset: start, Length: index.RoundUpToBlock(next.End()) - start}
		if len(batches) == 0 || batches[len(batches)-1].byteCount+blocks.Length > maxPurgeBatchBytes {
			batches = append(batches, purgeBatch{needles: roaring.New()})
		}
		batches[len(batches)-1].addNeedle(next, blocks)
	}
	return batches
}

func (b *purgeBatch) addNeedle(record purgedRecord, blocks index.Extent) {
	b.needles.Add(record.sequence)
	last := len(b.extents) - 1
	if last >= 0 {
		blocks.Length -= min(max(index.RoundUpToBlock(b.extents[last].End())-blocks.Offset, 0), blocks.Length)
	}
	if b.byteCount += blocks.Length; last >= 0 && record.Offset <= b.extents[last].End() {
		b.extents[last].Length = max(b.extents[last].End(), record.End()) - b.extents[last].Offset
	} else {
		b.extents = append(b.extents, record.Extent)
	}
}

func (p shardPurge) purgeBatch(ctx context.Context, batch purgeBatch) (err error) {
	var indexes volume.StripeIndexes
	pool, memoryBytes := p.getResources(p.request.Priority).memory, purgeBatchCopyCount*batch.byteCount
	if p.holders != nil {
		if indexes, err = p.shard.LoadStripeIndexes(); err != nil {
			return p.shard.ClassifyReadError(err)
		}
		p.holders.FitMemory(indexes, getMaxMemory(pool)-batch.byteCount)
		memoryBytes = max(memoryBytes, batch.byteCount+p.holders.EstimateWindowMemory(indexes))
	}
	grant, err := pool.Acquire(ctx, int(min(memoryBytes, getMaxMemory(pool))), 0)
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
	p.holders.UseBlankRecords(roaring.FastOr(p.shard.ListPurgedNeedles(), p.blanks, batch.needles))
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
