package source

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// extentTable is an index without the entries that its holder lists as bad or purged.
type extentTable struct {
	index *index.Index
	// badNeedles is sorted.
	badNeedles []cluster.Sequence
	purged     *roaring.Bitmap
}

// locateNeedle returns an extent of length zero if the needle is outside the index, dropped, purged or bad.
func (t extentTable) locateNeedle(sequence cluster.Sequence) index.Extent {
	if _, isBad := slices.BinarySearch(t.badNeedles, sequence); isBad || t.purged.Contains(uint32(sequence)) {
		return index.Extent{}
	}
	extent, _ := t.index.Locate(sequence)
	return extent
}

// heldShard is one file at a holder.
type heldShard struct {
	holder *holder
	report metadata.ShardReport
	// tables is indexed by data fragment. A replica uses the first.
	tables [cluster.WideWidth]lazy[extentTable]
}

func (h *heldShard) loadTable(ctx context.Context, fragment int) (extentTable, error) {
	return h.tables[fragment].get(func() (extentTable, error) {
		options := h.holder.options
		request := IndexRequest{Volume: options.Volume, Shard: h.report.Info.Shard, Fragment: fragment}
		response, payload, err := callHolder(ctx, h.holder, options.Timeout, ReadIndex, options.Local.ReadIndex, request)
		if err != nil {
			return extentTable{}, err
		}
		defer payload.Release()
		parsed, err := index.Parse(slices.Clone(payload.Bytes))
		if err != nil {
			return extentTable{}, errcode.Errorf(errcode.Corrupt, "index of copy %s: %v", request.Shard, err)
		}
		return extentTable{index: parsed, badNeedles: slices.Sorted(slices.Values(response.BadNeedles)), purged: response.Purged.ToBitmap()}, nil
	})
}

// lowMemoryRequestBytes keeps the inputs of a narrow decode at half the size of the largest record.
const lowMemoryRequestBytes = 2 << 20

func (o *Options) getMaxRequestBytes() int {
	if o.HasLowMemory {
		return lowMemoryRequestBytes
	}
	return iosched.MaxRequestBytes
}

// getDecodeWindowBytes gives the inputs of a decode about the same memory at every width.
func (o *Options) getDecodeWindowBytes(width int) int {
	return max(o.getMaxRequestBytes()*cluster.NarrowWidth/width/WindowBytes, 1) * WindowBytes
}

// readRange returns length bytes of the record area, in as many calls as the holder's pace requires.
func (h *heldShard) readRange(ctx context.Context, offset int64, length int, isDecodeInput bool) (buffer.Ref, error) {
	info := h.report.Info
	request := RangeRequest{Volume: info.Volume, Shard: info.Shard, Priority: h.holder.options.Priority, IsDecodeInput: isDecodeInput}
	if h.holder.distance == OtherSite {
		return h.holder.readAcrossLink(ctx, offset, length, func(ctx context.Context, offset int64, length int) (buffer.Ref, error) {
			piece := request
			piece.Offset, piece.Length = offset, length
			return h.readPrefix(ctx, piece)
		})
	}
	request.IsShared = h.holder.options.SharesReads && info.Form != cluster.ParityFragment // parity changes during a purge
	var whole buffer.Ref
	for filled := 0; filled < length; {
		request.Offset, request.Length = offset+int64(filled), min(length-filled, h.holder.options.getMaxRequestBytes())
		piece, err := h.readPrefix(ctx, request)
		if err != nil {
			whole.Release()
			return buffer.Ref{}, err
		}
		if len(piece.Bytes) == length {
			return piece, nil
		}
		if filled == 0 {
			whole = buffer.Get(length)
		}
		filled += copy(whole.Bytes[filled:], piece.Bytes)
		piece.Release()
	}
	return whole, nil
}

func (h *heldShard) readPrefix(ctx context.Context, request RangeRequest) (buffer.Ref, error) {
	options, info := h.holder.options, h.report.Info
	response, piece, err := callHolder(ctx, h.holder, options.Timeout, ReadShard, options.Local.ReadShard, request)
	if err != nil {
		return buffer.Ref{}, err
	}
	options.CountBytes(h.holder.distance, len(piece.Bytes))
	if len(piece.Bytes) == 0 || len(piece.Bytes) > request.Length ||
		info.Form == cluster.ParityFragment && needle.UpdateChecksum(0, piece.Bytes) != response.Checksum {
		piece.Release()
		return buffer.Ref{}, errcode.Errorf(errcode.Corrupt, "%d bytes at offset %d of copy %s were damaged in transit", request.Length, request.Offset, info.Shard)
	}
	if info.Form == cluster.ParityFragment && !request.IsDecodeInput && (response.HasIntent || response.Purged != h.report.Purged) {
		piece.Release()
		return buffer.Ref{}, errcode.Errorf(errcode.Unavailable, "a purge has changed copy %s since its listing", info.Shard)
	}
	return piece, nil
}
