package planner_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	needleCount = 100
	day         = 24 * time.Hour
)

// site carries out the planner's decisions for one volume on the real state machine. Disk i is run by process i.
type site struct {
	*testing.T
	machine *statetest.Machine
	random  *rand.Rand
	input   planner.Input
	id      cluster.VolumeID
	lastID  cluster.ShardID
	// isFull leaves no disk space for a job.
	isFull bool
}

func newSite(t *testing.T, diskCount int, isSealed bool) *site {
	s := &site{T: t, random: rand.New(rand.NewPCG(1, 1)), lastID: 100}
	s.machine, _ = statetest.NewPair(t)
	s.input = planner.Input{
		Policy:     planner.Policy{ConvertAfter: 7 * day, ConvertMaxReadRate: 10, ConvertMinBytes: 1 << 20, CompactGarbageShare: 0.2, EraseDeadline: 30 * day},
		Tombstones: roaring.New(), Disks: map[cluster.DiskID]planner.Disk{}, PurgesOnlyByRewrite: true,
	}
	for index := 1; index <= diskCount; index++ {
		name := fmt.Sprint(index)
		s.machine.AddStore(name, cluster.ProcessID(index), cluster.DiskID(index))
		s.input.Disks[cluster.DiskID(index)] = planner.Disk{Location: placement.Location{Machine: name}, Node: name, IsSettled: true}
	}
	s.addVolume(isSealed)
	return s
}

func (s *site) addVolume(isSealed bool) {
	volume := cluster.Volume{CreatedUnix: s.machine.Now.Unix()}
	for index := range volume.WriteReplicas[0] {
		s.lastID++
		volume.WriteReplicas[0][index] = cluster.WriteReplica{Shard: s.lastID, Disk: cluster.DiskID(index + 1), Process: cluster.ProcessID(index + 1)}
	}
	s.id = s.machine.MustApply(state.CreateVolume{Volume: volume}).Volume
	for index := range volume.WriteReplicas[0] {
		s.reportShard(index, func(report *metadata.ShardReport) {
			report.Open, report.End, report.SizeBytes = false, needleCount, needleCount<<20
		})
	}
	if isSealed {
		s.machine.MustApply(state.SealVolume{Volume: s.id, FinalLength: new(cluster.Sequence(needleCount)), IsExact: true})
	}
}

func (s *site) getVolume() *state.Volume { return s.machine.MustGetVolume(s.id) }

func (s *site) reportShard(index int, edit func(*metadata.ShardReport)) {
	volume := s.getVolume()
	report := volume.GetReport(volume.Shards[index])
	edit(&report)
	s.machine.MustApply(state.ReportShards{Process: cluster.ProcessID(report.Disk), Disk: report.Disk, Shards: []metadata.ShardReport{report}})
}

func (s *site) editDisk(id cluster.DiskID, edit func(*planner.Disk)) {
	disk := s.input.Disks[id]
	edit(&disk)
	disk.IsSettled = disk.Availability == planner.Available
	s.input.Disks[id] = disk
}

// setAvailability counts only the shards that are not retired.
func (s *site) setAvailability(shardIndex int, availability planner.Availability) {
	shards := slices.DeleteFunc(s.getVolume().Shards, func(stored state.Shard) bool { return stored.Retired })
	s.editDisk(shards[shardIndex].Disk, func(disk *planner.Disk) { disk.Availability = availability })
}

func (s *site) decideNext() planner.Decision {
	machines, rackCounts := map[string]bool{}, map[string]int{}
	for _, disk := range s.input.Disks {
		if disk.Availability != planner.Lost && !disk.Draining && !machines[disk.Machine] {
			machines[disk.Machine] = true
			rackCounts[disk.Rack]++
		}
	}
	s.input.WideSupport = planner.GetWideSupport(rackCounts)
	s.input.Volume, s.input.Now, s.input.MachineCount = s.getVolume(), s.machine.Now, len(machines)
	return planner.Decide(s.input)
}

