package jobs

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/store/source"
)

// produceOutputs feeds every output its whole record area.
func produceOutputs(ctx context.Context, planned *plan, sources *source.Set, outputs []*output) error {
	var start, end int64
	for _, destination := range outputs {
		end = max(end, destination.areaBytes)
	}
	if planned.job.Kind == metadata.RebuildFragments && len(outputs) == 1 && outputs[0].info.Form == cluster.ParityFragment {
		start = copyParity(ctx, sources, outputs[0])
	}
	if start == end {
		return nil
	}
	return source.ProduceWindows(ctx, sources, planned.indexes, index.Extent{Offset: start, Length: end - start}, func(offset int64, produced source.Window) error {
		for _, destination := range outputs {
			if err := destination.send(ctx, offset, produced[destination.info.Fragment]); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyParity feeds destination from an existing shard of the same fragment, which takes one read where
// encoding takes one of each data fragment. It returns the offset at which that stopped working, if it ever did.
func copyParity(ctx context.Context, sources *source.Set, destination *output) (offset int64) {
	for offset < destination.areaBytes {
		extent := index.Extent{Offset: offset, Length: min(outputDepth*source.WindowBytes, destination.areaBytes-offset)}
		data, err := sources.ReadFragment(ctx, destination.info.Stripe, int(destination.info.Fragment), extent)
		if err == nil {
			err = destination.send(ctx, offset, data)
		}
		data.Release()
		if err != nil {
			break
		}
		offset = extent.End()
	}
	return offset
}
