package source

import (
	"context"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/panics"
)

// AreaReader produces the bytes of a planned record area from verified records, and reads one batch ahead.
type AreaReader struct {
	cancel context.CancelFunc
	// err is set before batches is closed.
	err     error
	batches chan []slot
	// The next byte is at offset consumed within the first record of current.
	current  []slot
	consumed int
}

// OpenArea starts to read a range of the record area that plan describes. The caller must close the reader.
func (s *Set) OpenArea(ctx context.Context, plan *index.Index, extent index.Extent) *AreaReader {
	ctx, cancel := context.WithCancel(ctx)
	area := &AreaReader{cancel: cancel, batches: make(chan []slot)}
	if first, isCovered := plan.Locate(plan.FindSequence(extent.Offset)); isCovered {
		area.consumed = int(extent.Offset - first.Offset)
	}
	go func() {
		defer close(area.batches)
		defer panics.Recover("job", &area.err)
		area.err = s.sendBatches(ctx, plan, extent, area.batches)
	}()
	return area
}

func (s *Set) sendBatches(ctx context.Context, plan *index.Index, extent index.Extent, batches chan<- []slot) error {
	var batch []slot
	var batchBytes int64
	flush := func() error {
		if len(batch) == 0 {
			return nil
		}
		if err := s.fillSlots(ctx, batch); err != nil {
			return err
		}
		batches <- batch // Close drains the channel
		batch, batchBytes = nil, 0
		return nil
	}
	for sequence, planned := range plan.IterateFrom(plan.FindSequence(extent.Offset)) {
		if planned.Offset >= extent.End() {
			break
		}
		if batchBytes+planned.Length > iosched.MaxRequestBytes {
			if err := flush(); err != nil {
				return err
			}
		}
		if planned.Length > 0 {
			batch, batchBytes = append(batch, slot{sequence: sequence, length: planned.Length}), batchBytes+planned.Length
		}
	}
	return flush()
}

// Fill overwrites window with the next bytes of the range. Past the end of the area they are zeros.
func (a *AreaReader) Fill(window []byte) error {
	for len(window) > 0 {
		if len(a.current) == 0 {
			if a.current = <-a.batches; a.current == nil {
				clear(window)
				return a.err
			}
		}
		record := a.current[0].record
		count := copy(window, record.Bytes[a.consumed:])
		window, a.consumed = window[count:], a.consumed+count
		if a.consumed == len(record.Bytes) {
			record.Release()
			a.current, a.consumed = a.current[1:], 0
		}
	}
	return nil
}

// Close ends the reads and releases their memory.
func (a *AreaReader) Close() {
	a.cancel()
	releaseSlots(a.current)
	for batch := range a.batches {
		releaseSlots(batch)
	}
}