// takeStep carries out one decision, and reports whether there was one that could be.
func (s *site) takeStep() (decision planner.Decision, hasActed bool) {
	decision = s.decideNext()
	if decision.Revise != nil {
		s.machine.MustApply(*decision.Revise)
		return decision, true
	}
	if decision.Measure != nil {
		command := state.RecordGarbage{Volume: s.id, Revision: s.input.Volume.Revision}
		for _, stored := range decision.Measure {
			command.Garbage = command.Garbage.Add(statetest.MeasureGarbage(s.input.Volume.GetReport(stored), s.input.Tombstones))
		}
		s.machine.MustApply(command)
		return decision, true
	}
	if decision.Removal != nil {
		for _, stored := range decision.Removal.Candidates {
			s.machine.MustApply(state.UpdateShard{Volume: s.id, Shard: stored.GetKey(), Process: cluster.ProcessID(stored.Disk), IsRemoved: true})
		}
		return decision, true
	}
	return decision, decision.Job != nil && s.runJob(decision.Job)
}

func (s *site) runJob(plan *planner.Job) bool {
	var candidates []placement.Disk
	for id := cluster.DiskID(1); int(id) <= len(s.input.Disks); id++ {
		if disk := s.input.Disks[id]; !s.isFull && disk.IsSettled && !disk.Draining && id != s.input.MoveFrom {
			candidates = append(candidates, placement.Disk{ID: id, Node: disk.Node, Machine: disk.Machine, Rack: disk.Rack, IsFlash: disk.IsFlash, Space: space.Disk{FreeBytes: 1 << 40}})
		}
	}
	plan.Placement.Count = len(plan.Targets)
	chosen := placement.ChooseDisks(candidates, plan.Placement, s.random)
	if len(chosen) < plan.MinTargetCount {
		return false
	}
	volume := s.input.Volume
	s.lastID++
	job := state.Job{ID: cluster.JobID(s.lastID), Kind: plan.Kind, Generation: plan.Generation, NeedleCount: plan.NeedleCount, Compacts: plan.Compacts, Width: plan.Width}
	for index, disk := range chosen {
		s.lastID++
		job.Targets = append(job.Targets, metadata.JobTarget{Process: cluster.ProcessID(disk.ID), Disk: disk.ID, Shard: s.lastID, Fragment: plan.Targets[index].Fragment})
		job.Replaces = append(job.Replaces, plan.Targets[index].Replaces...)
	}
	request := protocol.Job{ID: job.ID, Kind: job.Kind, Volume: s.id, NeedleCount: job.NeedleCount, Generation: job.Generation, Targets: job.Targets, Width: job.Width}
	if stripe := volume.FindStripe(); stripe != nil {
		request.Sources = []protocol.JobSource{{Report: metadata.ShardReport{Info: cluster.ShardInfo{Stripe: *stripe}}}}
	}
	output := statetest.NewJobOutput(request, func(start, end cluster.Sequence) uint32 {
		return uint32(s.input.Tombstones.CardinalityInRange(uint64(start), uint64(end)))
	})
	s.machine.MustApply(state.StartJob{Volume: s.id, Revision: volume.Revision, Job: job})
	s.machine.MustApply(state.CommitJob{Volume: s.id, Job: job.ID, Shards: output})
	return true
}

// runUntilStable returns the jobs that were needed, as "purpose kind targetCount".
func (s *site) runUntilStable() (jobs []string) {
	for range 20 {
		decision, hasActed := s.takeStep()
		if !hasActed {
			return jobs
		}
		if job := decision.Job; decision.Revise == nil && decision.Measure == nil && decision.Removal == nil {
			jobs = append(jobs, fmt.Sprintf("%s %s %d", job.Purpose, []string{"replicas", "stripe", "fragments"}[job.Kind], len(job.Targets)))
		}
	}
	require.FailNow(s, "the planner does not converge", "jobs: %q", jobs)
	return nil
}

func (s *site) requireJobs(expected ...string) {
	s.Helper()
	require.Equal(s, expected, s.runUntilStable())
}

func (s *site) advanceTime(duration time.Duration) { s.machine.Now = s.machine.Now.Add(duration) }

func newStripedSite(t *testing.T, diskCount int) *site {
	s := newSite(t, diskCount, true)
	s.advanceTime(7 * day)
	s.requireJobs("convert stripe 6")
	return s
}

