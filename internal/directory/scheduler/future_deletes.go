package scheduler

import (
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sitetime"
)

// planRedating returns nil unless some trash was dated before the elapsed time was set back, or by wrong wall clocks
// under cluster version 3. It would otherwise stay until that date.
func (s *Scheduler) planRedating(view state.View, input *planner.Input) (state.Command, error) {
	if !input.HasTrash() || s.options.State.GetMeta().Time.Count.Certainty != sitetime.Exact {
		return nil, nil
	}
	latestUnix, err := view.GetLatestDeleteUnix(input.Volume.Volume.ID)
	if now := s.options.State.GetDeleteTime(); latestUnix > now.Add(sitetime.Tolerance).Unix() {
		return state.RedateTombstones{Volume: input.Volume.Volume.ID, NowUnix: now.Unix()}, err
	}
	return nil, err
}
