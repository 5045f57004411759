package consensus

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mipic/haystore/internal/sys/clock"
)

// Protocol intervals, in ticks.
const (
	electionTicks  = 10
	heartbeatTicks = 2
	// reportTicks is the interval of the reports that all members exchange.
	reportTicks = electionTicks
	// liveTicks is how long a silent member counts as live.
	liveTicks    = 3 * electionTicks
	warningTicks = 10 * electionTicks
)

// Bounds on Raft's buffers.
const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 128
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
)

// appliedState is stored atomically with the application's state.
type appliedState struct {
	Entry      entryID       `cbor:"Entry"`
	Membership membership    `cbor:"Membership"`
	Branches   []branchPoint `cbor:"Branches,omitempty"`
}

type hardState struct {
	Term   uint64 `cbor:"Term"`
	Vote   uint64 `cbor:"Vote"`
	Commit uint64 `cbor:"Commit"`
}

// durableState is what a core starts from.
type durableState struct {
	id               uint64
	epochs           epochVector
	hard             hardState
	applied          appliedState
	isRecoveryForced bool
	// entries follow truncated without a gap.
	truncated entryID
	entries   []*raftpb.Entry
}

// storage persists a core. A crash may lose a suffix of the writes that followed the last synced one.
type storage interface {
	// saveIdentity is synced.
	saveIdentity(id uint64, epochs epochVector) error
	// saveForcedRecovery is synced.
	saveForcedRecovery(isForced bool) error
	// saveLog replaces the log from the first of entries on.
	saveLog(hard hardState, entries []*raftpb.Entry, sync bool) error
	truncateLog(through entryID) error
	// getArchiveLimit returns the size in bytes that the archive may have now.
	getArchiveLimit() int
	appendArchive(entries []*raftpb.Entry) error
	// readArchive returns the entry at first, and as many of those before end as fit in maxBytes.
	readArchive(first, end, maxBytes uint64) ([]*raftpb.Entry, error)
	deleteArchive() error
	// applyCommands returns one result per command, or a *commandError.
	applyCommands(commands []*raftpb.Entry, applied appliedState, sync bool) ([]any, error)
	// installSnapshot replaces the log and the application's state with the staged snapshot. It is synced.
	installSnapshot(hard hardState, applied appliedState) error
	// discardState leaves an empty member with the given ID. It is synced.
	discardState(id uint64) error
}

// network carries a core's envelopes. Its methods do not block.
type network interface {
	sendEnvelope(address string, outgoing *envelope)
	// sendSnapshot transfers the applied state, as it is during the call, and then delivers outgoing.
	// The outcome goes to core.finishSnapshot.
	sendSnapshot(address string, outgoing *envelope)
}

type coreOptions struct {
	key         GroupKey
	self        Member
	seeds       []string
	firstLeader string
	maxLogBytes int
	storage     storage
	network     network
	random      *rand.Rand
	logger      *slog.Logger
	// leaseOptions is nil in a group without leases. grantDuration is at most maxGrantDuration.
	leaseOptions  *LeaseOptions
	grantDuration time.Duration
}

// core is the protocol of one member. It has no goroutine, clock or randomness but those that it is given.
// Its driver calls flush after a batch of inputs, and stops at the first error.
type core struct {
	coreOptions
	id  uint64
	now int // in ticks

	hard    hardState
	applied appliedState
	// durableIndex is the applied index that survives a crash, and announcedIndex the one that the leader was last sent.
	durableIndex, announcedIndex uint64
	// stuckIndex is that of a command that cannot be applied, or zero.
	stuckIndex uint64
	log        *raftLog
	epochs     epochVector
	peers      []*peer

	// node is nil during recovery and once the member is stuck, so that nothing can be acknowledged.
	node     *raft.RawNode
	recovery recovery
	election electionTimer
	lease    leaseState
	// quorumRecoveryUntil is the tick before which the reports of a bare quorum end a recovery.
	quorumRecoveryUntil int
	// isRecoveryForced is set from ForceRecovery until a leader is known. takeover is this member's order meanwhile.
	isRecoveryForced bool
	takeover         takeoverOrder

	// leaderTerm is nonzero while this member leads and has applied an entry of its term.
	leaderTerm uint64
	// proposals are in the log of leaderTerm, oldest first, and not yet applied.
	proposals []completion
	// isReconfiguring is set while one of proposals is a membershipChange.
	isReconfiguring bool
	read            *readRound
	// catchUpDeadlines maps a member ID to the tick of its latest snapshot from this member, plus catchUpTicks.
	catchUpDeadlines map[uint64]int
}

