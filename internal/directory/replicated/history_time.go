package replicated

import (
	"slices"
	"time"
)

// GetLatestTime returns the later of the site's time and the date of a new tombstone.
func (s *State) GetLatestTime() time.Time {
	return slices.MaxFunc([]time.Time{s.GetSiteTime(), s.GetDeleteTime()}, time.Time.Compare)
}
