package planner_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

const wideAge = 180 * day

// newOldSite has a narrow stripe that has reached wideAge. With a rackCount of zero, no machine has a rack.
func newOldSite(t *testing.T, diskCount, rackCount int) *site {
	s := newSite(t, diskCount, true)
	for id := range s.input.Disks {
		if rackCount > 0 {
			s.editDisk(id, func(disk *planner.Disk) { disk.Rack = fmt.Sprint(int(id) % rackCount) })
		}
	}
	s.input.Policy.WideStripesAfter = wideAge
	s.advanceTime(7 * day)
	s.requireJobs("convert stripe 6")
	s.advanceTime(wideAge - 7*day)
	return s
}

func newWideSite(t *testing.T, diskCount, rackCount int) *site {
	s := newOldSite(t, diskCount, rackCount)
	s.requireJobs("widen stripe 12")
	return s
}

// requireStripe also checks that the loss of any rack leaves the volume readable.
func (s *site) requireStripe(width int) {
	s.Helper()
	volume, counts := s.getVolume(), map[string]int{}
	require.Equal(s, width, volume.FindStripe().GetWidth())
	require.Equal(s, cluster.ParityFragments, s.countSpareShards())
	require.EqualValues(s, width/cluster.WideWidth, s.machine.MustGetMeta().WideCount)
	for _, disk := range volume.GetRoute().Disks {
		counts[s.input.Disks[disk].Rack]++
	}
	counts[""] = 0
	require.LessOrEqual(s, slices.Max(slices.Collect(maps.Values(counts))), cluster.ParityFragments)
}

func (s *site) editRack(rack string, edit func(*planner.Disk)) {
	for id, disk := range s.input.Disks {
		if disk.Rack == rack {
			s.editDisk(id, edit)
		}
	}
}

func TestWideSupportNeedsASpareRack(t *testing.T) {
	for expected, sites := range map[planner.WideSupport][]map[string]int{
		planner.WideUnsupported: {nil, {"": 11}, {"a": 100, "b": 100, "c": 100, "d": 100, "e": 100, "f": 1}},
		planner.WideKept:        {{"": 12}, {"a": 9, "b": 9, "c": 9, "d": 9, "e": 9, "f": 9, "g": 1}, {"": 11, "a": 50}},
		planner.WideAllowed:     {{"": 13}, {"a": 2, "b": 2, "c": 2, "d": 2, "e": 2, "f": 2, "g": 2}, {"": 12, "a": 50}},
	} {
		for _, machineCounts := range sites {
			require.Equal(t, expected, planner.GetWideSupport(machineCounts), "%v", machineCounts)
		}
	}
}

func TestStripeIsWidenedAtItsAgeAndAfterAllOtherWork(t *testing.T) {
	s := newOldSite(t, 21, 7)
	s.advanceTime(-day)
	s.requireJobs()
	require.Equal(t, s.machine.Now.Add(day), s.decideNext().RecheckAt)
	s.advanceTime(day)
	require.Equal(t, planner.UrgencyCount-1, s.decideNext().Job.Urgency)
	s.requireJobs("widen stripe 12")
	s.requireStripe(cluster.WideWidth)
	require.Len(t, s.getVolume().Shards, cluster.WideFragments)
}

func TestStripeStaysNarrow(t *testing.T) {
	newOldSite(t, 12, 0).requireJobs()
	newOldSite(t, 30, 6).requireJobs()
	s := newOldSite(t, 13, 0)
	s.input.Policy.WideStripesAfter = 0
	s.requireJobs()
}

func TestWideningWaitsForEnoughRespondingRacks(t *testing.T) {
	s := newOldSite(t, 28, 7)
	holders := s.getVolume().GetRoute().Disks
	for id, disk := range s.input.Disks {
		if disk.Rack < "3" && !slices.Contains(holders, id) {
			s.editDisk(id, func(disk *planner.Disk) { disk.Availability = planner.Unreachable })
		}
	}
	require.Equal(t, planner.Widen, s.decideNext().Job.Purpose)
	s.requireJobs()
}

func TestDrainPutsNoThirdFragmentInARack(t *testing.T) {
	s := newWideSite(t, 28, 7)
	holders := s.getVolume().GetRoute().Disks
	counts := map[string]int{}
	for _, id := range holders[1:] {
		counts[s.input.Disks[id].Rack]++
	}
	for id, disk := range s.input.Disks {
		if counts[disk.Rack] < cluster.ParityFragments && !slices.Contains(holders, id) {
			s.editDisk(id, func(disk *planner.Disk) { disk.Availability = planner.Unreachable })
		}
	}
	s.editDisk(holders[0], func(disk *planner.Disk) { disk.Draining = true })
	require.Equal(t, planner.Drain, s.decideNext().Job.Purpose)
	s.requireJobs()
	s.editDisk(holders[0], func(disk *planner.Disk) { disk.Availability = planner.Lost })
	s.requireJobs("repair fragments 1")
}

