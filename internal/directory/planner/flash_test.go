package planner_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

const imageBytes, clipBytes = 150_000, 4_000_000

// newFlashSite returns a sealed volume whose replicas are on the first two of flashCount flash disks.
func newFlashSite(t *testing.T, flashCount, hardDiskCount int, needleBytes int64) *site {
	s := newSite(t, flashCount+hardDiskCount, true)
	for index := range flashCount {
		s.editDisk(cluster.DiskID(index+1), func(disk *planner.Disk) { disk.IsFlash = true })
	}
	for index := range cluster.ReplicasPerSite {
		s.reportShard(index, func(report *metadata.ShardReport) { report.SizeBytes = needleCount * needleBytes })
	}
	return s
}

func (s *site) listShardsByFragment() []state.Shard {
	return slices.SortedFunc(slices.Values(s.getVolume().Shards), func(left, right state.Shard) int { return int(left.Fragment) - int(right.Fragment) })
}

func (s *site) demoteShard(index int) {
	s.input.DemotedShards = []state.ShardKey{s.listShardsByFragment()[index].GetKey()}
}

// requireTiers takes a letter for each shard, in the order of the fragments: F for flash, and H for a hard disk.
func (s *site) requireTiers(expected string) {
	s.Helper()
	var tiers []byte
	for _, stored := range s.listShardsByFragment() {
		tiers = append(tiers, map[bool]byte{true: 'F', false: 'H'}[s.input.Disks[stored.Disk].IsFlash])
	}
	require.Equal(s, expected, string(tiers))
}

func TestClipsLeaveFlashAsAStripe(t *testing.T) {
	s := newFlashSite(t, 7, 7, clipBytes)
	s.requireJobs()
	s.demoteShard(0)
	s.input.ReadRate = 1000
	s.requireJobs("demote stripe 6")
	s.requireTiers("HHHHHH")
}

func TestImagesBecomeAStripeOnFlashAndLeaveByFragments(t *testing.T) {
	s := newFlashSite(t, 7, 7, imageBytes)
	s.demoteShard(0)
	s.requireJobs("demote stripe 6")
	s.requireTiers("FFFFHH")
	s.demoteShard(2)
	require.Equal(t, planner.UrgencyScheduled, s.decideNext().Job.Urgency)
	s.input.IsDemotionUrgent = true
	require.Equal(t, planner.UrgencyRequested, s.decideNext().Job.Urgency)
	s.requireJobs("demote fragments 1")
	s.requireTiers("FFHFHH")
}

func TestSmallSiteDemotesToReplicas(t *testing.T) {
	s := newFlashSite(t, 2, 2, imageBytes)
	s.demoteShard(0)
	s.requireJobs("demote replicas 2")
	s.requireTiers("HH")
}

func TestVolumeWithALostFlashDiskIsRepairedBeforeItsDemotion(t *testing.T) {
	s := newFlashSite(t, 2, 7, clipBytes)
	s.demoteShard(1)
	s.setAvailability(0, planner.Lost)
	s.requireJobs("repair replicas 1", "demote stripe 6")
}

func TestCompactionConversionAndPurgeStayOnFlash(t *testing.T) {
	s := newFlashSite(t, 7, 7, clipBytes)
	s.input.Tombstones.AddRange(0, needleCount/2)
	s.requireJobs("compact replicas 2")
	s.requireTiers("FF")
	s.advanceTime(7 * day)
	s.requireJobs("convert stripe 6")
	s.requireTiers("FFFFHH")
	s.input.Tombstones.Add(needleCount - 1)
	s.requireJobs()
	s.advanceTime(29 * day)
	s.runUntilStable()
	require.True(t, s.decideNext().IsCompact)
	s.requireTiers("FFFFHH")
}

func TestDrainDoesNotWaitBehindADemotionThatYields(t *testing.T) {
	s := newFlashSite(t, 7, 7, imageBytes)
	s.demoteShard(0)
	s.editDisk(2, func(disk *planner.Disk) { disk.Draining = true })
	require.Equal(t, planner.UrgencyRequested, s.decideNext().Job.Urgency)
}

