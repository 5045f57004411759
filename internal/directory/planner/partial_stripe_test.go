package planner_test

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// newDegradedSite returns a site whose stripe has 30% of measured garbage, and the lostCount disks that it has lost.
func newDegradedSite(t *testing.T, lostCount int) (_ *site, lostDisks []cluster.DiskID) {
	s := newStripedSite(t, 8)
	for index := range lostCount {
		s.setAvailability(index, planner.Lost)
		lostDisks = append(lostDisks, s.getVolume().Shards[index].Disk)
	}
	for start := uint64(0); start < needleCount; start += 10 {
		s.input.Tombstones.AddRange(start, start+3)
	}
	s.settleRecord()
	return s, lostDisks
}

func (s *site) settleRecord() planner.Decision {
	decision := s.decideNext()
	for ; decision.Revise != nil || decision.Measure != nil; decision = s.decideNext() {
		s.takeStep()
	}
	return decision
}

func (s *site) findPartialStripeJob() *planner.Job {
	job := s.decideNext().Job
	for job != nil && (job.Kind != metadata.BuildStripe || job.MinTargetCount == cluster.NarrowFragments) {
		job = job.Fallback
	}
	return job
}

func TestPartialStripeReplacesOnlyAStripeWithoutMoreFragments(t *testing.T) {
	s, lostDisks := newDegradedSite(t, 1)
	require.True(t, s.runJob(s.findPartialStripeJob()))
	decision := s.settleRecord()
	require.Len(t, decision.Removal.Candidates, 5)
	require.Len(t, decision.Removal.Witnesses, 5)
	require.Nil(t, s.findPartialStripeJob())

	s.editDisk(lostDisks[0], func(disk *planner.Disk) { disk.Availability = planner.Available })
	decision = s.settleRecord()
	require.Nil(t, decision.Removal, "the old stripe has six fragments again")
	require.Contains(t, decision.Job.Placement.Replaced, lostDisks[0], "the sixth new fragment needs only a reserve")
	require.True(t, s.runJob(decision.Job))
	require.Len(t, s.settleRecord().Removal.Candidates, 6)
}

func TestPartialStripeThatLosesAFragmentReplacesNothing(t *testing.T) {
	for fragment := range 5 {
		s, _ := newDegradedSite(t, 1)
		require.True(t, s.runJob(s.findPartialStripeJob()))
		s.reportShard(cluster.NarrowFragments+fragment, func(report *metadata.ShardReport) { report.Damaged = true })
		require.Nil(t, s.settleRecord().Removal, "fragment %d", fragment)
	}
}

// The site is full, so a job can start only if it may use the holders' reserves, and the old stripe occupies those.
func TestCompactedStripeThatLosesADataFragmentErasesTheOldStripe(t *testing.T) {
	s, _ := newDegradedSite(t, 0)
	s.input.PurgesOnlyByRewrite = false
	require.True(t, s.runJob(s.decideNext().Job))
	require.Len(t, s.settleRecord().Removal.Candidates, cluster.NarrowFragments)
	lost := s.getVolume().Shards[cluster.NarrowFragments]
	require.Zero(t, lost.Fragment)
	require.True(t, slices.ContainsFunc(s.getVolume().Shards[:cluster.NarrowFragments], func(old state.Shard) bool { return old.Disk == lost.Disk }))
	s.editDisk(lost.Disk, func(disk *planner.Disk) { disk.Availability, disk.IsAbandoned = planner.Lost, true })
	s.settleRecord()
	s.advanceTime(2 * s.input.Policy.EraseDeadline)
	decision := s.settleRecord()
	require.NotZero(t, s.getVolume().GetOldestGarbageUnix())
	require.Nil(t, decision.Removal)
	job := s.findPartialStripeJob()
	require.NotNil(t, job)
	require.Equal(t, space.Critical, job.Placement.Priority)
	require.True(t, s.runJob(job))
	require.Len(t, s.settleRecord().Removal.Candidates, 2*(cluster.NarrowFragments-1))
	require.Nil(t, s.findPartialStripeJob(), "the rewrite is not repeated")
}

func TestPartialStripeIsNoWitnessForTheOutputOfAnAbortedJob(t *testing.T) {
	s, _ := newDegradedSite(t, 1)
	require.True(t, s.runJob(s.findPartialStripeJob()))
	removal, volume, inspections := *s.settleRecord().Removal, s.getVolume(), planner.Inspections{}
	aborted, held := state.Shard{ID: 1000, Disk: 8, Retired: true}, roaring.New()
	held.AddRange(0, needleCount)
	removal.Candidates = []state.Shard{removal.Candidates[0], aborted}
	for _, stored := range slices.Concat(removal.Candidates, removal.Witnesses) {
		inspections[stored.GetKey()] = protocol.ShardInspection{Report: new(volume.GetReport(stored)), Held: metadata.NewNeedleSet(held)}
	}
	require.Equal(t, removal.Candidates[:1], planner.ProveRemoval(volume, s.input.Tombstones, removal, inspections).Removable)
}

func TestStripeWithoutParityIsBuiltOnlyIfNoLostFragmentCanReturn(t *testing.T) {
	s, lostDisks := newDegradedSite(t, 2)
	for _, id := range lostDisks {
		require.Nil(t, s.findPartialStripeJob())
		s.editDisk(id, func(disk *planner.Disk) { disk.IsAbandoned = true })
	}
	job := s.findPartialStripeJob()
	job.Targets = job.Targets[:job.MinTargetCount]
	require.True(t, s.runJob(job))
	require.Len(t, s.settleRecord().Removal.Candidates, 4)
}