// Failure kind 18.
func TestUnreachableShardIsReportedButRepairedOnlyOnceLost(t *testing.T) {
	s := newSite(t, 3, true)
	s.setAvailability(0, planner.Unreachable)
	s.requireJobs()
	require.Contains(t, s.decideNext().UnderReplicatedVolume.Reason, "is unreachable")
	s.setAvailability(0, planner.Lost)
	require.Equal(t, planner.UrgencyAtRisk, s.decideNext().Job.Urgency)
	s.requireJobs("repair replicas 1")
	require.Equal(t, []cluster.DiskID{2, 3}, s.getVolume().GetRoute().Disks)
}

// Failure kind 10.
func TestShortAndDamagedShardsAreReplacedInASiteOfTwo(t *testing.T) {
	s := newSite(t, 2, true)
	s.reportShard(0, func(report *metadata.ShardReport) { report.End-- })
	require.Contains(t, s.decideNext().UnderReplicatedVolume.Reason, "lacks needles")
	s.requireJobs("repair replicas 1")
	s.reportShard(0, func(report *metadata.ShardReport) { report.Damaged = true })
	s.requireJobs("repair replicas 1")
	require.Len(t, s.getVolume().Shards, 2)
	require.Nil(t, s.decideNext().UnderReplicatedVolume)
}

func TestVolumeGetsJobsOnceItHasAProvisionalLength(t *testing.T) {
	s := newSite(t, 8, false)
	s.input.ForceConvert = true
	s.setAvailability(0, planner.Lost)
	s.requireJobs()
	s.machine.MustApply(state.SealVolume{Volume: s.id, FinalLength: new(cluster.Sequence(90)), Unanswered: 1})
	s.requireJobs("repair replicas 1", "convert stripe 6")
	require.EqualValues(t, needleCount, s.getVolume().FinalLength, "the longest recorded shard")
	require.True(t, s.decideNext().UnderReplicatedVolume.IsUnconfirmed)

	s.editDisk(1, func(disk *planner.Disk) { disk.Availability = planner.Available })
	s.reportShard(0, func(report *metadata.ShardReport) { report.End++ })
	require.Nil(t, s.decideNext().Removal)
	s.requireJobs("repair replicas 1", "convert stripe 6")
	require.EqualValues(t, needleCount+1, s.getVolume().FindStripe().Bounds[cluster.NarrowWidth])
}

func TestTimesFromAClockThatWasAheadPostponeNothing(t *testing.T) {
	s := newSite(t, 7, true)
	s.input.Tombstones.Add(0)
	s.requireJobs()
	s.advanceTime(-1000 * day)
	s.requireJobs()
	require.Equal(t, s.machine.Now.Unix(), s.getVolume().SealedUnix)
	require.Equal(t, s.machine.Now.Unix(), s.getVolume().GarbageSinceUnix)

	s.id = s.machine.MustApply(state.CreateVolume{Volume: cluster.Volume{CreatedUnix: s.machine.Now.Add(day).Unix()}}).Volume
	s.requireJobs()
	require.Equal(t, s.machine.Now.Unix(), s.getVolume().GetCreatedUnix())
}

func TestConversionNeedsAgeSizeMachinesAndFewReads(t *testing.T) {
	s := newSite(t, 7, true)
	require.Equal(t, s.machine.Now.Add(7*day), s.decideNext().RecheckAt)
	s.advanceTime(7 * day)
	s.input.ReadRate = 11
	s.requireJobs()
	s.input.ReadRate, s.input.Policy.ConvertMinBytes = 0, 1<<40
	s.requireJobs()
	s.input.ForceConvert = true
	s.editDisk(7, func(disk *planner.Disk) { disk.Machine = "6" })
	s.requireJobs()
	s.editDisk(7, func(disk *planner.Disk) { disk.Machine = "7" })
	s.requireJobs("convert stripe 6")
}

