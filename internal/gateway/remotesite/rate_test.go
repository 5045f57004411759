package remotesite

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func startInMemory(t *testing.T) *fixture {
	f := newFixture(t)
	f.startMonitor()
	time.Sleep(time.Minute)
	return f
}

func TestProbeRateFallsWithoutRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t)
		measureRate := func(delay time.Duration) int32 {
			time.Sleep(delay + time.Millisecond)
			initialCount := f.first.pingCount.Load() + f.second.pingCount.Load()
			time.Sleep(time.Second)
			return f.first.pingCount.Load() + f.second.pingCount.Load() - initialCount
		}
		f.BeginRequest()
		f.WatchLink()
		require.EqualValues(t, 5, measureRate(time.Minute))
		f.EndRequest()
		require.EqualValues(t, 1, measureRate(time.Second))
		require.EqualValues(t, 1, measureRate(35*time.Second))
		require.Zero(t, measureRate(5*time.Second))
	})
}

func TestCutIsDetectedInTimeAtAnyPhaseOfThePolls(t *testing.T) {
	for name, limit := range map[string]time.Duration{"earlier request": 1300 * time.Millisecond, "new request": 1300 * time.Millisecond, "no request": 3 * time.Second} {
		for delay := time.Millisecond; delay < 3*standbyInterval; delay += 130 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				f := startInMemory(t)
				if name == "earlier request" {
					f.BeginRequest()
				}
				down := f.WatchLink()
				time.Sleep(delay)
				f.first.isFailing.Store(true)
				f.second.isFailing.Store(true)
				if name == "new request" {
					f.BeginRequest()
					f.WatchLink()
				}
				select {
				case <-down:
				case <-time.After(limit + 1):
					t.Errorf("%s: no outage within %v of a cut at %v", name, limit, delay)
				}
			})
		}
	}
}
