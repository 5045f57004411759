package hedge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetAllowsItsBurstAndThenItsShare(t *testing.T) {
	budget := Budget{Percent: 5, Burst: 20}
	for range 1000 {
		budget.RecordRequest() // requests without hedges must not raise the burst
	}
	hedgeCount := 0
	for budget.TakeHedge() {
		hedgeCount++
	}
	require.Equal(t, 20, hedgeCount)
	for range 1000 {
		if budget.RecordRequest(); budget.TakeHedge() {
			hedgeCount++
		}
	}
	require.Equal(t, 20+50, hedgeCount)
}

func TestEstimatorStartsAtTheFirstSampleAndSmoothsTheRest(t *testing.T) {
	estimator := Estimator{Mean: time.Hour}
	estimator.RecordLatency(10*time.Millisecond, 4)
	require.Equal(t, Estimator{Mean: 10 * time.Millisecond, SampleCount: 1}, estimator)
	estimator.RecordLatency(2*time.Millisecond, 4)
	require.Equal(t, Estimator{Mean: 8 * time.Millisecond, Deviation: 2 * time.Millisecond, SampleCount: 2}, estimator)
}
