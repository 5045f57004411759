package sealing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	scheduleCount = 20_000
	originalCount = 2 * cluster.ReplicasPerSite
	// maxDamagedCount is the failure model: one original stays intact.
	maxDamagedCount = originalCount - 1
)

type decideFunc func(Testimonies, Records) (cluster.Sequence, bool)

type simulatedOriginal struct {
	// reportedCount is how much of syncedCount has reached the writer. Acknowledgements may arrive after a fence.
	syncedCount, reportedCount, confirmedCount cluster.Sequence
	isClosed, hasRestarted, isLost, isDamaged  bool
}

func (o *simulatedOriginal) fenceCopy() rpc.FenceResponse {
	o.isClosed = true
	switch {
	case o.isLost:
		return rpc.FenceResponse{}
	case o.hasRestarted:
		return rpc.FenceResponse{Testimony: rpc.Restarted, NeedleCount: o.syncedCount}
	}
	return rpc.FenceResponse{Testimony: rpc.Authoritative, NeedleCount: o.syncedCount}
}

// simulation is one volume with a writer, four originals and two directories that recover independently.
type simulation struct {
	random            *rand.Rand
	decide            decideFunc
	originals         [originalCount]simulatedOriginal
	sentCount         cluster.Sequence
	acknowledgedCount cluster.Sequence
	isWriterClosed    bool
	damagedCount      int
	recoveries        [2]Testimonies
	finalLengths      []cluster.Sequence
}

func (s *simulation) takeStep() {
	index := s.random.IntN(originalCount)
	original, recovery := &s.originals[index], &s.recoveries[s.random.IntN(2)]
	switch draw := s.random.IntN(200); {
	case draw < 30:
		s.sentCount++
	case draw < 100 && !original.isClosed:
		original.syncedCount += s.drawUpTo(s.sentCount - original.syncedCount)
		original.confirmedCount = original.syncedCount
	case draw < 100:
	case draw < 170:
		original.reportedCount = original.confirmedCount
		if !s.isWriterClosed {
			s.acknowledgedCount = min(s.originals[0].reportedCount, s.originals[1].reportedCount, s.originals[2].reportedCount, s.originals[3].reportedCount)
		}
	case s.sentCount < 5: // faults begin once there is something to lose
	case draw < 178:
		s.restartOriginal(original)
	case draw < 194:
		recovery[index/2][index%2] = original.fenceCopy()
	case draw < 199:
		s.finishRecovery(recovery)
	case !s.isWriterClosed:
		s.isWriterClosed, s.finalLengths = true, append(s.finalLengths, s.acknowledgedCount)
	}
}

func (s *simulation) drawUpTo(limit cluster.Sequence) cluster.Sequence {
	return cluster.Sequence(s.random.IntN(int(limit) + 1))
}

func (s *simulation) restartOriginal(original *simulatedOriginal) {
	original.isClosed, original.hasRestarted = true, true
	draw := s.random.IntN(6)
	if draw > 3 || !original.isDamaged && s.damagedCount == maxDamagedCount {
		return
	}
	if !original.isDamaged {
		original.isDamaged = true
		s.damagedCount++
	}
	original.isLost, original.syncedCount = original.isLost || draw == 0, s.drawUpTo(original.syncedCount)
}

func (s *simulation) finishRecovery(recovery *Testimonies) (isFinal bool) {
	var records Records
	for index, original := range s.originals {
		records[index/2].IsLost[index%2] = original.isLost
	}
	length, isFinal := s.decide(*recovery, records)
	if isFinal {
		s.finalLengths = append(s.finalLengths, length)
	}
	*recovery = Testimonies{}
	return isFinal
}

// runSchedule reports whether every final length covers every needle that was ever acknowledged, and whether a last
// recovery that reaches all originals succeeds if at most one is lost.
func runSchedule(seed uint64, decide decideFunc) (isSafe, isLive bool) {
	s := simulation{random: rand.New(rand.NewPCG(seed, 0)), decide: decide}
	for range 50 + s.random.IntN(300) {
		s.takeStep()
	}
	lostCount := 0
	for index := range s.originals {
		s.recoveries[0][index/2][index%2] = s.originals[index].fenceCopy()
		if s.originals[index].isLost {
			lostCount++
		}
	}
	isLive = s.finishRecovery(&s.recoveries[0]) || lostCount > 1
	for _, length := range s.finalLengths {
		if length < s.acknowledgedCount {
			return false, isLive
		}
	}
	return true, isLive
}

// Failure kind 10.
func TestSealingLosesNoAcknowledgedNeedle(t *testing.T) {
	for seed := range uint64(scheduleCount) {
		isSafe, isLive := runSchedule(seed, Testimonies.DecideFinalLength)
		require.True(t, isSafe, "seed %d sealed short", seed)
		require.True(t, isLive, "seed %d did not seal", seed)
	}
}