func TestOldReplicasBecomeAWideStripeInOneJob(t *testing.T) {
	s := newSite(t, 13, true)
	s.input.Policy.WideStripesAfter = wideAge
	s.advanceTime(wideAge)
	require.Equal(t, cluster.NarrowWidth, s.decideNext().Job.Fallback.Width)
	s.requireJobs("convert stripe 12")
}

func TestWideStripeIsRepairedAfterTheLossOfARackAndNarrowedAfterTwo(t *testing.T) {
	s := newWideSite(t, 21, 7)
	loseRack := func() {
		s.editRack(s.input.Disks[s.getVolume().GetRoute().Disks[0]].Rack, func(disk *planner.Disk) { disk.Availability = planner.Lost })
		require.GreaterOrEqual(t, s.countSpareShards(), 0)
	}
	loseRack()
	require.Len(t, s.runUntilStable(), 1)
	s.requireStripe(cluster.WideWidth)
	loseRack()
	s.requireJobs("repair fragments 2", "spread stripe 6")
	s.requireStripe(cluster.NarrowWidth)
}

func TestSiteBelowTheWidthGetsNarrowStripes(t *testing.T) {
	for expected, remove := range map[string]func(*planner.Disk){
		"drain":  func(disk *planner.Disk) { disk.Draining = true },
		"repair": func(disk *planner.Disk) { disk.Availability = planner.Lost },
	} {
		s := newWideSite(t, 13, 0)
		s.editDisk(s.getVolume().GetRoute().Disks[0], remove)
		s.requireJobs(expected + " fragments 1")
		s.requireStripe(cluster.WideWidth)
		s.editDisk(s.getVolume().GetRoute().Disks[11], remove)
		job := s.decideNext().Job
		require.Empty(t, job.Placement.Replaced, "larger fragments would occupy the reserve for good")
		require.Equal(t, metadata.BuildReplicas, job.Fallback.Kind)
		s.requireJobs(expected + " stripe 6")
		s.requireStripe(cluster.NarrowWidth)
	}
}

func TestCompactionKeepsTheWidthUnlessTooFewMachinesRespond(t *testing.T) {
	s := newWideSite(t, 13, 0)
	s.input.Policy.WideStripesAfter = 0
	s.input.Tombstones.AddRange(0, needleCount/2)
	s.requireJobs("compact stripe 12")
	s.input.Tombstones.Add(needleCount - 1)
	s.requireJobs()
	s.advanceTime(30 * day)
	s.setAvailability(0, planner.Unreachable)
	job := s.decideNext().Job
	require.Equal(t, []int{cluster.WideWidth, cluster.NarrowWidth}, []int{job.Width, job.Fallback.Width})
	require.Equal(t, planner.Compact, job.Fallback.Purpose)
}

func TestResyncBuildsAWideStripeAtOnce(t *testing.T) {
	s := newOldSite(t, 13, 0)
	s.decideNext()
	input := s.input
	input.Volume = &state.Volume{VolumeSyncRecord: s.getVolume().VolumeSyncRecord, SealedUnix: s.machine.Now.Unix()}
	input.Now, input.Resync = input.Now.Add(day), planner.ResyncInput{IsEnabled: true, IsStriped: true, SizeBytes: 100 << 20}
	var sizes []int64
	for job := planner.Decide(input).Job; job != nil; job = job.Fallback {
		sizes = append(sizes, int64(len(job.Targets))*job.Placement.SizeBytes>>20)
	}
	require.Equal(t, []int64{120, 150, 200}, sizes)
}

func TestNarrowStripeIsKeptWhileTheWideOneHasFewerSpareFragments(t *testing.T) {
	s := newOldSite(t, 13, 0)
	require.True(t, s.runJob(s.decideNext().Job))
	s.reportShard(cluster.NarrowFragments+cluster.WideWidth, func(report *metadata.ShardReport) { report.Damaged = true })
	s.isFull = true
	s.requireJobs()
	require.Len(t, s.getVolume().Shards, cluster.NarrowFragments+cluster.WideFragments)
}

func TestRepairsOfUnreadableWideStripesLeaveTheSpaceOfUploads(t *testing.T) {
	s := newWideSite(t, 14, 7)
	for _, disk := range s.getVolume().GetRoute().Disks[:cluster.ParityFragments+1] {
		s.editDisk(disk, func(disk *planner.Disk) { disk.Availability = planner.Lost })
	}
	s.input.LostVolumesExceedSpace = true
	job := s.decideNext().Job
	require.Equal(t, planner.UrgencyUnreadable, job.Urgency)
	knownbug.ExpectFailure(t, "wide-repairs-fill-the-site", func(t require.TestingT) {
		for ; job != nil; job = job.Fallback {
			require.Equal(t, space.Background, job.Placement.Priority)
		}
	})
}
