package source

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// HeaderPageDuration ends a page early, so that a busy disk shortens pages rather than makes calls time out.
const HeaderPageDuration = time.Second

// A read of one header continues to the later ones that are at most this far from it, which is faster than another request.
const (
	hardDiskHeaderSpan = iosched.SeekEquivalentBytes
	flashHeaderSpan    = 32 << 10
)

// ReadShardHeaders ends early after HeaderPageDuration if it has a header, and before a range that it cannot read.
func (s shardServer) ReadShardHeaders(ctx context.Context, request HeadersRequest) (_ protocol.Empty, headers buffer.Ref, _ error) {
	shard, offsets := s.store.FindShardByID(request.Volume, request.Shard), request.Offsets
	switch {
	case shard == nil:
		return protocol.Empty{}, headers, errcode.ErrNotHeld
	case len(offsets) == 0 || offsets[0] < 0 || !slices.IsSorted(offsets):
		return protocol.Empty{}, headers, errcode.Errorf(errcode.Invalid, "request has %d offsets, expected at least one, ascending from 0", len(offsets))
	}
	maxSpan := int64(hardDiskHeaderSpan)
	if shard.Disk.IsFlash {
		maxSpan = flashHeaderSpan
	}
	for start := time.Now(); len(offsets) > 0 && (len(headers.Bytes) == 0 || time.Since(start) < HeaderPageDuration); {
		count := 1
		for count < len(offsets) && offsets[count]-offsets[0] <= maxSpan {
			count++
		}
		_, span, err := s.ReadShard(ctx, RangeRequest{
			Volume: request.Volume, Shard: request.Shard, Priority: request.Priority,
			Offset: offsets[0], Length: int(offsets[count-1]-offsets[0]) + needle.HeaderSize,
		})
		switch {
		case errcode.GetCode(err) == errcode.Corrupt && maxSpan > 0:
			maxSpan = 0 // the bad sector may lie between the headers
			continue
		case err != nil && len(headers.Bytes) == 0:
			return protocol.Empty{}, headers, err
		case err != nil:
			return protocol.Empty{}, headers, nil
		}
		for _, offset := range offsets[:count] {
			headers.Bytes = append(headers.Bytes, span.Bytes[offset-offsets[0]:][:needle.HeaderSize]...)
		}
		span.Release()
		offsets = offsets[count:]
	}
	return protocol.Empty{}, headers, nil
}
