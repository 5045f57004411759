package scheduler

import (
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// findImportedGarbageUnix returns planner.Input.ImportedGarbageUnix. A rewrite drops the oldest deletes, so the needles
// that remain are those of the latest.
func (s *Scheduler) findImportedGarbageUnix(view state.View, input *planner.Input) (int64, error) {
	adoptedUnix := max(s.options.State.GetMeta().RebuiltUnix, input.Volume.ReusedUnix)
	// Further fragments, with older garbage, are reported while repairs are held.
	if adoptedUnix == 0 || input.Volume.GarbageSinceUnix != 0 && !input.Now.Before(input.RepairsHeldUntil) {
		return 0, nil
	}
	unpurgedCount := planner.CountUnpurgedDeletes(input)
	if unpurgedCount == 0 {
		return 0, nil
	}
	deleteUnix, err := view.FindDeleteUnix(input.Volume.Volume.ID, unpurgedCount)
	if deleteUnix == 0 || deleteUnix > adoptedUnix {
		return 0, err
	}
	return max(deleteUnix, input.Now.Add(-input.Policy.EraseDeadline).Unix()), err // old tombstones have no exact time
}
