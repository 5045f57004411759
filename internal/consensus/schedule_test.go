package consensus

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	scheduleCount = flag.Int("schedules", 3000, "number of fault schedules to simulate")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule; with -schedules=1 the members' logs are shown")
)

const (
	faultTicks       = 150
	convergenceTicks = 400
	extraName        = "extra"
)

// schedule injects random faults within the failure model: any crashes, pauses and network faults, and one
// member at a time whose disk is old, empty or cloned.
type schedule struct {
	*simulation
	members []*simulatedProcess
	// extra is added to and removed from the group. Schedules that have one wipe no disk.
	extra   *simulatedProcess
	backups map[*simulatedProcess][]simulatedDisk

	// damaged is the member whose disk is behind, until it votes and has applied more than lostIndex.
	damaged    *simulatedProcess
	lostIndex  uint64
	isReplaced bool // the damaged member's ID is gone
	clone      *simulatedProcess
	lossCount  int
	// mayStall is set once a group of three has lost an ID that another member may still need a report from.
	// Such a group has to stop rather than guess. isStalled is set if it did.
	mayStall, isStalled bool
}

// runSchedule returns the first violation of safety, or a failure to converge after the faults end.
func runSchedule(seed uint64, configure func(*simulation)) (s *schedule, err error) {
	s = &schedule{simulation: newSimulation(seed, []int{5, 5, 5, 3}[seed%4]), backups: map[*simulatedProcess][]simulatedDisk{}}
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("panic: %v", recovered)
		}
	}()
	configure(s.simulation)
	s.members = slices.Clone(s.processes)
	if s.random.IntN(4) == 0 {
		s.extra = s.addProcess(extraName)
	}
	s.lossRate = []float64{0, 0.01, 0.05}[s.random.IntN(3)]
	faultRate := []float64{0.1, 0.25, 0.5}[s.random.IntN(3)]
	for tick := 0; tick < faultTicks && s.violation == nil; tick++ {
		if s.random.Float64() < faultRate {
			s.injectFault()
		}
		s.runClients()
		s.runTicks(1)
	}
	if s.violation == nil && !s.healAndConverge() && s.violation == nil {
		if s.isStalled = s.mayStall && slices.ContainsFunc(s.members, isRecoveringVoter); !s.isStalled {
			return s, fmt.Errorf("no convergence: %s", s.describeProcesses())
		}
	}
	return s, s.violation
}

func isRecoveringVoter(member *simulatedProcess) bool {
	c := member.core
	return c != nil && c.applied.Membership.isVoter(c.id) && (c.node == nil || c.isBelowFloor())
}

func (s *schedule) runClients() {
	for _, process := range s.processes {
		if process.core == nil && s.random.IntN(8) == 0 {
			s.restartProcess(process)
		}
		if !process.isRunning() {
			continue
		}
		if process.core.leaderTerm != 0 && s.random.IntN(2) == 0 {
			process.proposeCommand()
		}
		if s.random.IntN(12) == 0 {
			process.startRead()
		}
		if s.random.IntN(20) == 0 {
			s.backups[process] = append(s.backups[process], process.disk)
		}
	}
	if d := s.damaged; d != nil && s.clone == nil && d.core != nil && d.core.node != nil {
		// The oldest state that a crash can leave counts.
		if applied := d.crashStates[0].applied; applied.Entry.Index > s.lostIndex && applied.Membership.isVoter(d.core.id) {
			s.damaged, s.isReplaced = nil, false
		}
	}
}

func (s *schedule) restartProcess(process *simulatedProcess) {
	if errors.Is(process.exitErr, ErrRemoved) {
		if process != s.extra {
			s.reportViolation("%s was never removed: %w", process.Name, process.exitErr)
		}
		process.wipeDisk()
	}
	process.exitErr = nil
	process.start()
}

