package compare

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/diskemulator"
)

func newAgedTestbed(day time.Duration) *testbed {
	profiles := listProfiles()
	return &testbed{options: &productionOptions{nodesPerSite: 7, duration: day, diskFill: 1, imageDays: defaultImageDays}, profile: profiles[slices.IndexFunc(profiles, profile.isAged)]}
}

func TestScaleKeepsTheFleetsRatiosForAnyDayLength(t *testing.T) {
	for _, day := range []time.Duration{minDayDuration, time.Minute, time.Hour} {
		bed := newAgedTestbed(day)
		scale := bed.getScale()
		require.InEpsilon(t, float64(scale.scaleNodeSize(4e12)), scale.getFlashBytes()/float64(scale.nodeCount), 0.001)
		require.GreaterOrEqual(t, bed.getFlashSize(), diskemulator.MinDiskSize)
		storedBytesPerDisk := stripeOverhead * meanObjectSize * float64(scale.getColdObjectCount()) / float64(scale.diskCount)
		require.InEpsilon(t, fullDiskBytes/maintenancePeriod.Seconds(), storedBytesPerDisk/(coldDataDays*day.Seconds()), 0.001)
	}
}

func TestDayWithABacklogOrTooManyFlashWritesDoesNotPass(t *testing.T) {
	bed := newAgedTestbed(time.Minute)
	for expectedMiss, change := range map[string]func(*dayRun){
		"":             func(*dayRun) {},
		"scrubbed":     func(run *dayRun) { run.dayEnd.scrubbedBytes /= 2 },
		"flash used":   func(run *dayRun) { run.dayEnd.usedFlashShare += 0.08 },
		"unerased":     func(run *dayRun) { run.oldestUnerasedDeleteAge = 451 * time.Second },
		"purges":       func(run *dayRun) { run.dayEnd.purgeCount = 5 },
		"drive writes": func(run *dayRun) { run.dayEnd.flash = diskemulator.Usage{diskemulator.LargeWrite: {ByteCount: 7e9}} },
	} {
		run := dayRun{start: counters{usedFlashShare: 0.75}, dayEnd: counters{usedFlashShare: 0.75, scrubbedBytes: verificationRate * 60 * 28, purgeCount: 40}}
		change(&run)
		var measured report
		if bed.reportDailyWork(&measured, run); expectedMiss == "" {
			require.Empty(t, measured.missedTargets)
		} else {
			require.Len(t, measured.missedTargets, 1)
			require.Contains(t, measured.missedTargets[0], expectedMiss)
		}
	}
}

func TestPeerDemotesFullClipVolumesAndThenTheOldestImages(t *testing.T) {
	s := newSeaweedSystem(newAgedTestbed(time.Minute))
	for _, isForClips := range []bool{false, false, true, false, true} {
		s.volumes = append(s.volumes, &seaweedVolume{isForClips: isForClips, byteCount: int64(s.getScale().getFlashBytes() / shardCount / 4)})
	}
	s.volumes[4].pendingUploadCount = 1
	s.volumes[0].id, s.volumes[2].id = 1, 3
	expected := []*seaweedVolume{s.volumes[2], s.volumes[0]}
	require.Equal(t, expected, s.takeDemotions())
	require.Empty(t, s.takeDemotions())
}
