package source

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// pieceBytes bounds what an AreaReader holds of its records after FitMemory has selected pieces.
const pieceBytes = 2 << 20

// splitRecord is a record of more than pieceBytes. It is read whole once to verify it, and then again in pieces.
type splitRecord struct {
	*Set
	planned slot
	// checksums has the CRC32C of each piece of the verified record, or is nil until the first readPiece.
	checksums []uint32
}

// readPiece returns the verified bytes from offset, a multiple of pieceBytes.
func (r *splitRecord) readPiece(ctx context.Context, offset int64) (buffer.Ref, error) {
	piece, sequence := index.Extent{Offset: offset, Length: min(pieceBytes, r.planned.length-offset)}, r.planned.sequence
	if r.isBlank(sequence) {
		data := buffer.Get(int(piece.Length))
		needle.Blank{Key: r.getKey(sequence), Length: r.planned.length}.Fill(data.Bytes, offset, r.options.Salt)
		return data, nil
	}
	if r.checksums == nil {
		return r.readWholeRecord(ctx, piece)
	}
	for candidate := range r.iterateReaders(ctx, sequence, sequence) {
		if table, err := candidate.loadTable(ctx); err == nil && table.locateNeedle(sequence).Length == r.planned.length {
			data, err := candidate.readRange(ctx, table.locateNeedle(sequence).Offset+offset, int(piece.Length))
			if err == nil && r.matchesChecksum(data, offset) {
				return data, nil
			}
			data.Release()
		}
	}
	return r.readWholeRecord(ctx, piece) // which calls the failed holders again, and reports damage
}

func (r *splitRecord) matchesChecksum(data buffer.Ref, offset int64) bool {
	return needle.UpdateChecksum(0, data.Bytes) == r.checksums[offset/pieceBytes]
}

// readWholeRecord returns a copy of one piece. The areas of a Set take turns, so that one whole record is in memory.
func (r *splitRecord) readWholeRecord(ctx context.Context, piece index.Extent) (buffer.Ref, error) {
	if err := r.wholeRecords.Acquire(ctx, 1); err != nil {
		return buffer.Ref{}, err
	}
	defer r.wholeRecords.Release(1)
	slots := []slot{r.planned}
	if err := r.fillSlots(ctx, slots); err != nil {
		return buffer.Ref{}, err
	}
	defer releaseSlots(slots)
	record := slots[0].record.Bytes
	if r.checksums == nil {
		for part := range slices.Chunk(record, pieceBytes) {
			r.checksums = append(r.checksums, needle.UpdateChecksum(0, part))
		}
	}
	data := buffer.Get(int(piece.Length))
	if copy(data.Bytes, record[piece.Offset:]); !r.matchesChecksum(data, piece.Offset) {
		data.Release()
		return buffer.Ref{}, errcode.Errorf(errcode.Unavailable, "two reads of needle %s differ at offset %d", r.getKey(r.planned.sequence), piece.Offset)
	}
	return data, nil
}

// sendPieces is sendBatches for an area that holds at most pieceBytes. A piece travels as a batch of one slot.
func (s *Set) sendPieces(ctx context.Context, plan *index.Index, extent index.Extent, batches chan<- []slot) error {
	sendBatch := func(batch []slot) {
		batches <- batch    // Close drains the channel
		batches <- []slot{} // Fill receives this once it has released batch
	}
	for batch := range iterateBatches(plan, extent, pieceBytes) {
		if batch[0].length <= pieceBytes {
			if err := s.fillBatch(ctx, batch); err != nil {
				return err
			}
			sendBatch(batch)
			continue
		}
		located, _ := plan.Locate(batch[0].sequence)
		record, start := splitRecord{Set: s, planned: batch[0]}, max(extent.Offset-located.Offset, 0)
		for offset := start - start%pieceBytes; offset < min(located.Length, extent.End()-located.Offset); offset += pieceBytes {
			data, err := record.readPiece(ctx, offset)
			if err != nil {
				return err
			}
			sendBatch([]slot{{record: data}})
		}
	}
	return nil
}