func (s *schedule) injectFault() {
	target := s.members[s.random.IntN(len(s.members))]
	if leader := s.findLeader(); leader != nil && leader != s.extra && leader != s.clone && s.random.IntN(3) == 0 {
		target = leader
	}
	// Of three members, both others must report to a restarted one, which a replaced ID never does.
	mayCrash := len(s.members) > 3 || !s.isReplaced
	switch choice := s.random.IntN(20); {
	case choice < 4:
		s.partitionNetwork()
	case choice < 7:
		clear(s.links)
		for _, process := range s.processes {
			process.isPaused = false
		}
	case choice < 8:
		target.isPaused = target.core != nil
	case choice < 9 && target.isRunning():
		target.core.transferLeadership()
	case choice < 10 && mayCrash:
		target.writesUntilCrash = 1 + s.random.IntN(4)
	case choice < 11 && mayCrash:
		target.crash()
		if s.random.IntN(3) == 0 {
			target.changeAddress()
		}
	case choice < 12 && mayCrash && s.random.IntN(3) == 0:
		for _, process := range s.processes {
			process.crash()
		}
	case choice < 14 && s.extra != nil:
		s.toggleExtraMember()
	case s.clone != nil:
		s.stopClone()
	case s.damaged == nil:
		s.damageDisk(target)
	}
}

func (s *schedule) partitionNetwork() {
	clear(s.links)
	shuffled := slices.Clone(s.processes)
	s.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	if split := s.random.IntN(4); split > 0 {
		s.setLinks(linkDropping+linkState(s.random.IntN(2)), shuffled[:min(split, 2)], shuffled[min(split, 2):])
		return
	}
	for _, from := range shuffled { // one-way and partial faults
		for _, to := range shuffled {
			s.links[linkID{from.Name, to.Name}] = []linkState{linkUp, linkUp, linkUp, linkDropping, linkHolding}[s.random.IntN(5)]
		}
	}
}

func (s *schedule) toggleExtraMember() {
	switch leader := s.findLeader(); {
	case leader == nil:
	case leader.core.applied.Membership.hasName(extraName):
		leader.core.removeMember(extraName, func(any, error) {})
	default:
		leader.core.addMember(s.extra.Member, func(any, error) {})
	}
}

func (s *schedule) damageDisk(target *simulatedProcess) {
	old := target.disk
	if backups := s.backups[target]; len(backups) > 0 {
		old = backups[max(s.random.IntN(len(backups)), s.random.IntN(len(backups)))]
	}
	choice := s.random.IntN(8)
	isReplacement := choice == 0 || old.id != target.disk.id
	if isReplacement && s.extra != nil {
		return
	}
	s.mayStall = s.mayStall || isReplacement && len(s.members) == 3 && !s.areOthersSettled(target)
	s.damaged, s.isReplaced = target, isReplacement
	s.lossCount++
	s.markLostIndex()
	if choice == 1 && !isReplacement {
		s.clone = s.addProcess(target.Name)
		s.clone.replaceDisk(old)
		s.clone.start()
		return
	}
	target.crash()
	if target.replaceDisk(old); choice == 0 {
		target.wipeDisk()
	}
	if s.random.IntN(2) == 0 {
		target.start()
	}
}

// areOthersSettled reports whether the other members will never need target's old ID again. One that is below
// its floor may need target's log, and one whose epoch is outranked anywhere has to recover again.
func (s *schedule) areOthersSettled(target *simulatedProcess) bool {
	var vectors []epochVector
	for _, process := range s.processes {
		vectors = append(vectors, process.disk.epochs)
	}
	for _, inFlight := range s.packets {
		vectors = append(vectors, inFlight.envelope.Epochs)
	}
	for _, backup := range s.backups[target] {
		vectors = append(vectors, backup.epochs)
	}
	return !slices.ContainsFunc(s.members, func(other *simulatedProcess) bool {
		c := other.core
		return other != target && (c == nil || c.node == nil || c.isBelowFloor() || other.writesUntilCrash > 0 ||
			slices.ContainsFunc(vectors, func(known epochVector) bool { return compareEpochs(known[c.id], c.epochs[c.id]) > 0 }))
	})
}

func (s *schedule) markLostIndex() {
	for _, process := range s.processes {
		s.lostIndex = max(s.lostIndex, process.disk.truncated.Index+uint64(len(process.disk.entries)))
	}
}

func (s *schedule) stopClone() {
	s.markLostIndex()
	s.processes = slices.DeleteFunc(s.processes, func(process *simulatedProcess) bool { return process == s.clone })
	s.clone.crash()
	s.clone = nil
}

