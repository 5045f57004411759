package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/clock"
)

func TestSiteTimeIgnoresAStepUnlessItCorrectsAnUnconfirmedStart(t *testing.T) {
	const day, dark = 24 * time.Hour, time.Duration(-1)
	// An observation with machineCount 0 is another member's time.
	type observation struct {
		site, peer, suspended time.Duration
		machineCount          int
	}
	agreed := observation{machineCount: 3}
	for name, test := range map[string]struct {
		observations []observation
		expected     time.Duration
	}{
		"site steps ahead":            {[]observation{agreed, {site: day, machineCount: 3}}, 0},
		"site steps back":             {[]observation{agreed, {site: -day, machineCount: 3}}, 0},
		"peer restarts after a step":  {[]observation{agreed, {site: day, peer: day, machineCount: 4}}, 0},
		"step while the peer is dark": {[]observation{{peer: dark, machineCount: 3}, {site: day, peer: dark, machineCount: 3}}, 0},
		"new leader after a step":     {[]observation{{peer: dark}, {site: day, peer: dark, machineCount: 3}}, 0},
		"drift is corrected": {[]observation{
			agreed, {site: 4 * time.Second, machineCount: 3}, {site: 8 * time.Second, machineCount: 3}, {site: 12 * time.Second, machineCount: 3}, agreed,
		}, 0},
		"drift of both sites is corrected in one": {[]observation{
			{site: -7 * time.Second, peer: -3 * time.Second, machineCount: 3}, {peer: -3 * time.Second, machineCount: 3},
		}, 0},
		"drift is corrected while the peer is dark": {[]observation{
			agreed, {site: 4 * time.Second, peer: dark, machineCount: 3}, {site: 8 * time.Second, peer: dark, machineCount: 3},
			{site: 12 * time.Second, peer: dark, machineCount: 3}, {peer: dark, machineCount: 3}, agreed,
		}, 0},
		"wrong start is corrected":      {[]observation{{site: day, machineCount: 3}, agreed}, 0},
		"wrong machines report first":   {[]observation{{site: day, peer: dark, machineCount: 2}, {peer: dark, machineCount: 3}}, 0},
		"heartbeats are delayed":        {[]observation{agreed, {site: -4 * time.Second, machineCount: 3}, {site: -8 * time.Second, machineCount: 3}, agreed}, 0},
		"all machines were suspended":   {[]observation{agreed, {site: day, peer: dark, suspended: day, machineCount: 3}}, day},
		"one suspension is no new time": {[]observation{agreed, {suspended: day, machineCount: 3}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var current observation
			readInstant := func() clock.Instant { return clock.Instant(time.Now().UnixNano()).Add(current.suspended) }
			steady := SteadyClock{Local: clock.Clock{ReadInstant: readInstant}, Peer: &PolledClock{}}
			require.Zero(t, steady.FilterMedian(time.Now().UnixMilli(), 3), "before the other members were asked")
			steady.inheritTime(0)
			var unixMilli int64
			for _, current = range test.observations {
				time.Sleep(time.Second)
				now := time.Now()
				if steady.Peer.latest.Store(nil); current.peer != dark {
					steady.Peer.latest.Store(&clockSample{unixMilli: now.Add(current.peer).UnixMilli(), takenAt: now})
				}
				if reading := now.Add(current.site).UnixMilli(); current.machineCount == 0 {
					steady.inheritTime(reading)
				} else {
					unixMilli = steady.FilterMedian(reading, current.machineCount)
				}
			}
			require.Equal(t, test.expected, time.Until(time.UnixMilli(unixMilli)), name)
		})
	}
}

func TestTrashGoesByTheOtherSitesTimeToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steady, now := SteadyClock{Peer: &PolledClock{}}, time.Now()
		steady.Peer.latest.Store(&clockSample{unixMilli: now.UnixMilli(), takenAt: now})
		earlier, later := steady.GetCorrection(now.Add(-time.Hour))
		require.Equal(t, []time.Duration{time.Hour, time.Hour}, []time.Duration{earlier, later}, "without a site time")
		steady.inheritTime(now.Add(time.Hour).UnixMilli())
		earlier, later = steady.GetCorrection(now)
		require.Equal(t, []time.Duration{0, time.Hour}, []time.Duration{earlier, later}, "with a site time that is ahead")
	})
}
