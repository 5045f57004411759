package scheduler

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
)

// ListDiskVolumeIDs implements volumeReader.
func (s *lifetimeSite) ListDiskVolumeIDs(disk cluster.DiskID, _ cluster.VolumeID, _ int) ([]cluster.VolumeID, error) {
	return slices.Collect(maps.Keys(s.disks[disk].shardCounts)), nil
}

// GetVolume implements volumeReader.
func (s *lifetimeSite) GetVolume(id cluster.VolumeID) (*state.Volume, error) {
	return s.volumes[id].Volume, nil
}

// demoteExcess stands for Scheduler.proposeDemotions, for the flash disks of a volume.
func (s *lifetimeSite) demoteExcess(v *lifetimeVolume) {
	for _, stored := range v.Shards {
		if disk := s.disks[stored.Disk]; disk.IsFlash && disk.Availability == planner.Available {
			excess := fleet.ComputeFlashExcess(map[cluster.DiskID]space.Disk{stored.Disk: s.candidates[disk.candidateIndex].Space}, s.options.FlashFreeShare)[stored.Disk]
			otherExcess := s.demoter.excess
			changed, err := s.chooseDemotions(s, map[cluster.DiskID]fleet.FlashExcess{stored.Disk: excess}, len(s.nodes))
			require.NoError(s.t, err)
			if otherExcess != nil {
				s.demoter.excess, otherExcess[stored.Disk] = otherExcess, excess
			}
			slices.Sort(changed) // map order would make the simulation nondeterministic
			for _, id := range changed {
				s.scheduleExamination(s.volumes[id], s.now)
			}
		}
	}
}

// flashReport has the shares of the reads that reach hard disks if their rate falls as (age + 0.5 days)^-1.5.
type flashReport struct {
	coldImageShare, coldClipShare, driveWritesPerDay float64
	flashParityCount                                 int
}

func (r flashReport) String() string {
	return fmt.Sprintf("flash: %.2f drive writes a day, %d parity fragments; hard disks serve %.1f%% of the image reads and %.1f%% of the clip reads",
		r.driveWritesPerDay, r.flashParityCount, 100*r.coldImageShare, 100*r.coldClipShare)
}

// measureFlash assumes five years of uploads, of which those before the simulation are on hard disks.
func (s *lifetimeSite) measureFlash() flashReport {
	report := flashReport{
		coldImageShare: 1, coldClipShare: 1,
		driveWritesPerDay: float64(s.totals.flashWriteBytes*s.sampleFactor) / s.totals.nodeDays / flashDiskBytes,
	}
	getReadsAfter := func(ageSeconds int64) float64 { return 1 / math.Sqrt(float64(ageSeconds)/day.Seconds()+0.5) }
	totalReads := (getReadsAfter(0) - getReadsAfter(int64(5*year.Seconds()))) * float64(s.poolCount/4)
	for _, v := range s.volumes {
		var flashShare float64
		for _, stored := range v.Shards {
			switch {
			case !s.disks[stored.Disk].IsFlash || s.disks[stored.Disk].Availability != planner.Available:
			case stored.Stripe == nil:
				flashShare += 1.0 / cluster.ReplicasPerSite
			case !stored.IsParity():
				flashShare += 1 / float64(stored.Stripe.GetWidth())
			default:
				report.flashParityCount++
			}
		}
		coldShare, endUnix := &report.coldImageShare, s.now.Unix()
		if v.volumePool.needleBytes > needle.MaxImageLength {
			coldShare = &report.coldClipShare
		}
		if v.Sealed {
			endUnix = v.SealedUnix
		}
		*coldShare -= flashShare * v.volumePool.getClassShare() * (getReadsAfter(s.now.Unix()-endUnix) - getReadsAfter(s.now.Unix()-v.GetCreatedUnix())) / totalReads
	}
	return report
}

// getClassShare returns the pool's share of its gateway's images or clips.
func (p *lifetimePool) getClassShare() float64 {
	if p.isSpare {
		return spareShare
	}
	return 1 - spareShare
}

func TestImagesStayOnFlashAfterARackLosesItsFlashDisks(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 16, sampleFactor: 4, dailyBytes: 0.5e15, jobsPerNode: 4})
	requireTargets := func(report lifetimeReport) {
		require.Empty(t, report.listMisses())
		require.Less(t, report.flash.coldImageShare, 0.15)
		require.Zero(t, report.flash.flashParityCount)
	}
	requireTargets(site.runPeriod(30 * day))
	for _, candidate := range slices.Clone(site.candidates) {
		if candidate.IsFlash && candidate.Rack == "rack-0" {
			site.replaceDisk(candidate.ID)
		}
	}
	requireTargets(site.runPeriod(2 * day))
	counts := site.countDueJobs()
	require.Zero(t, slices.Max(counts[:planner.UrgencyDegraded+1]), "repairs remain: %v", counts)
}

func TestJobsYieldToEightHoursOfPeakADayAndCatchUp(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 16, sampleFactor: 3, dailyBytes: 0.5e15, jobsPerNode: 4})
	site.repeatEvent(func() time.Duration { return day }, func() {
		site.isAtPeak = true
		site.scheduleEvent(site.now.Add(8*time.Hour), func() {
			site.isAtPeak = false
			site.dispatchBacklogs()
		})
	})
	report := site.runPeriod(35*day - time.Minute)
	t.Logf("%d of %d jobs started in a peak", site.totals.peakJobCount, site.totals.jobCount)
	require.Empty(t, report.listMisses())
	require.Less(t, report.maxWait, day)
	require.Less(t, report.flash.coldImageShare, 0.15)
	require.Less(t, site.totals.peakJobCount, site.totals.jobCount/20)
}

func TestDeadlinesAndFlashSpaceOverrideAnEndlessPeak(t *testing.T) {
	t.Parallel()
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: 16, sampleFactor: 4, dailyBytes: 0.5e15, jobsPerNode: 4})
	site.isAtPeak = true
	site.scheduleEvent(site.now.Add(20*day), site.replaceRandomDisk)
	report := site.runPeriod(35 * day)
	require.LessOrEqual(t, report.maxPurgeAge, eraseDeadline)
	require.Less(t, report.flash.coldImageShare, 0.17)
	counts := site.countDueJobs()
	require.Zero(t, slices.Max(counts[:planner.UrgencyDegraded+1]), "repairs remain: %v", counts)
}
