package consensus

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type processList = []*simulatedProcess

// startSettledGroup returns an idle group of five, with its leader first.
func startSettledGroup(t *testing.T) (*simulation, processList) {
	s := newSimulation(1, 5)
	s.runTicks(3 * electionTicks)
	leader := s.findLeader()
	require.NotNil(t, leader)
	followers := slices.DeleteFunc(slices.Clone(s.processes), func(process *simulatedProcess) bool { return process == leader })
	return s, append(processList{leader}, followers...)
}

func (p *simulatedProcess) restartFrom(disk simulatedDisk) {
	p.crash()
	p.replaceDisk(disk)
	p.start()
}

// runElection gives the members that can reach each other the time to elect a leader and commit a command.
func (s *simulation) runElection() {
	for range 10 * electionTicks {
		if leader := s.findLeader(); leader != nil {
			leader.proposeCommand()
		}
		s.runTicks(1)
	}
}

// An entry commits on the leader, a and b. Then a forgets it, and forms a quorum with the two that never had it.
func TestFloorProtectsCommittedEntry(t *testing.T) {
	runScenario := func(tamper func(*envelope, uint64)) error {
		s, members := startSettledGroup(t)
		s.tamper = tamper
		leader, a, b, lagging := members[0], members[1], members[2], members[3:]
		backup := a.disk
		s.setLinks(linkDropping, processList{leader}, lagging)
		isAcknowledged := leader.proposeCommand()
		s.runTicks(2)
		require.True(t, *isAcknowledged)

		leader.crash()
		a.restartFrom(backup)
		s.runTicks(2 * stragglerTicks)
		require.NotNil(t, a.core.node)
		b.crash()
		s.runElection()
		return s.violation
	}
	require.NoError(t, runScenario(nil))
	require.ErrorContains(t, runScenario(disableFloor), "committed entry lost")
}

// startPromotion returns a group of five whose leader, which is first, has just proposed to make the last member a voter.
func startPromotion(t *testing.T) (_ *simulation, _ processList, leaderBackup simulatedDisk) {
	s, members := startSettledGroup(t)
	leader, added := members[0], s.addProcess(extraName)
	added.start()
	leader.core.addMember(added.Member, func(any, error) {})
	leaderBackup = leader.disk
	isPromotionPending := func() bool {
		pending := leader.core.listPendingMemberships()
		return len(pending) > 0 && pending[0].isVoter(added.core.id)
	}
	for step := 0; !isPromotionPending(); step++ {
		require.Less(t, step, convergenceTicks*stepsPerTick)
		s.runStep()
	}
	return s, append(members, added), leaderBackup
}

// Three of five voters commit the promotion, and the leader forgets that. The other two report the new membership, in
// which the reports of the three members without the entry are sufficient.
func TestFloorProtectsMembershipChange(t *testing.T) {
	s, members, backup := startPromotion(t)
	s.setLinks(linkDropping, members[:3], members[3:])
	s.runTicks(2)
	require.True(t, members[1].core.applied.Membership.isVoter(members[5].core.id))

	members[0].restartFrom(backup)
	s.setLinks(linkUp, members[:1], members[3:])
	s.runElection()
	require.NoError(t, s.violation)
	clear(s.links)
	s.runElection()
	require.NoError(t, s.violation)
	require.NotNil(t, s.findLeader())
}

// A command that followed the promotion at once would commit on three of six voters, while the others apply the promotion.
func TestNoCommandCommitsWithQuorumOfPreviousMembership(t *testing.T) {
	s, members, backup := startPromotion(t)
	s.tamper = func(sent *envelope, recipient uint64) {
		isHolder := recipient == members[1].disk.id || recipient == members[2].disk.id
		if sent.Raft != nil && !isHolder && slices.ContainsFunc(sent.Raft.message.GetEntries(), isCommand) {
			sent.Raft = nil
		}
	}
	members[0].proposeCommand()
	s.setLinks(linkHolding, members[:1], members[1:]) // the leader then gets the responses to both entries together
	s.runTicks(1)
	clear(s.links)
	s.runTicks(2 * heartbeatTicks)
	require.True(t, members[3].core.applied.Membership.isVoter(members[5].core.id))

	s.tamper = nil
	members[1].crash()
	members[2].crash()
	members[0].restartFrom(backup)
	s.runElection()
	require.NoError(t, s.violation)
	require.NotNil(t, s.findLeader())
}

// The leader holds a's acknowledgement when a forgets the entry. No reporter has it yet, so the floor misses it.
// Then b acknowledges too, which looks like a quorum.
func TestEpochsProtectFormingQuorum(t *testing.T) {
	runScenario := func(tamper func(*envelope, uint64)) error {
		s, members := startSettledGroup(t)
		leader, a, b := members[0], members[1], members[2]
		s.tamper = tamper
		backup := a.disk
		s.setLinks(linkDropping, processList{leader}, members[3:])
		s.setLinks(linkHolding, processList{leader}, processList{b})
		leader.proposeCommand()
		s.runTicks(1)

		leader.isPaused = true
		s.setLinks(linkDropping, processList{leader}, processList{a})
		a.restartFrom(backup)
		require.Positive(t, s.runUntil(electionTicks, func() bool { return a.core.node != nil }))
		leader.isPaused = false
		s.setLinks(linkUp, processList{leader}, processList{b})
		s.runTicks(1)

		leader.crash()
		b.crash()
		s.runElection()
		return s.violation
	}
	require.NoError(t, runScenario(nil))
	require.ErrorContains(t, runScenario(func(sent *envelope, recipient uint64) {
		sent.Epochs = maps.Clone(sent.Epochs)
		maps.DeleteFunc(sent.Epochs, func(id uint64, _ epoch) bool { return id != sent.From && id != recipient })
	}), "committed entry lost")
}

