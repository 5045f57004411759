package hedge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayTracksTheQuantileAboveItsMinimum(t *testing.T) {
	policy, random := Policy{Quantile: 0.95, MinDelay: 10 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	const sampleCount = 20_000
	overdueCount := 0
	for range sampleCount {
		latency := time.Duration(random.ExpFloat64() * float64(50*time.Millisecond))
		if latency > policy.GetDelay() {
			overdueCount++
		}
		policy.RecordLatency(latency)
	}
	require.InDelta(t, 0.05, float64(overdueCount)/sampleCount, 0.01)
	for range 1000 {
		policy.RecordLatency(time.Millisecond)
	}
	require.Equal(t, policy.MinDelay, policy.GetDelay())
}

func TestOnlySuccessesRefillTheBudget(t *testing.T) {
	policy := Policy{Quantile: 0.95, MinDelay: time.Millisecond, Percent: 10, Burst: 4}
	require.True(t, policy.TakeTokens(4))
	for range 10 {
		require.False(t, policy.TakeTokens(1))
		policy.RecordLatency(0)
	}
	require.False(t, policy.TakeTokens(2))
	require.True(t, policy.TakeTokens(1))
}

func TestSuccessesDoNotRaiseTheBurst(t *testing.T) {
	policy := Policy{Quantile: 0.95, MinDelay: time.Millisecond, Percent: 5, Burst: 20}
	for range 1000 {
		policy.RecordLatency(0)
	}
	require.True(t, policy.TakeTokens(20))
	require.False(t, policy.TakeTokens(1))
}
