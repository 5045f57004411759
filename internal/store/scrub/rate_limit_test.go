package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateLimitSpacesShardsAndBoundsTheCatchUp(t *testing.T) {
	start, limit, unlimited := time.Unix(1e9, 0), rateLimit{bytesPerSecond: 1000}, rateLimit{}
	limit.chargeShard(60_000, start)
	require.Equal(t, start.Add(time.Minute-maxCatchUpTime), limit.nextStart)
	limit.chargeShard(60_000, limit.nextStart.Add(time.Second))
	require.Equal(t, start.Add(2*time.Minute-maxCatchUpTime), limit.nextStart, "a late start does not lower the rate")
	unlimited.chargeShard(60_000, start)
	require.Zero(t, unlimited.nextStart)
}
