package source

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// ListPurgedNeedles returns the needles that any fragment of stripe has purged, as far as their holders answer.
func (s *Set) ListPurgedNeedles(ctx context.Context, stripe cluster.Stripe) *roaring.Bitmap {
	purged := roaring.New()
	for shard := range s.iterateFragments(ctx, stripe) {
		if shard.report.Purged.Count == 0 {
			continue
		}
		if table, err := shard.loadTable(ctx, int(shard.report.Info.Fragment)%stripe.GetWidth()); err == nil {
			purged.Or(table.purged)
		}
	}
	return purged
}

// ListUnreadableNeedles is ListPurgedNeedles without the needles that a lagging data fragment still has.
func (s *Set) ListUnreadableNeedles(ctx context.Context, stripe cluster.Stripe) *roaring.Bitmap {
	unreadable := s.ListPurgedNeedles(ctx, stripe)
	for shard := range s.iterateFragments(ctx, stripe) {
		if shard.report.Info.Form == cluster.ParityFragment || unreadable.IsEmpty() {
			continue
		}
		if table, err := shard.loadTable(ctx, int(shard.report.Info.Fragment)); err == nil {
			stored := roaring.Flip(table.purged, uint64(table.index.GetFirst()), uint64(table.index.GetEnd()))
			unreadable.AndNot(stored)
		}
	}
	return unreadable
}

// UseBlankRecords makes each AreaReader produce blank records for purged, without reading them. None may be open.
func (s *Set) UseBlankRecords(purged *roaring.Bitmap) {
	s.blanks, s.blankSummary = purged, metadata.NewPurgeSummary(purged)
}

func (s *Set) isBlank(sequence cluster.Sequence) bool {
	return s.blanks != nil && s.blanks.Contains(uint32(sequence))
}

// fillBatch is fillSlots with the blank records of UseBlankRecords.
func (s *Set) fillBatch(ctx context.Context, slots []slot) error {
	blankCount := 0
	for position, planned := range slots {
		if s.isBlank(planned.sequence) {
			slots[position].record = buffer.Get(int(planned.length))
			needle.Blank{Key: s.getKey(planned.sequence), Length: planned.length}.Fill(slots[position].record.Bytes, 0, s.options.Salt)
			blankCount++
		}
	}
	if blankCount == len(slots) {
		return nil
	}
	return s.fillSlots(ctx, slots)
}

// loadDecoder returns the purge state of a decoding reader's parity inputs.
func (r reader) loadDecoder(ctx context.Context) (decoder erasure.PurgedStripe, _ error) {
	last := r.inputs[len(r.inputs)-1]
	decoder.Volume, decoder.Salt = last.holder.options.Volume, last.holder.options.Salt
	for _, input := range r.inputs {
		if info := input.report.Info; info.Form == cluster.ParityFragment && input.report.Purged.Count > 0 {
			table, _ := input.loadTable(ctx, r.fragment) // without it, only an unfinished purge fails the verification
			decoder.Purged[int(info.Fragment)-len(r.inputs)] = table.purged
		}
	}
	for fragment := 0; fragment < len(r.inputs) && decoder.HasPurgedNeedles(); fragment++ {
		table, err := last.loadTable(ctx, fragment)
		if err != nil {
			return decoder, err
		}
		decoder.Indexes = append(decoder.Indexes, table.index)
	}
	return decoder, nil
}
