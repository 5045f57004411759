package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mipic/haystore/internal/sys/clock"
)

// This file runs cores over a simulated network and disks, and checks safety as they run.

const stepsPerTick = 4

var errInjectedCrash = errors.New("injected crash")

// simulatedDisk is a value: a copy is a backup. The application's state is a hash of all commands.
type simulatedDisk struct {
	durableState
	stateHash uint32
}

// simulatedProcess implements storage and network for one core.
type simulatedProcess struct {
	Member
	simulation *simulation
	core       *core // nil while stopped
	isPaused   bool
	tickPhase  int
	disk       simulatedDisk
	// crashStates are the states that a power loss may leave: the last synced one and all later ones.
	crashStates []simulatedDisk
	// writesUntilCrash, if positive, counts down to a crash in the middle of a flush.
	writesUntilCrash int
	stagedHash       uint32
	archive          []*raftpb.Entry
	// failsCommand, if set, selects the commands that cannot be applied.
	failsCommand func(index uint64) bool
	exitErr      error
	// instant is the reading of the clock, which advances by clockRatePercent of the time.
	instant          clock.Instant
	clockRatePercent int
}

type packet struct {
	dueAt    int
	from     *simulatedProcess
	address  string
	envelope *envelope
	// For a snapshot: its data, and the core that awaits the outcome.
	stateHash uint32
	sender    *core
}

type linkState uint8

const (
	linkUp linkState = iota
	linkDropping
	// linkHolding delivers its packets once it is up again, as TCP does after a stall.
	linkHolding
)

type linkID struct{ from, to string }

type simulation struct {
	random                *rand.Rand
	logger                *slog.Logger
	step                  int
	processes             []*simulatedProcess
	packets, sparePackets []packet
	// links is keyed by member names.
	links    map[linkID]linkState
	lossRate float64
	// tamper, if set, edits each envelope in transit. It turns a safeguard off without a switch in the core.
	tamper func(sent *envelope, recipient uint64)
	// leases is nil in a group without them.
	leases *leaseSimulation

	checker
}

// checker holds the history against which every application, reply and read is checked.
type checker struct {
	// committed has the term and resulting state of each index that anybody has applied.
	committed    map[uint64]appliedRecord
	highestIndex uint64
	leaders      map[uint64]epoch
	violation    error

	proposalCount, acknowledgedCount, readCount, snapshotCount int
}

type appliedRecord struct {
	term      uint64
	stateHash uint32
}

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf(format, arguments...)
	}
}

func (c *checker) checkApplied(name string, entry entryID, stateHash uint32) {
	actual := appliedRecord{entry.Term, stateHash}
	if expected, exists := c.committed[entry.Index]; exists && expected != actual {
		c.reportViolation("committed entry lost: %s has %+v at index %d, expected %+v", name, actual, entry.Index, expected)
	}
	c.committed[entry.Index], c.highestIndex = actual, max(c.highestIndex, entry.Index)
}

func newSimulation(seed uint64, memberCount int) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), logger: slog.New(slog.DiscardHandler), links: map[linkID]linkState{},
		checker: checker{committed: map[uint64]appliedRecord{}, leaders: map[uint64]epoch{}},
	}
	var members []Member
	for index := range memberCount {
		members = append(members, s.addProcess(string(rune('a'+index))).Member)
	}
	for _, process := range s.processes {
		id, applied, _ := planBootstrap(process.Name, members)
		process.replaceDisk(simulatedDisk{durableState: durableState{
			id: id, applied: applied, truncated: applied.Entry, hard: hardState{Term: 1, Commit: 1},
		}})
		process.start()
	}
	return s
}

// addProcess adds a stopped process with an empty disk.
func (s *simulation) addProcess(name string) *simulatedProcess {
	process := &simulatedProcess{Member: Member{Name: name}, simulation: s, tickPhase: s.random.IntN(stepsPerTick)}
	process.changeAddress()
	process.wipeDisk()
	s.processes = append(s.processes, process)
	return process
}

func (s *simulation) runTicks(count int) {
	for range count * stepsPerTick {
		s.runStep()
	}
}

func (s *simulation) runStep() {
	s.step++
	s.leases.advanceClocks(s)
	s.deliverPackets()
	for _, process := range s.processes {
		if process.isRunning() && s.step%stepsPerTick == process.tickPhase {
			process.handleError(process.core.advanceTime())
		}
		if process.isRunning() {
			process.handleError(process.core.flush())
		}
		process.checkLeadership()
		s.leases.checkLeases(s)
	}
}

// runUntil returns the number of ticks after which isDone held, or -1.
func (s *simulation) runUntil(maxTicks int, isDone func() bool) int {
	for tick := range maxTicks {
		if isDone() {
			return tick
		}
		s.runTicks(1)
	}
	return -1
}

