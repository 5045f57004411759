package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestJobsVerificationEndsWhenTheRemovalWaitsForAStore(t *testing.T) {
	s, e := &Scheduler{}, &entry{removal: removalProgress{verified: []state.ShardKey{{Shard: 1, Disk: 2}}}}
	countVerified := func(removal *planner.Removal) int {
		s.scheduleRemoval(e, &assessment{Input: planner.Input{Now: time.Now(), Volume: &state.Volume{FeedVersion: 1}}, Decision: planner.Decision{HasSurplus: true, Removal: removal}})
		return len(e.removal.verified)
	}
	require.Equal(t, 1, countVerified(&planner.Removal{}))
	require.Zero(t, countVerified(nil))
	require.Zero(t, countVerified(&planner.Removal{}))
}