// Failure kind 3.
func TestGarbageIsErasedByShareOrDeadline(t *testing.T) {
	for expected, s := range map[string]*site{"compact replicas 2": newSite(t, 2, true), "compact stripe 6": newStripedSite(t, 7)} {
		s.input.Tombstones.AddRange(0, 19)
		s.requireJobs()
		s.input.Tombstones.Add(50)
		s.requireJobs(expected)
		s.input.Tombstones.Add(51)
		s.requireJobs()
		require.WithinRange(t, s.decideNext().RecheckAt, s.machine.Now, s.machine.Now.Add(27*day))
		s.advanceTime(27 * day)
		s.requireJobs(expected)
		require.Zero(t, s.decideNext().RecheckAt)
		s.input.Tombstones.AddRange(0, needleCount)
		s.requireJobs()
		require.Empty(t, s.getVolume().Shards)
		require.Equal(t, state.Empty, s.getVolume().GetClass())
	}
}

func TestStripeIsRebuiltOrFallsBackToReplicas(t *testing.T) {
	s := newStripedSite(t, 14)
	s.setAvailability(0, planner.Lost)
	require.Equal(t, planner.UrgencyDegraded, s.decideNext().Job.Urgency)
	s.setAvailability(5, planner.Lost)
	require.Equal(t, planner.UrgencyAtRisk, s.decideNext().Job.Urgency)
	s.requireJobs("repair fragments 2")
	for index := range 3 {
		s.setAvailability(index, planner.Lost)
	}
	require.Equal(t, planner.UrgencyUnreadable, s.decideNext().Job.Urgency)
	s.requireJobs("repair replicas 2", "convert stripe 6")
	s.setAvailability(0, planner.Lost)
	s.input.CannotRebuild = true
	s.requireJobs("repair replicas 2", "convert stripe 6")
}

func TestDrainMovesFragmentsUntilTooFewMachinesRemain(t *testing.T) {
	s := newStripedSite(t, 7)
	s.editDisk(s.getVolume().Shards[0].Disk, func(disk *planner.Disk) { disk.Draining = true })
	s.requireJobs("drain fragments 1")
	s.editDisk(s.getVolume().Shards[0].Disk, func(disk *planner.Disk) { disk.Draining = true })
	s.requireJobs("drain replicas 2")
}

// Failure kind 24.
func TestShardsThatEndUpOnOneMachineAreSeparated(t *testing.T) {
	s := newSite(t, 3, true)
	s.editDisk(2, func(disk *planner.Disk) { disk.Machine = "1" })
	s.machine.MustApply(state.RegisterNode{Node: cluster.Node{Name: "2", Machine: "1", Process: 2, Disks: []cluster.DiskID{2}}})
	s.requireJobs("repair replicas 1")
	require.Equal(t, []cluster.DiskID{1, 3}, s.getVolume().GetRoute().Disks)
}

// countSpareShards returns how many more machines the volume can lose, independently of the planner.
func (s *site) countSpareShards() int {
	volume := s.getVolume()
	machines, fragments := map[string]bool{}, map[cluster.JobID]map[uint8]bool{}
	best := -1
	for _, stored := range volume.Shards {
		switch disk := s.input.Disks[stored.Disk]; {
		case disk.Availability != planner.Available || stored.Damaged || stored.Stripe == nil && stored.End < needleCount:
		case stored.Stripe == nil:
			machines[disk.Machine] = true
			best = max(best, len(machines)-1)
		default:
			if fragments[stored.Stripe.ID] == nil {
				fragments[stored.Stripe.ID] = map[uint8]bool{}
			}
			fragments[stored.Stripe.ID][stored.Fragment] = true
			best = max(best, len(fragments[stored.Stripe.ID])-stored.Stripe.GetWidth())
		}
	}
	return best
}

func (s *site) injectFault() {
	disk := cluster.DiskID(1 + s.random.IntN(len(s.input.Disks)))
	shardIndex := s.random.IntN(len(s.getVolume().Shards))
	s.input.MoveFrom = 0
	switch s.random.IntN(8) {
	case 0, 1:
		s.editDisk(disk, func(disk *planner.Disk) { disk.Availability = planner.Availability(s.random.IntN(3)) })
	case 2:
		s.editDisk(disk, func(disk *planner.Disk) { disk.Draining = !disk.Draining })
	case 3:
		s.reportShard(shardIndex, func(report *metadata.ShardReport) { report.Damaged = true })
	case 4:
		s.input.Tombstones.AddRange(0, s.random.Uint64N(needleCount))
	case 5:
		s.advanceTime(5 * day)
	case 6:
		s.input.MoveFrom = disk
	case 7: // a shard that the directory did not know appears
		s.lastID++
		s.reportShard(shardIndex, func(report *metadata.ShardReport) { report.Info.Shard, report.Disk = s.lastID, disk })
	}
}

