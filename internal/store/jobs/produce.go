package jobs

import (
	"context"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/erasure"
	"github.com/mipic/haystore/internal/index"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store/jobs/source"
)

// windowBytes is the unit in which record areas are assembled, encoded and sent to targets.
const windowBytes = 1 << 20

// window holds the same range of each record area. An area that is not produced has an empty reference.
type window [cluster.StripeFragments]buffer.Ref

func (w window) release() {
	for _, data := range w {
		data.Release()
	}
}

// produceWindows assembles a range of the areas that indexes describes from verified records, and lends each
// window to consume. A nil index is skipped. If there is none, the windows include parity.
func produceWindows(
	ctx context.Context, sources *source.Set, indexes [cluster.DataFragments]*index.Index, extent index.Extent,
	consume func(offset int64, produced window) error,
) error {
	var areas [cluster.DataFragments]*source.AreaReader
	for fragment, planned := range indexes {
		if planned != nil {
			areas[fragment] = sources.OpenArea(ctx, planned, extent)
			defer areas[fragment].Close()
		}
	}
	for offset := extent.Offset; offset < extent.End(); {
		length := min(windowBytes, extent.End()-offset)
		produced, err := fillWindow(areas, int(length))
		if err == nil {
			err = consume(offset, produced)
		}
		produced.release()
		if err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// fillWindow returns a window that must be released even after an error.
func fillWindow(areas [cluster.DataFragments]*source.AreaReader, length int) (produced window, err error) {
	var ranges erasure.Ranges
	hasAllData := true
	for fragment, area := range areas {
		if area == nil {
			hasAllData = false
			continue
		}
		produced[fragment] = buffer.Get(length)
		ranges[fragment] = produced[fragment].Bytes
		if err := area.Fill(ranges[fragment]); err != nil {
			return produced, err
		}
	}
	if !hasAllData {
		return produced, nil
	}
	for fragment := cluster.DataFragments; fragment < cluster.StripeFragments; fragment++ {
		produced[fragment] = buffer.Get(length)
		ranges[fragment] = produced[fragment].Bytes
	}
	return produced, erasure.Encode(ranges)
}

// produceOutputs feeds every output its whole record area.
func produceOutputs(ctx context.Context, planned *plan, sources *source.Set, outputs []*output) error {
	var start, end int64
	for _, destination := range outputs {
		end = max(end, destination.areaBytes)
	}
	if planned.job.Kind == rpc.RebuildFragments && len(outputs) == 1 && outputs[0].info.Form == cluster.ParityFragment {
		start = copyParity(ctx, sources, outputs[0])
	}
	if start == end {
		return nil
	}
	return produceWindows(ctx, sources, planned.indexes, index.Extent{Offset: start, Length: end - start}, func(offset int64, produced window) error {
		for _, destination := range outputs {
			if err := destination.send(ctx, offset, produced[destination.info.Fragment]); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyParity feeds destination from an existing copy of the same fragment, which takes a quarter of the reads
// that encoding does. It returns the offset at which that stopped working, if it ever did.
func copyParity(ctx context.Context, sources *source.Set, destination *output) (offset int64) {
	for offset < destination.areaBytes {
		extent := index.Extent{Offset: offset, Length: min(outputDepth*windowBytes, destination.areaBytes-offset)}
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
