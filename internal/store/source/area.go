package source

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/panics"
)

// AreaReader produces the bytes of a planned record area from verified records, and reads one batch ahead unless
// Options.HasLowMemory is set.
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
	send := s.sendBatches
	if s.usesPieces() {
		send, area.consumed = s.sendPieces, area.consumed%pieceBytes
	}
	go func() {
		defer close(area.batches)
		defer panics.Recover("job", &area.err)
		area.err = send(ctx, plan, extent, area.batches)
	}()
	return area
}

// sendBatches fills the batches of extent, and sends them in order. After an error it sends no more.
func (s *Set) sendBatches(ctx context.Context, plan *index.Index, extent index.Extent, batches chan<- []slot) error {
	reads, ctx := errgroup.WithContext(ctx)
	// sent has a channel for each batch in progress, which is closed once that batch has been sent.
	var sent []chan struct{}
	for batch := range iterateBatches(plan, extent, iosched.MaxRequestBytes) {
		for len(sent) >= s.getBatchConcurrency() {
			if err := waitUntilClosed(ctx, sent[0]); err != nil {
				return cmp.Or(reads.Wait(), err)
			}
			sent = sent[1:]
		}
		predecessors, isSent := sent, make(chan struct{})
		sent = append(sent, isSent)
		reads.Go(func() (err error) {
			defer panics.Recover("job", &err)
			if err := s.fillBatch(ctx, batch); err != nil {
				return err
			}
			if err := waitUntilClosed(ctx, predecessors...); err != nil {
				releaseSlots(batch)
				return err
			}
			batches <- batch // Close drains the channel
			if s.options.HasLowMemory {
				batches <- []slot{} // Fill receives this once it has released batch
			}
			close(isSent)
			return nil
		})
	}
	return reads.Wait()
}

func waitUntilClosed(ctx context.Context, channels ...chan struct{}) error {
	for _, channel := range channels {
		select {
		case <-channel:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// iterateBatches yields the unfilled slots of the needles that overlap extent. Only a batch of one needle exceeds maxBytes.
func iterateBatches(plan *index.Index, extent index.Extent, maxBytes int64) iter.Seq[[]slot] {
	return func(yield func([]slot) bool) {
		var batch []slot
		var batchBytes int64
		for sequence, planned := range plan.IterateFrom(plan.FindSequence(extent.Offset)) {
			if planned.Offset >= extent.End() {
				break
			}
			if len(batch) > 0 && batchBytes+planned.Length > maxBytes {
				if !yield(batch) {
					return
				}
				batch, batchBytes = nil, 0
			}
			if planned.Length > 0 {
				batch, batchBytes = append(batch, slot{sequence: sequence, length: planned.Length}), batchBytes+planned.Length
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// Fill overwrites window with the next bytes of the range. Past the end of the area they are zeros.
func (a *AreaReader) Fill(window []byte) error {
	for len(window) > 0 {
		for len(a.current) == 0 {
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
