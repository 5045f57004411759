package scheduler

import (
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// findImportedGarbageUnix returns planner.Input.ImportedGarbageUnix. A rewrite drops the oldest deletes, so the needles
// that remain are those of the latest.
func (s *Scheduler) findImportedGarbageUnix(view state.View, input *planner.Input) (int64, error) {
	rebuiltUnix := s.options.State.GetMeta().RebuiltUnix
	// Further fragments, with older garbage, are reported while repairs are held.
	if rebuiltUnix == 0 || input.Volume.GarbageSinceUnix != 0 && !input.Now.Before(input.RepairsHeldUntil) {
		return 0, nil
	}
	unerasedCount := planner.CountUnerasedDeletes(input)
	if unerasedCount == 0 {
		return 0, nil
	}
	deleteUnix, err := view.FindDeleteUnix(input.Volume.Volume.ID, unerasedCount)
	if deleteUnix == 0 || deleteUnix > rebuiltUnix {
		return 0, err
	}
	return max(deleteUnix, input.Now.Add(-input.Policy.EraseDeadline).Unix()), err // old tombstones have no exact time
}
