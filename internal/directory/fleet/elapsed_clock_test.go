package fleet

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// openElapsedClockWithOffset starts a leader whose site's time is ahead by siteOffset, and whose peer has no time.
func openElapsedClockWithOffset(fileSystem vfs.FS, siteOffset time.Duration) *ElapsedClock {
	site := &SteadyClock{Peer: &PolledClock{}}
	site.inheritTime(time.Now().Add(siteOffset).UnixMilli())
	elapsed := OpenElapsedClock(site, fileSystem, "/", slog.New(slog.DiscardHandler))
	elapsed.takePeerTime(0)
	elapsed.InitializeTime()
	return elapsed
}

func runForOneHour(t *testing.T, elapsed *ElapsedClock, version cluster.Version) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour+time.Millisecond)
	defer cancel()
	elapsed.SavePeriodically(ctx, func() cluster.Version { return version })
}

func TestElapsedTimeOmitsAGapUntilItIsConfirmedOrAccepted(t *testing.T) {
	const gap = 480 * time.Hour
	for name, endGap := range map[string]func(*testing.T, vfs.FS, *ElapsedClock) *ElapsedClock{
		"a leader has counted it": func(_ *testing.T, _ vfs.FS, elapsed *ElapsedClock) *ElapsedClock {
			elapsed.takePeerTime(time.Now().Add(gap).UnixMilli())
			return elapsed
		},
		"the clocks are corrected": func(_ *testing.T, fileSystem vfs.FS, _ *ElapsedClock) *ElapsedClock {
			return openElapsedClockWithOffset(fileSystem, maxIgnoredGap/2)
		},
		"the acceptance delay passes": func(t *testing.T, _ vfs.FS, elapsed *ElapsedClock) *ElapsedClock {
			time.Sleep(gapAcceptanceDelay - 2*time.Hour - time.Second) // the gap is two hours old
			require.Positive(t, elapsed.GetGap())
			time.Sleep(2 * maxIgnoredGap)
			return elapsed
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewMemory()
			elapsed := openElapsedClockWithOffset(fileSystem, 0)
			runForOneHour(t, elapsed, cluster.Version3)
			for range 2 { // a second restart confirms nothing
				elapsed = openElapsedClockWithOffset(fileSystem, gap)
				runForOneHour(t, elapsed, cluster.Version3)
				require.Equal(t, gap, elapsed.GetGap().Round(time.Second), name)
				earlier, later := elapsed.GetCorrection(time.Now().Add(gap))
				require.Equal(t, []time.Duration{-gap, 0}, []time.Duration{earlier.Round(time.Second), later}, name)
			}
			elapsed = endGap(t, fileSystem, elapsed)
			require.Zero(t, elapsed.GetGap(), name)
			require.Equal(t, elapsed.site.GetUnixMilli(), elapsed.GetUnixMilli(), name)
		})
	}
}

// openUnconfirmedElapsedClock starts a leader that takes its site's time, ahead by siteOffset, from the median.
func openUnconfirmedElapsedClock(fileSystem vfs.FS, siteOffset time.Duration) *ElapsedClock {
	site := &SteadyClock{Peer: &PolledClock{}}
	site.inheritTime(0)
	site.FilterMedian(time.Now().Add(siteOffset).UnixMilli(), 2)
	return OpenElapsedClock(site, fileSystem, "/", slog.New(slog.DiscardHandler))
}

func TestSiteIsBehindItsSavedTimeUntilThePeerConfirmsIt(t *testing.T) {
	for offset, isBehind := range map[time.Duration]bool{time.Hour: false, 0: false, -50 * time.Second: false, -70 * time.Second: true, -48 * time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewMemory()
			elapsed := openElapsedClockWithOffset(fileSystem, 0)
			runForOneHour(t, elapsed, cluster.Version3)
			for range 2 { // the file keeps the later time
				elapsed = openUnconfirmedElapsedClock(fileSystem, offset)
				require.Equal(t, isBehind, elapsed.IsSiteBehind(), offset)
				runForOneHour(t, elapsed, cluster.Version3)
				require.Equal(t, isBehind, elapsed.IsSiteBehind(), offset)
				require.GreaterOrEqual(t, elapsed.GetGap(), time.Duration(0), offset)
			}
			require.False(t, openUnconfirmedElapsedClock(fileSystem, 0).IsSiteBehind(), "restart with corrected clocks after %v", offset)

			siteUnixMilli := elapsed.site.GetUnixMilli()
			elapsed.site.Peer.latest.Store(&clockSample{unixMilli: siteUnixMilli, takenAt: time.Now()})
			elapsed.site.FilterMedian(siteUnixMilli, 2)
			require.False(t, elapsed.IsSiteBehind(), offset)
			runForOneHour(t, elapsed, cluster.Version3)
			require.False(t, openUnconfirmedElapsedClock(fileSystem, offset).IsSiteBehind(), "restart after the confirmation of %v", offset)
		})
	}
}

func TestLaterElapsedTimeOfThePeerDoesNotPutTheSiteBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemory()
		runForOneHour(t, openElapsedClockWithOffset(fileSystem, 0), cluster.Version3)
		elapsed := openUnconfirmedElapsedClock(fileSystem, 0)
		elapsed.takePeerTime(time.Now().Add(time.Hour).UnixMilli())
		require.False(t, elapsed.IsSiteBehind())
	})
}

func TestDamagedElapsedTimeIsIgnored(t *testing.T) {
	fileSystem, intact := vfs.NewMemory(), encodeElapsedTime(1_800_000_000_000)
	require.Equal(t, "haystore time 1 1800000000000 03a33338\n", string(intact))
	for bitIndex := range 8 * len(intact) {
		damaged := []byte(string(intact))
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, vfs.WriteFile(fileSystem, "/"+elapsedTimeFileName, damaged))
		require.Zero(t, OpenElapsedClock(&SteadyClock{}, fileSystem, "/", slog.New(slog.DiscardHandler)).GetUnixMilli())
	}
}

func TestRolledBackUpgradeLeavesNoStaleElapsedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemory()
		runForOneHour(t, openElapsedClockWithOffset(fileSystem, 0), cluster.Version2)
		time.Sleep(24 * time.Hour) // the older build runs
		require.Zero(t, openElapsedClockWithOffset(fileSystem, 0).GetGap())
	})
}
