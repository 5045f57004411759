package resync

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/protocol"
)

var start = time.Unix(1_800_000_000, 0)

func newSurvey(id cluster.VolumeID, age time.Duration, spareCount int, isDegraded bool) protocol.VolumeSurvey {
	return protocol.VolumeSurvey{
		VolumeRedundancy: protocol.VolumeRedundancy{Volume: id, SpareCount: spareCount, IsDegraded: isDegraded}, SizeBytes: 1e9, WrittenUnix: start.Add(-age).Unix(),
	}
}

func newSite(capacityBytes int64) Site {
	return Site{Site: space.Site{CapacityBytes: capacityBytes, FreeBytes: capacityBytes, MachineCount: 200}, IsLinkUp: true}
}

// newPreparedController returns a controller that can start jobs at start.
func newPreparedController(site Site, surveys ...protocol.VolumeSurvey) *Controller {
	c := NewController()
	for _, survey := range surveys {
		c.AddVolume(survey.Volume)
		c.MarkReady(survey.Volume)
	}
	c.TakeSurveyBatch()
	c.RecordSurvey(protocol.SurveyResponse{Volumes: surveys})
	c.ObserveSite(site, start.Add(-maxPreparation))
	return c
}

func listEqualSurveys(count int) (surveys []protocol.VolumeSurvey) {
	for index := range count {
		surveys = append(surveys, newSurvey(cluster.VolumeID(index+1), 0, 2, false))
	}
	return surveys
}

func (c *Controller) startJobs(now time.Time) (started []cluster.VolumeID) {
	c.DispatchJobs(now, func(id cluster.VolumeID) Outcome {
		started = append(started, id)
		return Started
	})
	return started
}

func TestOrderIsByRiskAndThenByAge(t *testing.T) {
	c := newPreparedController(newSite(1e15),
		newSurvey(6, 0, -1, true), newSurvey(4, 2*day, 2, false), newSurvey(5, 400*day, 2, false),
		newSurvey(3, 10*day, 1, false), newSurvey(2, 100*day, 1, true), newSurvey(1, 900*day, 0, true))
	expectedGroups := []protocol.AgeGroup{
		{Age: "day", ByteCount: 1e9}, {Age: "week", ByteCount: 1e9}, {Age: "month", ByteCount: 1e9}, {Age: "year", ByteCount: 1e9}, {Age: "older", ByteCount: 2e9},
	}
	require.Equal(t, expectedGroups, c.GetStatus(start).BytesByAge)
	require.Equal(t, []cluster.VolumeID{1, 2, 3, 4, 5, 6}, c.startJobs(start))
	for id := range cluster.VolumeID(7) {
		c.RemoveVolume(id)
	}
	require.Nil(t, c.GetStatus(start))
}

func TestOrderFollowsLossesAndRepairsInTheOtherSite(t *testing.T) {
	c := newPreparedController(newSite(1e15), newSurvey(1, day, 2, false), newSurvey(2, 2*day, 0, true), newSurvey(3, 3*day, 2, false))
	require.Equal(t, []cluster.VolumeID{2}, c.TakeSurveyBatch())
	c.RecordSurvey(protocol.SurveyResponse{
		Volumes:  []protocol.VolumeSurvey{newSurvey(2, 2*day, 2, false)},
		Degraded: []protocol.VolumeRedundancy{{Volume: 3, SpareCount: 1, IsDegraded: true}, {Volume: 99, IsDegraded: true}},
	})
	require.Equal(t, []cluster.VolumeID{3, 1, 2}, c.startJobs(start))
}

func TestVolumeOfUnknownSizeWaitsForALimitedNumberOfSurveys(t *testing.T) {
	open := protocol.VolumeSurvey{VolumeRedundancy: protocol.VolumeRedundancy{Volume: 1}, IsOpen: true}
	c := newPreparedController(newSite(1e15), open)
	for range maxOpenSurveys {
		require.Empty(t, c.startJobs(start))
		require.Equal(t, []cluster.VolumeID{1}, c.TakeSurveyBatch())
		c.RecordSurvey(protocol.SurveyResponse{Volumes: []protocol.VolumeSurvey{open}})
	}
	require.Len(t, c.startJobs(start), 1)
}

func TestOldVolumesNeedLessSpaceInASiteWithWideStripes(t *testing.T) {
	for allowsWideStripes, expectedBytes := range map[bool]float64{false: 3e9, true: 2.7e9} {
		site := newSite(1e12)
		site.AllowsWideStripes, site.WideBeforeUnix = allowsWideStripes, start.Add(-180*day).Unix()
		c := newPreparedController(site, newSurvey(1, 179*day, 2, false), newSurvey(2, 181*day, 2, false))
		require.InDelta(t, expectedBytes, c.getBacklogBytes(), 1)
	}
}