// Failure kinds 6 and 24.
func TestRandomFaultsNeverMakeThePlannerReduceRedundancy(t *testing.T) {
	for diskCount := 2; diskCount <= 15; diskCount++ {
		s := newSite(t, diskCount, true)
		s.input.Policy.WideStripesAfter = 10 * day
		for seed := range uint64(40) {
			s.random = rand.New(rand.NewPCG(seed, uint64(diskCount)))
			s.input.Tombstones.Clear()
			s.addVolume(true)
			for range 30 {
				s.injectFault()
				before := s.countSpareShards()
				if _, hasActed := s.takeStep(); hasActed {
					require.GreaterOrEqual(t, s.countSpareShards(), min(before, 1), "seed %d with %d disks", seed, diskCount)
				}
			}
			s.input.MoveFrom = 0
			for id := range s.input.Disks {
				s.editDisk(id, func(disk *planner.Disk) { disk.Availability, disk.Draining = planner.Available, false })
			}
			s.runUntilStable()
			s.advanceTime(30 * day)
			s.runUntilStable()
			decision := s.decideNext()
			require.Equal(t, planner.Decision{IsCompact: true}, decision, "seed %d with %d disks", seed, diskCount)
			disks := s.getVolume().GetRoute().Disks
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(disks))), len(s.getVolume().Shards))
			require.Contains(t, []int{cluster.ReplicasPerSite, cluster.NarrowFragments, cluster.WideFragments}, len(disks))
		}
	}
}

// Failure kind 25.
func TestRebalancingEndsWithinTheTolerance(t *testing.T) {
	const copyBytes, tolerance = 5, 0.1
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		disks := map[cluster.DiskID]planner.DiskUsage{0: {CapacityBytes: 4000}}
		for id := cluster.DiskID(1); id < 20; id++ {
			capacityBytes := 1000 * (1 + random.Int64N(4))
			disks[id] = planner.DiskUsage{CapacityBytes: capacityBytes, StoredBytes: capacityBytes * (30 + random.Int64N(60)) / 100}
		}
		var total planner.DiskUsage
		for _, usage := range disks {
			total.StoredBytes, total.CapacityBytes = total.StoredBytes+usage.StoredBytes, total.CapacityBytes+usage.CapacityBytes
		}
		for hasMoved := true; hasMoved; {
			hasMoved = false
			balance := planner.NewBalance(disks, tolerance)
			for _, source := range balance.ListSources() {
				for _, target := range random.Perm(len(disks)) {
					if balance.IsUsefulMove(source, cluster.DiskID(target), copyBytes) {
						balance.RecordMove(source, cluster.DiskID(target), copyBytes)
						hasMoved = true
						break
					}
				}
			}
		}
		for _, usage := range disks {
			require.InEpsilon(t, float64(total.StoredBytes)/float64(total.CapacityBytes), float64(usage.StoredBytes)/float64(usage.CapacityBytes), tolerance+1e-9)
		}
	}
}

func TestFullSiteCompactsWithinItsReserve(t *testing.T) {
	s := newSite(t, 3, true)
	s.input.Tombstones.AddRange(0, 90)
	var disks []placement.Disk
	for id := cluster.DiskID(1); id <= 3; id++ {
		disks = append(disks, placement.Disk{ID: id, Node: s.input.Disks[id].Node, Machine: s.input.Disks[id].Machine, Space: space.Disk{ReserveBytes: 11 << 20}})
	}
	for s.decideNext().Job == nil {
		_, hasActed := s.takeStep()
		require.True(t, hasActed)
	}
	request := s.decideNext().Job.Placement
	request.Count = len(disks)
	require.Equal(t, disks[:2], placement.ChooseDisks(disks, request, s.random), "only the holders may use their reserve")
}
