package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
)

func TestBackwardStepOfTheLeaderAndTheNodesDoesNotPostponeTheVote(t *testing.T) {
	const step = 48 * time.Hour
	var assessed assessment
	assessed.Volume, assessed.Now, assessed.ClockSpread = &state.Volume{}, time.Unix(1<<30, 0), step
	var s Scheduler
	s.options.GetExpiryUnixMilli = assessed.Now.UnixMilli
	for lifetime, expectedDelay := range map[time.Duration]time.Duration{time.Minute: time.Minute, 0: commandRetryDelay} {
		assessed.Volume.Volume.ExpiresUnix = uint32(assessed.Now.Add(step + lifetime).Unix())
		require.Equal(t, expectedDelay, s.getExpiryVoteTime(&assessed).Sub(assessed.Now))
	}
}