func TestJobsLeaveTheReserveOfUploads(t *testing.T) {
	const capacityBytes, volumeStoredBytes = 300e9, 1.5e9
	for name, testCase := range map[string]struct {
		volumeCount, expectedCount    int
		usedBytes, dailyAppendedBytes int64
		leaderAge                     time.Duration
		reserveDays                   *int
	}{
		"all volumes fit":         {volumeCount: 179, expectedCount: 179},
		"new leader":              {volumeCount: 500, expectedCount: 100},
		"no uploads":              {volumeCount: 500, leaderAge: day, expectedCount: 180},
		"21 days of 3 GB":         {volumeCount: 500, leaderAge: day, dailyAppendedBytes: 4e9, expectedCount: (capacityBytes - 63e9) / volumeStoredBytes},
		"40 days of 3 GB":         {volumeCount: 500, leaderAge: day, dailyAppendedBytes: 4e9, reserveDays: new(40), expectedCount: 120},
		"uploads fill it daily":   {volumeCount: 500, leaderAge: day, dailyAppendedBytes: capacityBytes, expectedCount: 100},
		"no reserve":              {volumeCount: 500, reserveDays: new(0), expectedCount: 200},
		"last volume of the site": {volumeCount: 1, usedBytes: 0.92 * capacityBytes, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			site, now := newSite(capacityBytes), start.Add(testCase.leaderAge)
			c := newPreparedController(site, listEqualSurveys(testCase.volumeCount)...)
			site.FreeBytes, site.AppendedBytes, site.Limits.ReserveDays = capacityBytes-testCase.usedBytes, testCase.dailyAppendedBytes, testCase.reserveDays
			c.ObserveSite(site, now)
			require.Len(t, c.startJobs(now), testCase.expectedCount)
			status := c.GetStatus(now)
			require.Equal(t, testCase.expectedCount < testCase.volumeCount, status.State == protocol.ResyncWaitingForSpace)
			if name == "21 days of 3 GB" {
				require.InDelta(t, 21, *status.DaysUntilFull, 0.1)
			}
		})
	}
}

func TestUnusedBudgetAdmitsFurtherJobs(t *testing.T) {
	site := newSite(1e15)
	site.Limits.LinkBitsPerSecond = new(int64(100e6))
	c := newPreparedController(site, listEqualSurveys(5)...)
	require.Len(t, c.startJobs(start), 1)
	require.Len(t, c.startJobs(start.Add(probeInterval)), 1, "the first job is stalled")
	now := start.Add(2 * probeInterval)
	for range 10 {
		c.Throttle.GrantBytes(now)
	}
	require.Empty(t, c.startJobs(now))
}

func TestGrantsFollowAChangedBudget(t *testing.T) {
	site, now := newSite(1e15), start
	c := newPreparedController(site, listEqualSurveys(1)...)
	for _, bitsPerSecond := range []int64{800e9, 100e6, 10e9} {
		site.Limits.LinkBitsPerSecond = &bitsPerSecond
		for end := now.Add(3 * rateWindow); now.Before(end); now = now.Add(c.Throttle.GrantBytes(now).Delay) {
			c.ObserveSite(site, now)
		}
		require.InEpsilon(t, bitsPerSecond, c.GetStatus(now).BitsPerSecond, 0.01)
	}
}

func TestNoJobStartsWithoutTheLinkOrDuringTheAdoption(t *testing.T) {
	for expected, edit := range map[protocol.ResyncState]func(*Site){
		protocol.ResyncWaitingForLink: func(site *Site) { site.IsLinkUp = false },
		protocol.ResyncPreparing:      func(site *Site) { site.IsHeld = true },
	} {
		site := newSite(1e15)
		edit(&site)
		c := newPreparedController(site, listEqualSurveys(1)...)
		require.Empty(t, c.startJobs(start))
		require.Equal(t, expected, c.GetStatus(start).State)
	}
}

var queuedVolumeCount = flag.Int("resync.volumes", 1_000_000, "volumes of BenchmarkQueue")

func BenchmarkQueue(b *testing.B) {
	for b.Loop() {
		c := NewController()
		for id := range cluster.VolumeID(*queuedVolumeCount) {
			c.AddVolume(id)
			c.MarkReady(id)
		}
		for c.isCounting() {
			var response protocol.SurveyResponse
			for _, id := range c.TakeSurveyBatch() {
				response.Volumes = append(response.Volumes, newSurvey(id, rand.N(5*365*day), 2, false))
			}
			c.RecordSurvey(response)
		}
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		statusStart := time.Now()
		b.ReportMetric(float64(memory.HeapAlloc)/float64(c.GetStatus(start).VolumeCount), "bytes/volume")
		b.ReportMetric(float64(time.Since(statusStart).Microseconds()), "us/status")
	}
}