func TestRestartedMemberNeedsThreeReports(t *testing.T) {
	s, members := startSettledGroup(t)
	restarted := members[1]
	s.setLinks(linkDropping, processList{restarted}, members[3:])
	s.tamper = func(sent *envelope, _ uint64) {
		require.False(t, sent.Raft != nil && sent.From == restarted.disk.id, "sent %v", sent.Raft)
	}
	s.packets = nil
	restarted.restartFrom(restarted.disk)
	s.runElection()
	require.True(t, restarted.core.getStatus().Recovering)

	s.tamper = nil
	s.setLinks(linkUp, processList{restarted}, members[4:])
	s.runTicks(electionTicks)
	require.Equal(t, members[0].disk.applied.Entry, restarted.disk.applied.Entry)
}

func TestFloorOfDeadMemberDoesNotBlockElection(t *testing.T) {
	s, members := startSettledGroup(t)
	leader := members[0]
	s.setLinks(linkDropping, members[:1], members[1:])
	leader.proposeCommand()
	s.runTicks(1)
	for _, member := range members {
		member.crash()
	}
	s.packets = nil
	clear(s.links)
	for _, member := range members {
		member.start()
	}
	s.tamper = func(sent *envelope, _ uint64) { sent.Raft = nil }
	s.runTicks(2)
	for _, member := range members[1:] {
		require.True(t, member.core.isBelowFloor())
	}
	s.tamper = nil
	leader.crash()
	require.Positive(t, s.runUntil(2*liveTicks, func() bool { return s.findLeader() != nil }))
}

func TestOnlyTicksWithoutUrgentEffectAreDeferred(t *testing.T) {
	s, members := startSettledGroup(t)
	leader, follower := members[0].core, members[1].core
	require.Equal(t, heartbeatTicks-1, leader.countDeferrableTicks())
	require.GreaterOrEqual(t, follower.countDeferrableTicks(), heartbeatTicks, "the next heartbeat comes first")
	members[0].crash()
	for follower.getStatus().Leader != "" {
		require.Less(t, follower.now+follower.countDeferrableTicks(), follower.election.forgetAt)
		s.runTicks(1)
	}
	follower.election = electionTimer{campaignAt: follower.now + retryTicks}
	require.Zero(t, follower.countDeferrableTicks())
}

func TestElectionTimes(t *testing.T) {
	var bootstrap, failover []int
	for seed := range uint64(300) {
		s := newSimulation(seed, 5)
		hasLeader := func() bool { return s.findLeader() != nil }
		bootstrap = append(bootstrap, s.runUntil(100, hasLeader))
		s.runTicks(5 + s.random.IntN(heartbeatTicks))
		s.findLeader().crash()
		failover = append(failover, s.runUntil(100, hasLeader))
	}
	slices.Sort(bootstrap)
	slices.Sort(failover)
	t.Logf("ticks at p50, p99 and maximum: bootstrap %d, %d, %d; failover %d, %d, %d",
		bootstrap[150], bootstrap[297], bootstrap[299], failover[150], failover[297], failover[299])
	require.Positive(t, min(bootstrap[0], failover[0]))
	require.LessOrEqual(t, bootstrap[150], 5)
	require.LessOrEqual(t, failover[150], 15)
	require.LessOrEqual(t, failover[299], 30)
}

func TestLogIsKeptForLiveMemberThatLags(t *testing.T) {
	s, members := startSettledGroup(t)
	leader, lagging := members[0], members[1]
	s.tamper = func(sent *envelope, recipient uint64) {
		if recipient == lagging.disk.id {
			sent.Raft = nil
		}
	}
	proposeCommands := func(count int) {
		for range count {
			leader.proposeCommand()
		}
		s.runTicks(2 * reportTicks)
	}
	proposeCommands(simulatedArchiveEntries / 2)
	require.True(t, leader.core.log.isArchived(lagging.disk.applied.Entry.Index+1))
	require.LessOrEqual(t, leader.core.log.appliedBytes, leader.core.maxLogBytes)
	proposeCommands(simulatedArchiveEntries)
	require.Less(t, len(leader.archive), simulatedArchiveEntries)
	require.LessOrEqual(t, leader.core.log.appliedBytes, leader.core.maxLogBytes)
}

func TestLogIsKeptForSilentMemberOnlyAfterItsSnapshot(t *testing.T) {
	s, members := startSettledGroup(t)
	leader, silent := members[0], members[1]
	leader.core.finishSnapshot(silent.disk.id, true)
	silent.crash()
	s.runTicks(2 * liveTicks)
	for range simulatedArchiveEntries / 2 {
		leader.proposeCommand()
	}
	s.runTicks(2 * reportTicks)
	require.True(t, leader.core.log.isArchived(silent.disk.applied.Entry.Index+1))
	s.runTicks(catchUpTicks)
	require.Empty(t, leader.archive)
	require.LessOrEqual(t, leader.core.log.appliedBytes, leader.core.maxLogBytes)
}

func TestExpiredCatchUpDeadlinesAreForgotten(t *testing.T) {
	s, members := startSettledGroup(t)
	leader := members[0].core
	leader.finishSnapshot(members[1].core.id, true)
	s.runTicks(catchUpTicks - reportTicks)
	require.Len(t, leader.catchUpDeadlines, 1)
	s.runTicks(2 * reportTicks)
	require.Empty(t, leader.catchUpDeadlines)
}
