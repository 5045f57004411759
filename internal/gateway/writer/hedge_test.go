package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClipIsNotHedgedWithinTheRecentRangeOfLatencies(t *testing.T) {
	policy := newHedgePolicy()
	for _, milliseconds := range []time.Duration{100, 1500, 100, 100, 100} {
		policy.recordLatency(milliseconds * time.Millisecond)
	}
	require.Greater(t, policy.getDelay(4<<20), 1500*time.Millisecond)
	require.Less(t, policy.getDelay(150_000), 250*time.Millisecond)
}

func TestSlowAppendsRaiseTheDelayOnlyIfAHedgeWasNoFaster(t *testing.T) {
	const usual, slow = 20 * time.Millisecond, 400 * time.Millisecond
	policy := newHedgePolicy()
	for _, latency := range []time.Duration{usual, slow} {
		for range maxLatencyWindow {
			policy.recordLatency(latency)
		}
		require.Less(t, policy.getDelay(0), 3*usual)
	}
	policy.raiseReference(slow)
	policy.recordLatency(slow)
	require.Greater(t, policy.getDelay(0), slow)
}