func TestSimulationCatchesSealShortBugs(t *testing.T) {
	rewriteTestimony := func(from, to rpc.Testimony) decideFunc {
		return func(testimonies Testimonies, records Records) (cluster.Sequence, bool) {
			for index := range originalCount {
				if response := &testimonies[index/2][index%2]; response.Testimony == from {
					response.Testimony = to
				}
			}
			return testimonies.DecideFinalLength(records)
		}
	}
	for name, decide := range map[string]decideFunc{
		"a restarted original is trusted":  rewriteTestimony(rpc.Restarted, rpc.Authoritative),
		"a missing file testifies to zero": rewriteTestimony(rpc.NoTestimony, rpc.Restarted),
		"three restarted originals suffice": func(testimonies Testimonies, _ Records) (cluster.Sequence, bool) {
			allLost := rpc.DescribeVolumeResponse{IsLost: [cluster.ReplicasPerSite]bool{true, true}}
			return testimonies.DecideFinalLength(Records{allLost, allLost})
		},
	} {
		failureCount := 0
		for seed := range uint64(scheduleCount) {
			if isSafe, _ := runSchedule(seed, decide); !isSafe {
				failureCount++
			}
		}
		t.Logf("%s: %d of %d schedules seal short", name, failureCount, scheduleCount)
		require.Positive(t, failureCount, name)
	}
}

func TestAssessVolume(t *testing.T) {
	const downDisk, drainingDisk = 8, 9
	open, closed := state.Copy{Disk: 1, Open: true}, state.Copy{Disk: 2, End: 4}
	for name, test := range map[string]struct {
		finalLength cluster.Sequence
		copies      []state.Copy
		situation   Situation
		expected    Need
	}{
		"healthy, or the link is down": {copies: []state.Copy{open, open}, expected: NotNeeded},
		"writer is gone":               {copies: []state.Copy{open, open}, situation: Situation{IsWriterGone: true}, expected: NeededNow},
		"overdue":                      {copies: []state.Copy{open, open}, situation: Situation{IsOverdue: true}, expected: NeededNow},
		"original is closed":           {copies: []state.Copy{open, closed}, expected: NeededUnlessResolved},
		"original is lost":             {copies: []state.Copy{open}, expected: NeededUnlessResolved},
		"original is down":             {copies: []state.Copy{open, {Disk: downDisk, Open: true}}, expected: NeededUnlessResolved},
		"original is draining":         {copies: []state.Copy{open, {Disk: drainingDisk, Open: true}}, expected: NeededUnlessResolved},
		"sealed":                       {finalLength: 4, copies: []state.Copy{closed, closed}, situation: Situation{IsOverdue: true}, expected: NotNeeded},
		"sealed, original unreported":  {finalLength: 4, copies: []state.Copy{open, closed}, expected: NeededUnlessResolved},
		"final length is out of reach": {finalLength: 5, copies: []state.Copy{closed}, situation: Situation{HasRepairFailed: true}, expected: NeededUnlessResolved},
	} {
		volume := &state.Volume{VolumeFact: rpc.VolumeFact{Sealed: test.finalLength > 0, FinalLength: test.finalLength}, Copies: test.copies}
		test.situation.IsReachable = func(disk cluster.DiskID) bool { return disk != downDisk }
		test.situation.IsDraining = func(disk cluster.DiskID) bool { return disk == drainingDisk }
		require.Equal(t, test.expected, AssessVolume(volume, test.situation), name)
	}
}

func TestVolumeIsUnwrittenOnlyIfNoOriginalMayHoldANeedle(t *testing.T) {
	absent, empty := rpc.FenceResponse{IsAbsent: true}, rpc.FenceResponse{Testimony: rpc.Restarted}
	unwritten := Testimonies{{absent, absent}, {absent, empty}}
	require.True(t, unwritten.ProveUnwritten(Records{}))

	silent, written := rpc.FenceResponse{}, rpc.FenceResponse{Testimony: rpc.Restarted, NeedleCount: 1}
	require.False(t, Testimonies{{absent, absent}, {absent, silent}}.ProveUnwritten(Records{}))
	require.False(t, Testimonies{{absent, absent}, {absent, written}}.ProveUnwritten(Records{}))
	require.True(t, Testimonies{{absent, absent}, {absent, silent}}.ProveUnwritten(Records{{}, {IsLost: [2]bool{false, true}}}))
	require.False(t, Testimonies{{absent, absent}, {silent, silent}}.ProveUnwritten(Records{{}, {IsLost: [2]bool{true, true}}}))
	repairCopy, reported := rpc.CopyReport{End: 1}, rpc.CopyReport{Info: cluster.CopyInfo{Original: true}, End: 1}
	require.False(t, unwritten.ProveUnwritten(Records{{}, {Sources: []rpc.JobSource{{Report: repairCopy}}}}))
	require.False(t, unwritten.ProveUnwritten(Records{{Sources: []rpc.JobSource{{Report: reported}}}}))
}

func TestRolledBackOriginalsDoNotOverrideACopyOnADetachedDisk(t *testing.T) {
	rolledBack := rpc.FenceResponse{Testimony: rpc.Restarted, NeedleCount: 40}
	testimonies := Testimonies{{rolledBack, rolledBack}, {rolledBack, {}}}
	records := Records{{}, {IsLost: [2]bool{false, true}, Detached: []rpc.CopyReport{{End: 100}}}}
	length, isFinal := testimonies.DecideFinalLength(records)
	require.True(t, isFinal)
	require.EqualValues(t, 100, length)
	require.False(t, testimonies.MayShorten(100, records))
}

// The simulation cannot cover this limit, because it never reports an intact original as lost.
func TestTwoRestartedOriginalsGiveNoFinalLengthEvenIfTheOthersAreLost(t *testing.T) {
	restarted := rpc.FenceResponse{Testimony: rpc.Restarted, NeedleCount: 40}
	_, isFinal := Testimonies{{restarted, restarted}}.DecideFinalLength(Records{{}, {IsLost: [2]bool{true, true}}})
	require.False(t, isFinal)
}