func newCore(options coreOptions, state durableState) (*core, error) {
	c := &core{coreOptions: options, id: state.id, hard: state.hard, applied: state.applied, epochs: state.epochs, catchUpDeadlines: map[uint64]int{}}
	c.isRecoveryForced, c.durableIndex = state.isRecoveryForced, state.applied.Entry.Index
	c.lease.expiryByGrantor = map[uint64]clock.Instant{}
	err := c.storage.deleteArchive()
	if err != nil {
		return nil, err
	}
	if c.log, err = newRaftLog(c, state.truncated, state.entries); err != nil {
		return nil, err
	}
	c.adoptName()
	return c, c.startRecovery()
}

// advanceTime processes one tick.
func (c *core) advanceTime() error {
	c.now++
	c.expirePeers()
	if c.stuckIndex != 0 {
		if c.retryRead(); c.now%reportTicks == 0 {
			c.broadcastReport()
		}
		return nil
	}
	c.adoptName()
	if c.now%warningTicks == 0 {
		c.warnIfExcluded()
	}
	if err := c.advanceTakeover(); err != nil {
		return err
	}
	if c.node == nil {
		c.broadcastReport()
		return c.advanceRecovery()
	}
	if c.isRaftLeader() {
		c.node.Tick()
	} else {
		c.advanceElection()
	}
	if err := c.flush(); err != nil || c.node == nil {
		return err
	}
	c.retryRead()
	c.reconcileMembership()
	if c.now%reportTicks != 0 {
		return nil
	}
	c.broadcastReport()
	c.relaxFloor()
	maps.DeleteFunc(c.catchUpDeadlines, func(_ uint64, deadline int) bool { return deadline <= c.now })
	return c.truncateLog()
}

// receiveEnvelope processes one envelope. If it has a MsgSnap, the snapshot must be staged until flush returns.
func (c *core) receiveEnvelope(incoming *envelope) error {
	if !c.admitEnvelope(incoming) {
		return nil
	}
	if incoming.Report != nil && incoming.Report.Membership.isRemoved(c.id) {
		return c.handleRemoval(incoming.Report.Membership)
	}
	if err := c.mergeEpochs(incoming.Epochs); err != nil {
		return err
	}
	if incoming.Query {
		if err := c.flush(); err != nil { // a report covers all that was acknowledged
			return err
		}
		c.sendReport(incoming.Sender.Address, false, incoming.ReadToken)
	}
	if incoming.Epochs[incoming.From] != c.epochs[incoming.From] {
		return nil // from an earlier start of the sender
	}
	sender := c.recordPeer(incoming)
	if sender == nil || incoming.Epochs[c.id] != c.epochs[c.id] {
		return nil // for an earlier start of this member
	}
	switch {
	case incoming.Report != nil:
		sender.report, sender.reportedEntry = incoming.Report, incoming.Applied
		if c.stuckIndex != 0 && !incoming.Query && !incoming.Report.Recovering {
			c.confirmRead(incoming.From, incoming.ReadToken)
		}
		if c.isRecovering() {
			return c.advanceRecovery()
		}
	case incoming.Raft != nil && c.node != nil && !sender.hasExcludedEntry:
		c.stepRaft(incoming)
	}
	return nil
}

func (c *core) stepRaft(incoming *envelope) {
	from, message := incoming.From, incoming.Raft.message
	if message.GetFrom() != from || message.GetTo() != c.id || c.violatesFloor(message) || c.violatesGrant(incoming) {
		return
	}
	_ = c.node.Step(message) // fails only for a response from a non-member
	c.receiveLeaseMessage(incoming)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if c.node.BasicStatus().Lead == from {
			c.postponeElection(electionTicks)
			c.recovery.isConfirmed = !c.isBelowFloor()
		}
	}
}

func (c *core) startRaft() error {
	var err error
	c.node, err = raft.NewRawNode(&raft.Config{
		ID:                        c.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.log,
		Applied:                   c.applied.Entry.Index,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    libraryLogger{c.logger},
	})
	if err != nil {
		return fmt.Errorf("start raft: %w", err)
	}
	c.election = electionTimer{campaignAt: c.now + 1 + c.random.IntN(retryTicks)}
	return nil
}

func (c *core) isRaftLeader() bool {
	return c.node != nil && c.node.BasicStatus().RaftState == raft.StateLeader
}

func (c *core) isRecovering() bool { return c.node == nil && c.stuckIndex == 0 }

func (c *core) hasLeader() bool { return c.node != nil && c.node.BasicStatus().Lead != raft.None }

// newRandomID returns an ID that is neither one of Bootstrap's nor reserved by Raft.
func newRandomID(random *rand.Rand) uint64 { return 1<<62 | random.Uint64()>>2 }
