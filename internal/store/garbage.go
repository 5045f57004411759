package store

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/protocol"
)

// measureGarbage serves protocol.MeasureGarbage.
func (s *Store) measureGarbage(ctx context.Context, request protocol.MeasureGarbageRequest) (measured metadata.GarbageMeasurement, err error) {
	disk, name, err := s.locateShard(ctx, request.Shard)
	if err != nil {
		return measured, err
	}
	shard, garbage := disk.findShard(name), request.Garbage.ToBitmap()
	if shard == nil {
		return measured, errcode.ErrNotHeld
	}
	indexes := []*index.Index{shard.GetIndex()}
	if shard.GetInfo().Form == cluster.ParityFragment {
		stripeIndexes, err := shard.LoadStripeIndexesForeground()
		if err != nil {
			return measured, err
		}
		indexes = stripeIndexes
	}
	for _, needles := range indexes {
		for sequence, extent := range needles.IterateFrom(0) {
			record := metadata.GarbageMeasurement{TotalBytes: extent.Length, MaxRecordBytes: extent.Length}
			if extent.Length > 0 && garbage.Contains(uint32(sequence)) {
				record.GarbageCount, record.GarbageBytes = 1, extent.Length
			}
			measured = measured.Add(record)
		}
	}
	return measured, nil
}
