package scheduler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
)

func (s *lifetimeSite) getUsedShare() float64 {
	var total planner.DiskUsage
	for _, usage := range s.listHardDiskUsage() {
		total.StoredBytes, total.CapacityBytes = total.StoredBytes+usage.StoredBytes, total.CapacityBytes+usage.CapacityBytes
	}
	return total.GetShare(0)
}

// destroyRack loses the rack's disks without replacing them.
func (s *lifetimeSite) destroyRack(rack string) {
	var volumes []*lifetimeVolume
	for index := range s.candidates {
		if candidate := &s.candidates[index]; candidate.Rack == rack {
			disk := s.disks[candidate.ID]
			disk.Availability, disk.IsAbandoned, disk.IsSettled = planner.Lost, true, false
			candidate.Space, volumes = space.Disk{FreeBytes: -1}, append(volumes, s.listDiskVolumes(candidate.ID)...)
		}
	}
	for _, machine := range s.rackMachines[rack] {
		s.machine.MustApply(state.RemoveNode{Node: machine.Name, IsSilent: true})
	}
	s.rackMachines[rack] = nil
	for _, v := range volumes {
		s.replaceOpenVolume(v, "failure")
		s.examineRecord(v)
	}
}

func (s *lifetimeSite) countDueJobs() (counts [planner.UrgencyCount]int) {
	for _, v := range s.volumes {
		if job := s.assessRecord(v).Job; job != nil {
			counts[job.Urgency]++
		}
	}
	return counts
}

// openVolume fails the test if an upload ever lacks space.
func TestSiteWithMixedDisksRunsAtNinetyPercentAndLosesTwoRacks(t *testing.T) {
	t.Parallel()
	const nodeCount = 32
	site := newLifetimeSite(t, lifetimeConfig{nodeCount: nodeCount, sampleFactor: 16, dailyBytes: 1.5e15, jobsPerNode: 4, hasMixedDisks: true})
	require.Empty(t, site.runPeriod(170*day).listMisses())
	require.Greater(t, len(site.nodes), nodeCount, "the site has never been 90% full")
	require.Less(t, site.totals.maxDiskShare, 0.99)

	site.isGrowthPaused = true
	for mean := 0.0; mean < maxFill; mean = site.getUsedShare() {
		site.runEvents(site.now.Add(day / 4))
	}
	site.destroyRack("rack-0")
	site.destroyRack("rack-2")
	site.runEvents(site.now.Add(2 * day))
	counts := site.countDueJobs()
	mean := site.getUsedShare()
	t.Logf("%.1f%% full, due jobs by urgency: %v", 100*mean, counts)
	require.Zero(t, counts[planner.UrgencyUnreadable]+counts[planner.UrgencyAtRisk])
	require.Positive(t, counts[planner.UrgencyDegraded], "the lost racks held more than the free space")
	require.Less(t, mean, 0.98)
	require.LessOrEqual(t, site.totals.maxPurgeAge, eraseDeadline)

	site.isGrowthPaused = false
	require.LessOrEqual(t, site.runPeriod(14*day).maxPurgeAge, eraseDeadline)
	counts = site.countDueJobs()
	require.Zero(t, slices.Max(counts[:planner.UrgencyDegraded+1]), "repairs remain: %v", counts)
}
