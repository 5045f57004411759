package objects

import (
	"errors"

	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/sys/panics"
)

// PreloadSegments verifies the remaining segments of an object of one needle, so that a failure precedes the response's
// status. It takes only spare memory, and leaves the segments for which there is none to ReadPieces.
func (d *Download) PreloadSegments() (err error) {
	defer panics.Recover("request", &err)
	for offset := d.currentRange.End; !d.id.IsManifest && offset < d.unread.End; {
		loaded, err := d.service.openSharedSegment(d.ctx, d.planSegment(offset), spareMemoryOnly)
		if errors.Is(err, limiter.ErrOverloaded) {
			return nil
		} else if err != nil {
			return err
		}
		d.preloaded, offset = append(d.preloaded, loaded), int64(loaded.query.Content.End())
	}
	return nil
}

// releasePreloaded releases the preloaded segments that begin at or before offset.
func (d *Download) releasePreloaded(offset int64) {
	for ; len(d.preloaded) > 0 && int64(d.preloaded[0].query.Content.Offset) <= offset; d.preloaded = d.preloaded[1:] {
		d.preloaded[0].release()
	}
}
