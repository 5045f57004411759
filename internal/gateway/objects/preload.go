package objects

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/panics"
)

// PreloadSegments verifies the remaining segments of an object of one needle, so that a failure precedes the response's
// status. It takes only spare memory, and ends after timeout. It leaves the other segments to ReadPieces.
// With mayLeaveEarly it reads nothing if that would take more than the one segment of a prefetch.
func (d *Download) PreloadSegments(timeout time.Duration, mayLeaveEarly bool) (err error) {
	if d.id.IsManifest || d.currentRange.End >= d.unread.End || timeout <= 0 ||
		mayLeaveEarly && int64(d.planSegment(d.currentRange.End).Content.End()) < d.unread.End {
		return nil
	}
	defer panics.Recover("request", &err)
	ctx, cancel := context.WithCancel(d.ctx) // without a deadline, which calls would pass on to the stores
	defer cancel()
	defer time.AfterFunc(timeout, cancel).Stop()
	for offset := d.currentRange.End; offset < d.unread.End && ctx.Err() == nil; {
		loaded, err := d.service.openSharedSegment(ctx, d.planSegment(offset), spareMemoryOnly)
		if errors.Is(err, limiter.ErrOverloaded) || err != nil && ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		d.preloaded, offset = append(d.preloaded, loaded), int64(loaded.query.Content.End())
	}
	return nil
}

// spillPreloaded frees contended memory also if the spool fails. ReadPieces then reads those segments again.
func (d *Download) spillPreloaded() {
	for index := range d.preloaded {
		loaded := &d.preloaded[index]
		if loaded.spill(d.service.Spool); loaded.isInMemory && loaded.grant.IsContended() {
			d.releasePreloaded(d.id.Size)
			return
		}
	}
}

// releasePreloaded releases the preloaded segments that begin at or before offset.
func (d *Download) releasePreloaded(offset int64) {
	for ; len(d.preloaded) > 0 && int64(d.preloaded[0].query.Content.Offset) <= offset; d.preloaded = d.preloaded[1:] {
		d.preloaded[0].release()
	}
}
