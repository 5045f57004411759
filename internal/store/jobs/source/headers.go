package source

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/rpc"
)

// ReadHeader returns the verified header of one needle, without reading its content.
func (s *Set) ReadHeader(ctx context.Context, sequence cluster.Sequence) (needle.Header, error) {
	key := s.getKey(sequence)
	for candidate := range s.iterateReaders(ctx, sequence, sequence) {
		table, err := candidate.loadTable(ctx)
		if err != nil {
			continue
		}
		extent := table.locateNeedle(sequence)
		if extent.Length == 0 {
			continue
		}
		data, err := candidate.readRange(ctx, extent.Offset, needle.HeaderSize)
		if err != nil {
			continue
		}
		header, err := needle.ParseHeader(data.Bytes, s.options.Salt)
		data.Release()
		if err == nil && header.Key == key {
			return header, nil
		}
	}
	return needle.Header{}, s.newMissingError(ctx, "the header of needle "+key.String())
}

// FindEnd returns the length of the longest copy in the site, for a volume that has no final length. It fails
// with rpc.ErrNotHeld if every holder answers that it has none.
func (s *Set) FindEnd(ctx context.Context) (end cluster.Sequence, err error) {
	hasCopy := false
	for distance := range OtherSite {
		for _, held := range s.loadTier(ctx, distance).copies {
			if !held.report.Damaged {
				end, hasCopy = max(end, held.report.End), true
			}
		}
	}
	switch {
	case hasCopy:
		return end, nil
	case ctx.Err() == nil && s.FindFailure() == nil:
		return 0, rpc.ErrNotHeld
	}
	return 0, s.newMissingError(ctx, "volume "+s.options.Volume.String())
}
