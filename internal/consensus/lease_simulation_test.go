package consensus

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mipic/haystore/internal/sys/clock"
)

const simulatedStepDuration = maxGrantDuration / grantTicks / stepsPerTick

// leaseSimulation adds clocks to a simulation, and checks every lease at every step, also those of paused members.
// Its methods do nothing on nil.
type leaseSimulation struct {
	// seedBug, if set, edits each started member at every step.
	seedBug func(*simulatedProcess)
	// leasedStepCount is the number of checks that found a lease.
	leasedStepCount int
}

// enableLeases restarts the members with leases.
func (s *simulation) enableLeases(seedBug func(*simulatedProcess)) {
	s.leases, s.packets = &leaseSimulation{seedBug: seedBug}, nil
	for _, process := range s.processes {
		process.crash()
		process.start()
	}
}

// newOptions gives each start a clock with another origin and rate, as after a reboot.
func (l *leaseSimulation) newOptions(p *simulatedProcess) *LeaseOptions {
	if l == nil {
		return nil
	}
	random := p.simulation.random
	p.instant, p.clockRatePercent = clock.Instant(1+random.Int64N(int64(time.Hour))), []int{95, 100, 105}[random.IntN(3)]
	return &LeaseOptions{Clock: clock.Clock{ReadInstant: func() clock.Instant { return p.instant }}, IsEnabled: func() bool { return true }}
}

func (l *leaseSimulation) advanceClocks(s *simulation) {
	if l == nil {
		return
	}
	for _, process := range s.processes {
		process.instant = process.instant.Add(simulatedStepDuration * time.Duration(process.clockRatePercent) / 100)
		if l.seedBug != nil && process.core != nil {
			l.seedBug(process)
		}
	}
}

func (l *leaseSimulation) checkLeases(s *simulation) {
	if l == nil {
		return
	}
	for _, holder := range s.processes {
		if holder.core == nil {
			continue
		}
		index, hasLease := holder.core.getLeasedIndex()
		if !hasLease {
			continue
		}
		if l.leasedStepCount++; index < s.highestIndex {
			s.reportViolation("stale lease: %s reads at index %d, expected at least %d", holder.Name, index, s.highestIndex)
		}
		for _, other := range s.processes {
			if other != holder && other.core != nil && other.core.isRaftLeader() && other.core.hard.Term > holder.core.leaderTerm {
				s.reportViolation("stale lease: %s has one for term %d, and %s leads term %d", holder.Name, holder.core.leaderTerm, other.Name, other.core.hard.Term)
			}
		}
	}
}

// checkOutgoing covers the reads that run during a flush, when a follower may already apply what the leader has sent.
func (l *leaseSimulation) checkOutgoing(sender *simulatedProcess, outgoing *envelope) {
	if l == nil || sender.core == nil || outgoing.Raft == nil {
		return
	}
	if index, hasLease := sender.core.getLeasedIndex(); hasLease && index < outgoing.Raft.message.GetCommit() {
		sender.simulation.reportViolation("stale lease: %s reads at index %d, and sends the commit index %d", sender.Name, index, outgoing.Raft.message.GetCommit())
	}
}

func TestRandomFaultSchedulesWithLeases(t *testing.T) {
	var failureCount, leasedStepCount int
	runSchedules(*firstSeed, (*scheduleCount+5)/6, func(s *simulation) {
		s.logger = newScheduleLogger(t)
		s.enableLeases(nil)
	}, func(seed uint64, s *schedule, err error) bool {
		if leasedStepCount += s.leases.leasedStepCount; err != nil {
			t.Errorf("-first-seed=%d -schedules=1: %v", seed, err)
			failureCount++
		}
		return failureCount < 5
	})
	require.Positive(t, leasedStepCount)
}

// runLeaseSchedule injects its faults while a lease depends on a bare quorum, which random ones rarely achieve.
func runLeaseSchedule(seed uint64, seedBug func(*simulatedProcess)) error {
	s := newSimulation(seed, 5)
	s.enableLeases(seedBug)
	runLoad := func(tickCount int) {
		for range tickCount {
			if leader := s.findLeader(); leader != nil && s.random.IntN(4) == 0 {
				leader.proposeCommand()
			}
			s.runTicks(1)
		}
	}
	for range 4 {
		if s.runUntil(convergenceTicks, s.hasLease) < 0 {
			return cmp.Or(s.violation, errors.New("no leader has a lease"))
		}
		runLoad(electionTicks)
		leader := []*simulatedProcess{s.findLeader()}
		if leader[0] == nil {
			continue
		}
		followers := slices.DeleteFunc(slices.Clone(s.processes), func(p *simulatedProcess) bool { return p == leader[0] })
		s.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		if s.random.IntN(2) == 0 { // the MsgTimeoutNow is delayed
			s.setLinks(linkHolding, leader, followers[:1])
			leader[0].core.node.TransferLeader(followers[0].core.id)
			s.runTicks(s.random.IntN(2 * electionTicks))
			s.setLinks(linkDropping, leader, followers[1:])
			s.links[linkID{leader[0].Name, followers[0].Name}] = linkUp
		} else {
			s.setLinks(linkDropping, leader, followers[2:])
			s.runTicks(s.random.IntN(2 * electionTicks))
			s.setLinks(linkDropping, leader, followers)
			for _, grantor := range followers[:s.random.IntN(3)] {
				grantor.crash()
				grantor.start()
			}
		}
		leader[0].isPaused = s.random.IntN(2) == 0
		runLoad(s.random.IntN(3 * electionTicks))
		leader[0].isPaused = false
		clear(s.links)
	}
	return s.violation
}

