package source

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// WindowBytes is the unit in which record areas are assembled, encoded and sent to targets.
const WindowBytes = 1 << 20

// Window holds the same range of each record area. An area that is not produced has an empty reference.
type Window [cluster.WideFragments]buffer.Ref

// Release releases every area's range.
func (w Window) Release() {
	for _, data := range w {
		data.Release()
	}
}

// ProduceWindows assembles a range of the areas that indexes describes from verified records, and lends each
// window to consume. A nil index is skipped. If there is none, and indexes is that of a stripe, the windows include parity.
func ProduceWindows(
	ctx context.Context, sources *Set, indexes []*index.Index, extent index.Extent,
	consume func(offset int64, produced Window) error,
) error {
	areas := make([]*AreaReader, len(indexes))
	for fragment, planned := range indexes {
		if planned != nil {
			areas[fragment] = sources.OpenArea(ctx, planned, extent)
			defer areas[fragment].Close()
		}
	}
	for offset := extent.Offset; offset < extent.End(); {
		length := min(WindowBytes, extent.End()-offset)
		produced, err := fillWindow(areas, int(length))
		if err == nil {
			err = consume(offset, produced)
		}
		produced.Release()
		if err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// fillWindow returns a window that must be released even after an error.
func fillWindow(areas []*AreaReader, length int) (produced Window, err error) {
	ranges, hasAllData := erasure.NewRanges(len(areas)), len(areas) >= cluster.NarrowWidth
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
	for fragment := len(areas); fragment < len(ranges); fragment++ {
		produced[fragment] = buffer.Get(length)
		ranges[fragment] = produced[fragment].Bytes
	}
	return produced, erasure.Encode(ranges)
}