func (s *simulation) deliverPackets() {
	pending := s.packets
	s.packets, s.sparePackets = s.sparePackets[:0], pending
	for _, next := range pending {
		if next.dueAt > s.step {
			s.packets = append(s.packets, next)
			continue
		}
		var recipient *simulatedProcess
		link := linkDropping
		for _, process := range s.processes {
			if process.Address == next.address {
				recipient, link = process, s.links[linkID{next.from.Name, process.Name}]
			}
		}
		if link == linkHolding || link == linkUp && recipient.isPaused {
			s.packets = append(s.packets, next)
			continue
		}
		isDelivered := link == linkUp && recipient.core != nil && s.random.Float64() >= s.lossRate
		if isDelivered {
			recipient.receivePacket(next)
		}
		if next.sender != nil && next.sender == next.from.core {
			next.sender.finishSnapshot(next.envelope.Raft.message.GetTo(), isDelivered)
		}
	}
}

func (s *simulation) findLeader() *simulatedProcess {
	var leader *simulatedProcess
	for _, process := range s.processes {
		if process.isRunning() && process.core.leaderTerm != 0 && (leader == nil || process.core.leaderTerm > leader.core.leaderTerm) {
			leader = process
		}
	}
	return leader
}

// setLinks sets both directions between each of from and each of to.
func (s *simulation) setLinks(state linkState, from, to []*simulatedProcess) {
	for _, one := range from {
		for _, other := range to {
			s.links[linkID{one.Name, other.Name}], s.links[linkID{other.Name, one.Name}] = state, state
		}
	}
}

func (p *simulatedProcess) isRunning() bool { return p.core != nil && !p.isPaused }

func (p *simulatedProcess) changeAddress() {
	p.Address = fmt.Sprintf("%s:%d", p.Name, p.simulation.random.Uint32())
}

func (p *simulatedProcess) replaceDisk(disk simulatedDisk) {
	p.disk, p.crashStates = disk, []simulatedDisk{disk}
}

func (p *simulatedProcess) wipeDisk() {
	p.replaceDisk(simulatedDisk{durableState: durableState{id: newRandomID(p.simulation.random)}})
}

func (p *simulatedProcess) start() {
	if p.core != nil {
		return
	}
	var seeds []string
	for _, process := range p.simulation.processes {
		seeds = append(seeds, process.Address)
	}
	var err error
	p.core, err = newCore(coreOptions{
		self: p.Member, seeds: seeds, maxLogBytes: 16 * entryOverheadBytes, storage: p, network: p,
		random: p.simulation.random, logger: p.simulation.logger.With("member", p.Name),
		leaseOptions: p.simulation.leases.newOptions(p), grantDuration: maxGrantDuration,
	}, p.disk.durableState)
	p.handleError(err)
}

// crash loses a random suffix of the unsynced writes.
func (p *simulatedProcess) crash() {
	p.core, p.isPaused, p.writesUntilCrash = nil, false, 0
	p.replaceDisk(p.crashStates[p.simulation.random.IntN(len(p.crashStates))])
}

func (p *simulatedProcess) handleError(err error) {
	if err == nil {
		return
	}
	if !errors.Is(err, errInjectedCrash) && !errors.Is(err, ErrRefused) && !errors.Is(err, ErrRemoved) {
		p.simulation.reportViolation("%s stopped: %w", p.Name, err)
	}
	p.exitErr = err
	p.crash()
}

func (p *simulatedProcess) checkLeadership() {
	if p.core == nil || p.core.leaderTerm == 0 {
		return
	}
	term, own := p.core.leaderTerm, p.core.epochs[p.core.id]
	if other, exists := p.simulation.leaders[term]; exists && other != own {
		p.simulation.reportViolation("%s is the second leader of term %d", p.Name, term)
	}
	p.simulation.leaders[term] = own
}

// proposeCommand returns a flag that is set once the command is acknowledged.
func (p *simulatedProcess) proposeCommand() *bool {
	s, isAcknowledged := p.simulation, new(false)
	s.proposalCount++
	command := fmt.Sprint("command ", s.proposalCount)
	p.core.proposeCommands([]proposal{{command: []byte(command), complete: func(result any, err error) {
		if err != nil {
			return
		}
		if result != command {
			s.reportViolation("%s answered %q with the result of %q", p.Name, command, result)
		}
		s.acknowledgedCount++
		*isAcknowledged = true
	}}})
	return isAcknowledged
}

// startRead checks that the read sees whatever any member had applied, and so could have revealed, before it.
func (p *simulatedProcess) startRead() {
	if p.core.read != nil {
		return
	}
	s, required := p.simulation, p.simulation.highestIndex
	p.core.startRead(func() {
		if actual := p.disk.applied.Entry.Index; actual < required {
			s.reportViolation("stale read: %s is at index %d, expected at least %d", p.Name, actual, required)
		}
		s.readCount++
	})
}

