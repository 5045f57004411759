package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s *simulation) commitCommands(t *testing.T, count int) {
	t.Helper()
	for expected := s.acknowledgedCount + count; s.acknowledgedCount < expected; s.runTicks(1) {
		require.NotEqual(t, -1, s.runUntil(2*takeoverTicks, func() bool { return s.findLeader() != nil }), "no leader")
		require.Less(t, s.step, 100*takeoverTicks*stepsPerTick, "no command commits")
		s.findLeader().proposeCommand()
	}
}

// forgetHistory lets the checker accept a branch.
func (s *simulation) forgetHistory() { s.committed, s.highestIndex = map[uint64]appliedRecord{}, 0 }

// discardDivergedMembers acts as the application does, until all running members vote and have the same state.
func (s *simulation) discardDivergedMembers(t *testing.T) (discarded []string) {
	t.Helper()
	require.NotEqual(t, -1, s.runUntil(4*takeoverTicks, func() bool {
		leader := s.findLeader()
		if leader == nil {
			return false
		}
		hasConverged := true
		for _, process := range s.processes {
			if process.core == nil {
				continue
			}
			if leader.core.isDiverged(process.core.id) && !process.core.hasLeader() {
				discarded = append(discarded, process.Name)
				require.NoError(t, process.core.discardState())
			}
			hasConverged = hasConverged && process.disk.applied.Entry == leader.disk.applied.Entry &&
				process.disk.stateHash == leader.disk.stateHash && leader.disk.applied.Membership.isVoter(process.core.id)
		}
		return hasConverged
	}), "the members do not converge")
	require.NoError(t, s.violation)
	return discarded
}

// Entries commit on three members. Two of those are rolled back, and go on with the two that never had the entries.
func TestMemberOfAnAbandonedBranchIsIsolatedWithItsState(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(seed, 5)
			holder, rolledBack, lagging := s.processes[0], s.processes[1:3], s.processes[3:]
			s.commitCommands(t, 3)
			s.setLinks(linkDropping, s.processes, lagging)
			s.commitCommands(t, 1)
			backups := []simulatedDisk{rolledBack[0].disk, rolledBack[1].disk}
			for range s.random.IntN(3) { // terms that the rolled-back members forget
				s.findLeader().core.transferLeadership()
				s.commitCommands(t, 1)
			}
			// Either log may be the longer one, and may be truncated beyond the branch.
			s.commitCommands(t, 1+s.random.IntN(40))
			s.runTicks(heartbeatTicks)
			expectedHash, disk := holder.disk.stateHash, holder.disk
			clear(s.links)
			s.setLinks(linkDropping, s.processes, processList{holder})
			s.packets, holder.isPaused = nil, seed%3 == 0
			s.forgetHistory()
			for index, member := range rolledBack {
				member.restartFrom(backups[index])
			}
			s.commitCommands(t, 1+s.random.IntN(80))

			clear(s.links)
			if holder.isPaused = false; seed%3 == 1 {
				holder.restartFrom(disk)
			}
			s.runTicks(2 * liveTicks)
			s.commitCommands(t, 1)
			require.Equal(t, expectedHash, holder.disk.stateHash, "the holder's state was overwritten")
			require.Equal(t, []string{holder.Name}, s.discardDivergedMembers(t))
		})
	}
}

func TestRestartOfAllMembersDivergesNone(t *testing.T) {
	s, members := startSettledGroup(t)
	s.commitCommands(t, 3)
	for _, member := range members {
		member.crash()
	}
	for _, member := range members[:4] {
		member.start()
	}
	s.commitCommands(t, 60)
	require.NotZero(t, members[0].core.getStatus().BranchTerm)
	members[4].start()
	require.Empty(t, s.discardDivergedMembers(t))
}

func TestRestartOfOneMemberStartsNoBranch(t *testing.T) {
	s, members := startSettledGroup(t)
	for _, member := range members {
		member.restartFrom(member.disk)
		s.commitCommands(t, 10)
	}
	require.Zero(t, s.findLeader().core.getStatus().BranchTerm)
}

func TestBareQuorumRecoversOnlyWithAPermit(t *testing.T) {
	s, members := startSettledGroup(t)
	s.commitCommands(t, 3)
	for _, member := range members {
		member.crash()
	}
	for _, member := range members[:3] {
		member.start()
	}
	require.Equal(t, -1, s.runUntil(2*takeoverTicks, func() bool { return s.findLeader() != nil }))
	for _, member := range members[:3] {
		member.core.quorumRecoveryUntil = member.core.now + liveTicks
	}
	s.commitCommands(t, 1)
	require.NotZero(t, s.findLeader().core.getStatus().BranchTerm)
	require.NoError(t, s.violation)
}

func TestForcedRecoveryContinuesFromTheNewestSurvivor(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(seed, 5)
			s.commitCommands(t, 3)
			s.runTicks(electionTicks)
			survivors := s.processes[:1+seed%3]
			if len(survivors) > 1 {
				survivors[0].crash() // the member that gets the order is not the newest
			}
			s.commitCommands(t, 1+s.random.IntN(40))
			s.runTicks(heartbeatTicks)
			for _, member := range s.processes[len(survivors):] {
				member.crash()
				member.wipeDisk()
			}
			s.runTicks(2 * liveTicks)
			for index, member := range survivors {
				if index == 0 || s.random.IntN(2) == 0 {
					disk := member.disk
					disk.isRecoveryForced = index == 0 || s.random.IntN(2) == 0
					member.restartFrom(disk)
				}
			}
			for _, member := range s.processes[:3+s.random.IntN(3)] {
				member.start()
			}
			s.commitCommands(t, 1)
			require.Empty(t, s.discardDivergedMembers(t), "the checker also fails if an entry was lost")
			require.False(t, slices.ContainsFunc(survivors, func(member *simulatedProcess) bool { return member.disk.isRecoveryForced }))
		})
	}
}

func TestForcedRecoveryLeavesAWorkingGroupAlone(t *testing.T) {
	s, members := startSettledGroup(t)
	disk := members[1].disk
	disk.isRecoveryForced = true
	members[1].restartFrom(disk)
	s.runTicks(electionTicks)
	s.setLinks(linkDropping, members, members[1:2])
	s.runTicks(2 * takeoverTicks)
	require.Equal(t, disk.applied.Membership, members[1].disk.applied.Membership)
}