// healAndConverge requires that a new command reaches all members, as voters, and that each serves a read.
func (s *schedule) healAndConverge() bool {
	if s.clone != nil {
		s.stopClone()
	}
	clear(s.links)
	s.lossRate = 0
	for _, process := range s.processes {
		process.isPaused, process.writesUntilCrash = false, 0
	}
	required := s.highestIndex + 1
	hasConverged := s.runUntil(convergenceTicks, func() bool {
		for _, process := range s.processes {
			s.restartProcess(process)
		}
		leader := s.findLeader()
		if leader == nil {
			return false
		}
		leader.proposeCommand()
		return !slices.ContainsFunc(s.members, func(member *simulatedProcess) bool {
			record, _ := leader.core.applied.Membership.findByID(member.disk.id)
			return member.disk.applied.Entry.Index < required || !record.Voter || record.Address != member.Address
		})
	}) >= 0
	if !hasConverged {
		return false
	}
	for _, member := range s.members {
		member.startRead()
	}
	return s.runUntil(convergenceTicks, func() bool {
		return !slices.ContainsFunc(s.members, func(member *simulatedProcess) bool { return member.core == nil || member.core.read != nil })
	}) >= 0
}

func (s *schedule) describeProcesses() string {
	var description string
	for _, process := range s.processes {
		description += fmt.Sprintf("\n%s id=%d exit=%v", process.Address, process.disk.id, process.exitErr)
		if c := process.core; c != nil {
			description += fmt.Sprintf(" last=%v floor=%v %+v", c.log.getLastEntry(), c.recovery.floor, c.getStatus())
		}
	}
	return description
}

// runSchedules runs count schedules on all cores, and passes each outcome to record, which returns false to stop.
func runSchedules(first uint64, count int, configure func(*simulation), record func(seed uint64, s *schedule, err error) bool) {
	// The live heap is tiny, so by default collections would take half of the time.
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	var next atomic.Int64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 8) {
		workers.Go(func() {
			for offset := next.Add(1) - 1; offset < int64(count); offset = next.Add(1) - 1 {
				s, err := runSchedule(first+uint64(offset), configure)
				mutex.Lock()
				if !record(first+uint64(offset), s, err) {
					next.Store(int64(count))
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

// newScheduleLogger shows the members' logs if only one schedule runs.
func newScheduleLogger(t *testing.T) *slog.Logger {
	if *scheduleCount == 1 {
		return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return slog.New(slog.DiscardHandler)
}

func TestRandomFaultSchedules(t *testing.T) {
	var failureCount, acknowledged, reads, snapshots, terms, losses, stallCount int
	runSchedules(*firstSeed, *scheduleCount, func(s *simulation) { s.logger = newScheduleLogger(t) }, func(seed uint64, s *schedule, err error) bool {
		if err != nil {
			t.Errorf("-first-seed=%d -schedules=1: %v", seed, err)
			failureCount++
		}
		acknowledged, reads, snapshots = acknowledged+s.acknowledgedCount, reads+s.readCount, snapshots+s.snapshotCount
		terms, losses = terms+len(s.leaders), losses+s.lossCount
		if s.isStalled {
			stallCount++
		}
		return failureCount < 5
	})
	t.Logf("%d groups of three stopped for lack of a lost member's report", stallCount)
	t.Logf("%d commands, %d reads, %d snapshots, %d terms with a leader, %d damaged disks", acknowledged, reads, snapshots, terms, losses)
	if *scheduleCount >= 100 {
		require.Positive(t, min(acknowledged, reads, snapshots, terms, losses), "the schedules must exercise every path")
	}
}

func TestSchedulesAreDeterministic(t *testing.T) {
	for seed := range uint64(20) {
		first, _ := runSchedule(seed, func(*simulation) {})
		second, _ := runSchedule(seed, func(*simulation) {})
		require.Equal(t, first.checker, second.checker, "seed %d", seed)
		require.Equal(t, first.random.Uint64(), second.random.Uint64(), "seed %d", seed)
	}
}

// disableFloor empties the reports, so that a restarted member trusts its disk, as plain Raft does.
func disableFloor(sent *envelope, _ uint64) {
	if sent.Report != nil {
		emptied := *sent.Report
		emptied.Term, emptied.LastEntry = 0, entryID{}
		sent.Report = &emptied
	}
}

func TestCheckerFailsWithoutFloor(t *testing.T) {
	var violation error
	runSchedules(0, 5000, func(s *simulation) { s.tamper = disableFloor }, func(seed uint64, s *schedule, _ error) bool {
		if s.violation != nil {
			violation = fmt.Errorf("seed %d: %w", seed, s.violation)
		}
		return violation == nil
	})
	require.Error(t, violation)
	t.Log(violation)
}