func TestRandomFaultsNeverChangeAVolumesTier(t *testing.T) {
	for seed := range uint64(20) {
		needleBytes, expectedTiers := int64(imageBytes), "FFFFHH"
		if seed%4 == 0 {
			needleBytes, expectedTiers = clipBytes, "HHHHHH"
		}
		s := newFlashSite(t, 8, 8, needleBytes)
		s.random = rand.New(rand.NewPCG(seed, 0))
		s.demoteShard(0)
		s.requireJobs("demote stripe 6")
		for range 15 {
			for range 1 + s.random.IntN(2) {
				switch index := s.random.IntN(cluster.NarrowFragments); s.random.IntN(5) {
				case 0:
					s.setAvailability(index, planner.Lost)
				case 1:
					s.editDisk(s.getVolume().Shards[index].Disk, func(disk *planner.Disk) { disk.Draining = true })
				case 2:
					s.reportShard(index, func(report *metadata.ShardReport) { report.Damaged = true })
				case 3:
					s.input.Tombstones.AddRange(0, s.random.Uint64N(needleCount))
				case 4:
					s.advanceTime(15 * day)
				}
			}
			s.runUntilStable()
			for id := range s.input.Disks {
				s.editDisk(id, func(disk *planner.Disk) { disk.Availability, disk.Draining = planner.Available, false })
			}
			s.runUntilStable()
			s.requireTiers(expectedTiers)
		}
	}
}

func TestRandomFaultsAndDemotionsNeverReduceRedundancy(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := newFlashSite(t, 2+random.IntN(5), random.IntN(8), []int64{imageBytes, clipBytes}[seed%2])
		s.random = random
		for range 30 {
			if s.injectFault(); random.IntN(3) == 0 {
				s.demoteShard(random.IntN(len(s.getVolume().Shards)))
			}
			before := s.countSpareShards()
			s.takeStep()
			require.GreaterOrEqual(t, s.countSpareShards(), min(before, 1), "seed %d", seed)
		}
		s.input.MoveFrom = 0
		for id := range s.input.Disks {
			s.editDisk(id, func(disk *planner.Disk) { disk.Availability, disk.Draining = planner.Available, false })
		}
		s.runUntilStable()
		s.advanceTime(30 * day)
		s.runUntilStable()
		require.Equal(t, planner.Decision{IsCompact: true}, s.decideNext(), "seed %d", seed)
	}
}

func TestPurgeInPlaceYieldsOnlyUntilItIsLate(t *testing.T) {
	s := newFlashSite(t, 2, 2, imageBytes)
	s.input.PurgesOnlyByRewrite = false
	s.input.Tombstones.Add(1)
	s.requireJobs()
	s.machine.Now = s.input.Policy.GetPurgeTime(s.getVolume())
	require.WithinDuration(t, s.machine.Now.Add(day), s.decideNext().Purge.YieldsUntil, 0)
	s.advanceTime(day)
	require.Zero(t, s.decideNext().Purge.YieldsUntil)
}

func TestDrainDoesNotWaitForADemotionWithoutSpace(t *testing.T) {
	s := newFlashSite(t, 3, 0, imageBytes)
	s.demoteShard(0)
	s.editDisk(2, func(disk *planner.Disk) { disk.Draining = true })
	job := s.decideNext().Job
	require.Equal(t, planner.Demote, job.Purpose)
	require.NotNil(t, job.Fallback)
	require.Equal(t, planner.Drain, job.Fallback.Purpose)
	require.True(t, s.runJob(job.Fallback), "the other flash disk is a target")
}

func TestImagesThatASiteSeldomReadsLeaveFlashSooner(t *testing.T) {
	const day, nowUnix = 24 * 60 * 60, 1_000 * 24 * 60 * 60
	volume := newFlashSite(t, 2, 2, imageBytes).getVolume()
	for _, test := range []struct {
		readCounts [2]int64
		// Site b's half leaves before 40-day-old images of site a's half from this age on.
		expectedDays int64
	}{
		{[2]int64{0, 0}, 41}, {[2]int64{50, 0}, 41}, {[2]int64{6e6, 4e6}, 41}, {[2]int64{9e6, 1e6}, 9}, {[2]int64{1e9, 0}, 6}, {[2]int64{0, 1e9}, 321},
	} {
		rankImages := func(id cluster.VolumeID, ageDays int64) planner.DemotionCandidate {
			volume.Volume.ID, volume.SealedUnix, volume.Volume.CreatedUnix = id, nowUnix-ageDays*day, nowUnix-ageDays*day
			return planner.Policy{}.NewDemotionCandidate(volume, volume.Shards[0], 2).WeightAge(test.readCounts, nowUnix)
		}
		require.Negative(t, planner.CompareDemotionCandidates(rankImages(1, test.expectedDays), rankImages(0, 40)), test)
		require.Positive(t, planner.CompareDemotionCandidates(rankImages(1, test.expectedDays-2), rankImages(0, 40)), test)
	}

	volume.Volume.ID = 1
	conversion := planner.Policy{}.NewDemotionCandidate(volume, volume.Shards[0], planner.MinStripeMachines)
	require.Equal(t, conversion, conversion.WeightAge([2]int64{1e9, 0}, nowUnix), "a conversion keeps the images on flash")
}
