package consensus

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// passesBarrier reports whether a read barrier completes within ticks.
func (p *simulatedProcess) passesBarrier(ticks int) (hasPassed bool) {
	p.core.startRead(func() { hasPassed = true })
	p.simulation.runUntil(ticks, func() bool { return hasPassed })
	return hasPassed
}

func failNextCommand(leader *simulatedProcess, members processList) {
	index := leader.core.log.getLastEntry().Index + 1
	for _, member := range members {
		member.failsCommand = func(applied uint64) bool { return applied == index }
	}
	leader.proposeCommand()
}

func TestStuckGroupPassesReadBarriersUntilAFixedBuildRuns(t *testing.T) {
	s, members := startSettledGroup(t)
	isAcknowledged := members[0].proposeCommand() // in the same batch
	require.NoError(t, members[0].core.flush())
	failNextCommand(members[0], members)
	s.runTicks(liveTicks)
	require.True(t, *isAcknowledged)
	for _, member := range members {
		require.True(t, member.passesBarrier(electionTicks))
	}

	for _, member := range members {
		member.crash()
	}
	for _, member := range members[1:] {
		member.start()
	}
	require.True(t, members[1].passesBarrier(liveTicks), "after a restart with one member dead")
	s.setLinks(linkDropping, members[1:2], members[3:])
	require.False(t, members[1].passesBarrier(liveTicks), "without a quorum")

	clear(s.links)
	for _, member := range members {
		member.failsCommand = nil
		member.restartFrom(member.disk)
		s.runTicks(electionTicks)
	}
	s.commitCommands(t, 1)
	require.NoError(t, s.violation)
}

// Promise P3: members fail at random commands, crash and are cut off. A barrier has to cover what was acknowledged.
func TestStuckMemberNeverMissesWhatAQuorumHasApplied(t *testing.T) {
	countStaleReads := func(getAcknowledged func(*core) uint64) (staleCount, stuckReadCount int) {
		for seed := range uint64(400) {
			s := newSimulation(seed, 5)
			failingIndex, acknowledged := 5+s.random.Uint64N(30), uint64(0)
			for _, member := range s.processes[s.random.IntN(5):] {
				memberIndex := failingIndex + s.random.Uint64N(2)*s.random.Uint64N(4)
				member.failsCommand = func(index uint64) bool { return index >= memberIndex }
			}
			for range 15 * electionTicks {
				switch member := s.processes[s.random.IntN(5)]; s.random.IntN(20) {
				case 0:
					member.crash()
					member.start()
				case 1, 2:
					s.setLinks(linkHolding, processList{member}, s.processes)
				case 3, 4:
					clear(s.links)
				}
				if leader := s.findLeader(); leader != nil {
					acknowledged = max(acknowledged, getAcknowledged(leader.core))
					leader.proposeCommand()
				}
				for _, member := range s.processes {
					if required := acknowledged; member.core.stuckIndex != 0 && member.core.read == nil {
						member.core.startRead(func() {
							stuckReadCount += int(countIf(required > bootstrapIndex))
							staleCount += int(countIf(member.core.applied.Entry.Index < required))
						})
					}
				}
				s.runTicks(1)
			}
			require.NoError(t, s.violation)
		}
		return staleCount, stuckReadCount
	}
	staleCount, stuckReadCount := countStaleReads((*core).getQuorumAppliedIndex)
	require.Zero(t, staleCount)
	require.Greater(t, stuckReadCount, 1000)
	staleCount, _ = countStaleReads(func(leader *core) uint64 { return leader.applied.Entry.Index })
	require.Positive(t, staleCount, "an acknowledgement at the commit has to fail this check")
}

func TestStuckMajorityPassesReadBarriersBesideMembersThatAreAhead(t *testing.T) {
	s, members := startSettledGroup(t)
	failNextCommand(members[0], members[2:])
	s.runTicks(liveTicks)
	require.Greater(t, members[0].core.applied.Entry.Index, members[2].core.applied.Entry.Index)
	require.True(t, members[2].passesBarrier(electionTicks))
}

func TestRemovalOfAMemberCountsNoStuckOne(t *testing.T) {
	s, members := startSettledGroup(t)
	failNextCommand(members[0], members[3:])
	s.runTicks(liveTicks)
	var removalErr error
	members[0].core.removeMember(members[1].Name, func(_ any, err error) { removalErr = err })
	require.ErrorContains(t, removalErr, "2 of 4 voters would be live")
}

func TestForcedRecoveryNamesNoStuckSurvivor(t *testing.T) {
	s, members := startSettledGroup(t)
	followers := slices.SortedFunc(slices.Values(members[1:]), func(a, b *simulatedProcess) int { return cmp.Compare(a.core.id, b.core.id) })
	failNextCommand(members[0], followers[:1])
	s.runTicks(heartbeatTicks)
	members[0].crash()
	followers[3].crash()
	disk := followers[1].disk
	disk.isRecoveryForced = true
	followers[1].restartFrom(disk)
	s.runTicks(2 * takeoverTicks)
	require.NotZero(t, followers[0].core.stuckIndex)
	require.NotNil(t, s.findLeader())
}