func TestLeaseSchedules(t *testing.T) {
	for offset := range uint64(*scheduleCount+29) / 30 {
		require.NoError(t, runLeaseSchedule(*firstSeed+offset, nil), "-first-seed=%d -schedules=1", *firstSeed+offset)
	}
}

func TestSchedulesFindSeededLeaseBugs(t *testing.T) {
	for name, newBug := range map[string]func() func(*simulatedProcess){
		"the clock stops during a pause": func() func(*simulatedProcess) {
			return func(p *simulatedProcess) {
				if p.isPaused {
					p.instant = p.instant.Add(-simulatedStepDuration * time.Duration(p.clockRatePercent) / 100)
				}
			}
		},
		"a restarted member votes at once": func() func(*simulatedProcess) {
			return func(p *simulatedProcess) { p.core.lease.forgottenGrantExpiry = 0 }
		},
		"a grantor votes at once": func() func(*simulatedProcess) {
			return func(p *simulatedProcess) { p.core.lease.grantExpiry = 0 }
		},
		"a transfer keeps the lease": func() func(*simulatedProcess) {
			expiries := map[*core]int64{}
			return func(p *simulatedProcess) {
				if p.core.isRaftLeader() && p.core.lease.revoked.Term == p.core.leaderTerm {
					p.core.lease.expiry.Store(max(p.core.lease.expiry.Load(), expiries[p.core]))
				}
				expiries[p.core] = p.core.lease.expiry.Load()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			seed := uint64(0)
			for ; seed < 300 && violation == nil; seed++ {
				violation = runLeaseSchedule(seed, newBug())
			}
			require.ErrorContains(t, violation, "stale lease")
			t.Logf("after %d schedules: %v", seed, violation)
		})
	}
}

func startLeasedGroup(t *testing.T) (*simulation, *simulatedProcess) {
	s := newSimulation(1, 5)
	s.enableLeases(nil)
	require.GreaterOrEqual(t, s.runUntil(convergenceTicks, s.hasLease), 0)
	s.runTicks(2 * electionTicks)
	return s, s.findLeader()
}

func (s *simulation) hasLease() (hasLease bool) {
	if leader := s.findLeader(); leader != nil {
		_, hasLease = leader.core.getLeasedIndex()
	}
	return hasLease
}

func TestTransferDoesNotWaitForLease(t *testing.T) {
	s, leader := startLeasedGroup(t)
	require.True(t, leader.core.transferLeadership())
	s.runTicks(2 + heartbeatTicks)
	require.NotSame(t, leader, s.findLeader())
	require.True(t, s.hasLease())
	require.NoError(t, s.violation)
}

// The successor is cut off, and gets its MsgTimeoutNow after the leader has given up and has a lease again.
func TestLateTransferRevokesNoLaterLease(t *testing.T) {
	s, leader := startLeasedGroup(t)
	require.True(t, leader.core.transferLeadership())
	require.NoError(t, leader.core.flush())
	held := s.packets[len(s.packets)-1]
	require.Equal(t, raftpb.MsgTimeoutNow, held.envelope.Raft.message.GetType())
	require.False(t, s.hasLease())
	s.packets = s.packets[:len(s.packets)-1]
	successor := s.processes[held.envelope.Raft.message.GetTo()-1]
	s.setLinks(linkDropping, []*simulatedProcess{leader}, []*simulatedProcess{successor})
	s.runTicks(electionTicks + 2*heartbeatTicks)
	require.True(t, s.hasLease())

	leader.isPaused = true
	successor.receivePacket(held)
	require.GreaterOrEqual(t, s.runUntil(convergenceTicks, func() bool { return s.findLeader() != nil }), 0)
	require.NoError(t, s.violation)
}

// A member of cluster version 5 ignores the requests.
func TestLeaseNeedsQuorumOfGrants(t *testing.T) {
	s, leader := startLeasedGroup(t)
	grantorID := leader.core.id%5 + 1
	s.tamper = func(sent *envelope, recipient uint64) {
		if recipient != leader.core.id && recipient != grantorID {
			sent.Lease = leaseMessage{}
		}
	}
	s.runTicks(grantTicks + 1)
	require.Same(t, leader, s.findLeader())
	require.False(t, s.hasLease())
}

// The earlier start of the grantor may be a clone that goes on granting, while the later one votes.
func TestLeaderDiscardsGrantOfEarlierStart(t *testing.T) {
	s, leader := startLeasedGroup(t)
	followers := slices.DeleteFunc(slices.Clone(s.processes), func(p *simulatedProcess) bool { return p == leader })
	s.setLinks(linkDropping, processList{leader}, followers[2:])
	s.runTicks(grantTicks + 1)
	require.True(t, s.hasLease())
	followers[0].crash()
	followers[0].start()
	s.runStep()
	require.False(t, s.hasLease())
}
