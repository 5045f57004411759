package scheduler

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// ListPurgeableNeedles returns the garbage of a volume that trash_retention no longer protects. It is safe for concurrent use.
func (s *Scheduler) ListPurgeableNeedles(view state.View, volume *state.Volume) (_ *roaring.Bitmap, err error) {
	input := planner.Input{Policy: s.options.Policy, Now: s.options.Clock.GetWallTime()}
	input.ClockCorrection, _ = s.options.State.GetClockCorrection(input.Now)
	if input.Tombstones, input.Trash, err = view.GetTrash(volume.Volume.ID, input.GetTrashSinceUnix(), math.MaxInt64); err != nil {
		return nil, err
	}
	return planner.ListGarbage(volume, input.ListPurgeable()), nil
}