func (p *simulatedProcess) receivePacket(next packet) {
	incoming := *next.envelope
	if incoming.Raft != nil && incoming.Raft.message.GetType() == raftpb.MsgReadIndex {
		incoming.Raft = &raftMessage{proto.CloneOf(incoming.Raft.message)} // Raft edits it, and a duplicate shares it
	}
	if p.simulation.tamper != nil {
		p.simulation.tamper(&incoming, p.core.id)
	}
	p.stagedHash = next.stateHash
	p.handleError(p.core.receiveEnvelope(&incoming))
	if next.sender != nil && p.core != nil {
		p.handleError(p.core.flush())
	}
}

func (p *simulatedProcess) sendEnvelope(address string, outgoing *envelope) {
	s := p.simulation
	s.leases.checkOutgoing(p, outgoing)
	next := packet{dueAt: s.step + 1, from: p, address: address, envelope: outgoing}
	if s.random.Float64() < s.lossRate { // a duplicate that may arrive much later
		duplicate := next
		duplicate.dueAt += s.random.IntN(liveTicks * stepsPerTick)
		s.packets = append(s.packets, duplicate)
	}
	if s.random.Float64() < 4*s.lossRate {
		next.dueAt += s.random.IntN(2 * stepsPerTick)
	}
	s.packets = append(s.packets, next)
}

func (p *simulatedProcess) sendSnapshot(address string, outgoing *envelope) {
	s := p.simulation
	s.packets = append(s.packets, packet{
		dueAt: s.step + 1 + s.random.IntN(4*stepsPerTick), from: p, address: address, envelope: outgoing,
		stateHash: p.disk.stateHash, sender: p.core,
	})
}

// finishWrite follows each change to p.disk.
func (p *simulatedProcess) finishWrite(sync bool) error {
	p.writesUntilCrash--
	isCrashing := p.writesUntilCrash == 0
	if sync && !isCrashing {
		p.crashStates = p.crashStates[:0]
	}
	p.crashStates = append(p.crashStates, p.disk)
	if isCrashing {
		return errInjectedCrash
	}
	return nil
}

func (p *simulatedProcess) saveIdentity(id uint64, epochs epochVector) error {
	p.disk.id, p.disk.epochs = id, epochs
	return p.finishWrite(true)
}

func (p *simulatedProcess) saveLog(hard hardState, entries []*raftpb.Entry, sync bool) error {
	p.disk.hard = hard
	if len(entries) > 0 {
		p.disk.entries = slices.Concat(p.disk.entries[:entries[0].GetIndex()-p.disk.truncated.Index-1], entries)
	}
	return p.finishWrite(sync)
}

func (p *simulatedProcess) truncateLog(through entryID) error {
	p.disk.entries, p.disk.truncated = p.disk.entries[through.Index-p.disk.truncated.Index:], through
	return p.finishWrite(false)
}

const simulatedArchiveEntries = 1024

func (p *simulatedProcess) getArchiveLimit() int { return simulatedArchiveEntries * entryOverheadBytes }

func (p *simulatedProcess) appendArchive(entries []*raftpb.Entry) error {
	p.archive = append(p.archive, entries...)
	return nil
}

func (p *simulatedProcess) readArchive(first, end, _ uint64) ([]*raftpb.Entry, error) {
	entries := p.archive[first-p.archive[0].GetIndex():]
	return slices.Clone(entries[:min(uint64(len(entries)), end-first)]), nil
}

func (p *simulatedProcess) deleteArchive() error {
	p.archive = nil
	return nil
}

func (p *simulatedProcess) applyCommands(commands []*raftpb.Entry, applied appliedState, sync bool) ([]any, error) {
	for _, command := range commands {
		if p.failsCommand != nil && p.failsCommand(command.GetIndex()) {
			return nil, &commandError{index: command.GetIndex(), cause: errors.New("injected failure")}
		}
	}
	results := make([]any, len(commands))
	for position, command := range commands {
		results[position] = string(command.GetData())
		p.disk.stateHash = crc32.Update(p.disk.stateHash, castagnoli, command.GetData())
		p.simulation.checkApplied(p.Name, getEntryID(command), p.disk.stateHash)
	}
	p.disk.applied = applied
	p.simulation.checkApplied(p.Name, applied.Entry, p.disk.stateHash)
	return results, p.finishWrite(sync)
}

func (p *simulatedProcess) installSnapshot(hard hardState, applied appliedState) error {
	p.disk.hard, p.disk.applied, p.disk.truncated, p.disk.entries, p.disk.stateHash = hard, applied, applied.Entry, nil, p.stagedHash
	p.simulation.checkApplied(p.Name, applied.Entry, p.stagedHash)
	p.simulation.snapshotCount++
	return p.finishWrite(true)
}

func (p *simulatedProcess) saveForcedRecovery(isForced bool) error {
	p.disk.isRecoveryForced = isForced
	return p.finishWrite(true)
}

func (p *simulatedProcess) discardState(id uint64) error {
	p.disk = simulatedDisk{durableState: durableState{id: id, epochs: p.disk.epochs}}
	return p.finishWrite(true)
}
