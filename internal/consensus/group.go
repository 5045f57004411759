package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var errStopped = errcode.Errorf(errcode.Unavailable, "directory member has stopped")

// MaxCommandBytes bounds one proposal.
const MaxCommandBytes = 8 << 20

// StateMachine is the replicated application. Its methods are called from one goroutine, which also runs the
// protocol: they must not block, and may call no method of Group but View, GetStatus and CreateFork.
// The first byte of each of its keys must be in 0x01 to 0xfe.
type StateMachine interface {
	// Apply executes a committed command deterministically. batch is indexed, so it reads its own writes, and
	// may be shared with neighbouring commands. The result goes to the proposer. An error discards all commands
	// since HandleCommit, and leaves the member stuck, so the rejection of a command has to be a result.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
	// HandleCommit is called once View sees all commands up to index, before their proposers and read barriers
	// return.
	HandleCommit(index uint64)
	// Restore rebuilds memory state from reader. Open calls it, and so does the installation of a snapshot.
	Restore(reader pebble.Reader, index uint64) error
}

// Member names one process of a group.
type Member struct {
	// Name is stable across restarts, new addresses and new disks.
	Name    string `cbor:"Name"`
	Address string `cbor:"Address"`
}

func (m Member) validate() error {
	if m.Name == "" || m.Address == "" {
		return errcode.Errorf(errcode.Invalid, "member has name %q and address %q, expected both", m.Name, m.Address)
	}
	return nil
}

// NewCollector creates the collector of one block property for one table.
type NewCollector = func() pebble.BlockPropertyCollector

// Options are the arguments of Open.
type Options struct {
	Config Config
	// FS holds DataDirectory. It defaults to that of the operating system.
	FS            vfs.FS
	DataDirectory string
	// Self has the address at which the other members reach this one.
	Self Member
	// Seeds are addresses of the members, and may include Self's. They let a member with an empty or old disk
	// find the group.
	Seeds        []string
	StateMachine StateMachine
	// Collectors add the state machine's properties to the tables that are written.
	Collectors []NewCollector
	Client     *rpc.Client
	Logger     *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Router receives the member's calls under Key, which all members of the group share. It is nil for the directory.
	Router *Router
	Key    GroupKey
	// FirstLeader, unless empty, names the founder of a new Fork that should lead it.
	FirstLeader string
	// AcceptsSender, unless nil, filters the envelopes by their sender and its Status.GroupID. It must not block.
	AcceptsSender func(name string, groupID uint64) bool
	// Cache, unless nil, is shared with other members, and replaces Config.CacheSize.
	Cache *pebble.Cache
	// Lease is nil for a group without leader leases.
	Lease *LeaseOptions
	// HandleCorruption, if set, is called in place of ending the process. It has to stop the member, and must not block.
	HandleCorruption func()
	// HandleFatalError, if set, replaces the end of the process after a fatal error of the database. It must not return.
	HandleFatalError func(error)
}

// Group is this process's member of a Raft group. Its methods are safe for concurrent use.
type Group struct {
	config          Config
	logger          *slog.Logger
	metrics         metrics
	storage         *pebbleStorage
	router          *Router
	key             GroupKey
	acceptsSender   func(string, uint64) bool
	transport       transport
	snapshotLimiter *rate.Limiter

	// lifetime ends when Run returns or Close is called.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
	// stagingMutex is held while a snapshot is received.
	stagingMutex sync.Mutex
	isStaging    atomic.Bool
	// viewMutex is held for reading by each View, so that Close can wait for them.
	viewMutex sync.RWMutex
	isClosed  bool

	// Inputs of Run's goroutine.
	tasks         chan func() error
	proposals     chan queuedProposal
	readRequested wakeup.Signal
	// dropsEnvelopes is set while tasks has been full for deliveryTimeout.
	dropsEnvelopes atomic.Bool
	// hasReadFailed is set by a View that has failed with EIO.
	hasReadFailed atomic.Bool
	// nextRead, if set, is closed by a read round that has not started yet.
	nextRead atomic.Pointer[chan struct{}]

	// Outputs of Run's goroutine and, while that stalls, of a timer. publishMutex orders their writes.
	publishMutex sync.Mutex
	// appliedProgress has this member's applied index, and quorumProgress the highest that a quorum has durably applied.
	appliedProgress, quorumProgress indexProgress
	status                          atomic.Pointer[Status]
	leadership                      atomic.Pointer[leadership]

	// Owned by Run's goroutine.
	core       *core
	isStopping bool
	// readFailureHandoverAt is when handOverAfterReadFailure last began a handover.
	readFailureHandoverAt time.Time
	// isHandingOver is set while a slow leader awaits its successor.
	isHandingOver bool
	appendMeter   appendMeter
	deferral      appendDeferral
	// completedRead is closed once the status is published, so that GetStatus is current after a read barrier.
	completedRead chan struct{}
	// transfers cancels the outgoing snapshot of each ID.
	transfers map[uint64]context.CancelFunc
}

// Open loads a member. With an empty data directory the member joins the group at Seeds; it never creates one.
// A full or failing disk and a corrupt database end the process.
func Open(options Options) (*Group, error) {
	if err := errors.Join(options.Config.Validate(), options.Self.validate()); err != nil {
		return nil, err
	}
	fs := exitOnFullDisk(cmp.Or(options.FS, vfs.Default), options.DataDirectory, options.Logger)
	if err := checkCorruptionMarker(fs, options.DataDirectory); err != nil {
		return nil, err
	}
	databaseOptions := newDatabaseOptions(fs, options.Config, options.Logger, options.Collectors)
	if options.Cache != nil {
		databaseOptions.Cache, databaseOptions.CacheSize = options.Cache, 0
	}
	databaseOptions.EventListener = newFailureListener(fs, options)
	if options.HandleFatalError != nil {
		databaseOptions.Logger = divertedLogger{libraryLogger{options.Logger}, options.HandleFatalError}
	}
	storage, err := openStorageWithOptions(options.DataDirectory, databaseOptions)
	if err != nil {
		return nil, err
	}
	storage.machine = options.StateMachine
	router := cmp.Or(options.Router, NewRouter(defaultMethods))
	g := &Group{
		router:        router,
		key:           options.Key,
		acceptsSender: options.AcceptsSender,
		config:        options.Config,
		logger:        options.Logger,
		storage:       storage,
		transport: transport{
			client: options.Client, methods: router.methods, logger: options.Logger, queues: map[string]*sendQueue{},
			callTimeout: max(2*options.Config.ElectionTimeout.Get(), time.Second),
		},
		snapshotLimiter: rate.NewLimiter(rate.Limit(options.Config.SnapshotRate), 4*streamBufferBytes),
		tasks:           make(chan func() error, maxQueuedTasks),
		proposals:       make(chan queuedProposal, maxQueuedProposals),
		readRequested:   wakeup.NewSignal(),
		transfers:       map[uint64]context.CancelFunc{},
	}
	g.deferral = appendDeferral{send: g.transmitEnvelope, deferred: map[string][]*envelope{}}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.status.Store(&Status{Recovering: true})
	g.leadership.Store(newLeadership(0))
	g.appliedProgress.setIndex(0)
	g.quorumProgress.setIndex(0)
	if err := g.startCore(options); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", options.DataDirectory, err), g.Close())
	}
	g.metrics = newMetrics(options.Registerer, g.GetStatus)
	g.registerDiskGauges(options.Registerer, options.DataDirectory)
	g.publishState()
	if err := router.addGroup(g); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

func (g *Group) startCore(options Options) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	identity, owner := &g.storage.identity, options.Client.GetIdentity().String()
	switch {
	case identity.ID == 0:
		g.logger.Info("data directory is empty; waiting to join an existing group", "seeds", options.Seeds)
		if err := g.storage.initialize(options.Self.Name, newRandomID(random), appliedState{}); err != nil {
			return err
		}
	case identity.Owner != "" && identity.Owner != owner:
		return fmt.Errorf("%w: its data directory belongs to %s, expected %s", ErrRefused, identity.Owner, owner)
	case identity.Name != options.Self.Name:
		return fmt.Errorf("%w: its data directory belongs to member %q, expected %q", ErrRefused, identity.Name, options.Self.Name)
	}
	identity.Owner = owner // saved with the first epoch
	state, err := g.storage.loadState()
	if err != nil {
		return err
	}
	if err := g.storage.restoreMachine(state.applied.Entry.Index); err != nil {
		return err
	}
	g.core, err = newCore(coreOptions{
		key: options.Key, self: options.Self, seeds: options.Seeds, firstLeader: options.FirstLeader, maxLogBytes: int(options.Config.LogSize),
		storage: g.storage, network: g, random: random, logger: g.logger,
		leaseOptions: options.Lease, grantDuration: min(grantTicks*g.getTickInterval(), maxGrantDuration),
	}, state)
	return err
}

// Abandon ends the member's leadership and its calls, if Run may be blocked for ever. It releases nothing.
func (g *Group) Abandon() {
	g.router.removeGroup(g)
	g.stop()
	g.publishStop()
}

// Close releases the storage, after the calls to View that are in progress. Run must have returned.
func (g *Group) Close() error {
	g.router.removeGroup(g)
	g.stop()
	g.workers.Wait()
	g.stagingMutex.Lock()
	defer g.stagingMutex.Unlock()
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	if g.isClosed {
		return nil
	}
	g.isClosed = true
	return g.storage.db.Close()
}

// Propose commits a non-empty command and returns the result of its Apply. After errcode.NotLeader,
// errcode.Overloaded or errcode.Invalid the command is not applied; after any other error it may be. A command
// whose ctx derives from AwaitLeadership's commits in that term or not at all. The caller must not modify command.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.ProposeWithCallbacks(ctx, command, ProposalCallbacks{})
}

// ProposalCallbacks let a caller order overlapping proposals. Each may be nil, and must not block.
type ProposalCallbacks struct {
	// OnQueued is called once no later proposal can precede the command in the log. The command is still dropped if its
	// context ends before it is appended.
	OnQueued func()
	// OnFailure is called if the queued command is refused or its term ends, before any later one is appended.
	OnFailure func()
}

// ProposeWithCallbacks is Propose with callbacks.
func (g *Group) ProposeWithCallbacks(ctx context.Context, command []byte, callbacks ProposalCallbacks) (any, error) {
	if len(command) == 0 || len(command) > MaxCommandBytes {
		return nil, errcode.Errorf(errcode.Invalid, "command has %d bytes, expected 1 to %d", len(command), MaxCommandBytes)
	}
	start, reply := time.Now(), make(outcomeChannel, 1)
	onFailure := callbacks.OnFailure
	complete := func(result any, err error) {
		if err != nil && onFailure != nil {
			onFailure()
		}
		reply.sendOutcome(result, err)
	}
	select {
	case g.proposals <- queuedProposal{ctx, proposal{command, complete}}:
		if callbacks.OnQueued != nil {
			callbacks.OnQueued()
		}
	default:
		return nil, errOverloaded
	}
	result, err := g.awaitOutcome(ctx, reply)
	if err == nil {
		g.metrics.proposalSeconds.Observe(time.Since(start).Seconds())
	}
	return result, err
}

// AwaitReadBarrier returns once this member has applied every command that was committed before the call.
// It works on any member, and concurrent calls share one round trip. Without a quorum it waits until ctx ends.
// On a stuck member it covers only the commands for which AwaitAppliedQuorum has returned.
func (g *Group) AwaitReadBarrier(ctx context.Context) error {
	round := g.nextRead.Load()
	for ; round == nil; round = g.nextRead.Load() {
		if created := make(chan struct{}); g.nextRead.CompareAndSwap(nil, &created) {
			round = &created
			break
		}
	}
	g.readRequested.Notify()
	return g.awaitClose(ctx, *round)
}

// AwaitAppliedQuorum returns, on the leader, once a quorum has durably applied all that the leader has applied now.
func (g *Group) AwaitAppliedQuorum(ctx context.Context) error {
	return g.awaitIndex(ctx, &g.quorumProgress, g.storage.visibleIndex.Load())
}

// TransferLeadership asks the named voter to take over from this member. It does not wait for the outcome.
func (g *Group) TransferLeadership(ctx context.Context, name string) {
	_ = g.submitTask(ctx, func() error { // fails only if ctx or the member has ended
		if successor := g.core.findPeerByName(name); successor != nil && g.core.isRaftLeader() {
			g.core.node.TransferLeader(successor.id)
		}
		return nil
	})
}

// View calls read with a consistent snapshot of the applied state. It blocks no writes. The reader also holds this
// package's keys, so iterators need bounds.
func (g *Group) View(read func(pebble.Reader) error) error {
	if !g.viewMutex.TryRLock() { // unlike RLock, it cannot deadlock with Close if calls are nested
		return errStopped
	}
	defer g.viewMutex.RUnlock()
	if g.isClosed {
		return errStopped
	}
	err := g.storage.viewState(read)
	if errors.Is(err, syscall.EIO) {
		g.hasReadFailed.Store(true)
	}
	return err
}

// AwaitLeadership waits until this member leads and has applied all commands of earlier terms. The returned
// context ends with the term, or with ctx.
func (g *Group) AwaitLeadership(ctx context.Context) (context.Context, error) {
	for ctx.Err() == nil {
		current := g.leadership.Load()
		if termContext, isLeader := current.deriveContext(ctx); isLeader {
			return termContext, nil
		}
		if err := g.awaitClose(ctx, current.ended); err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// GetStatus returns this member's view of the group without blocking. The caller must not modify it.
func (g *Group) GetStatus() Status { return *g.status.Load() }

// IsReceivingSnapshot reports whether the applied state is about to be replaced, which may take minutes.
func (g *Group) IsReceivingSnapshot() bool { return g.isStaging.Load() }

// PermitQuorumRecovery lets a member that is recovering proceed, for the next three election timeouts, with the reports
// of a bare quorum. The group then loses the entries that only this member and the absent ones held, if this one's disk
// is old. The caller must be able to detect and restore those.
func (g *Group) PermitQuorumRecovery(ctx context.Context) error {
	return g.submitTask(ctx, func() error {
		if g.core.now >= liveTicks { // until then the other members may only be starting
			g.core.quorumRecoveryUntil = g.core.now + liveTicks
		}
		return nil
	})
}

// DiscardState erases a member that the leader has found to be diverged, unless it has applied more than appliedIndex or
// knows a leader by now. The member then rejoins with a snapshot.
func (g *Group) DiscardState(ctx context.Context, appliedIndex uint64) error {
	return g.submitTask(ctx, func() error {
		if g.core.applied.Entry.Index != appliedIndex || g.core.hasLeader() {
			return nil
		}
		return g.core.discardState()
	})
}

// AddMember admits a name, on the leader. The member votes once it has started and caught up.
// It succeeds without effect if the name is present.
func (g *Group) AddMember(ctx context.Context, member Member) error {
	if err := member.validate(); err != nil {
		return err
	}
	return g.changeMembership(ctx, func(complete completion) { g.core.addMember(member, complete) })
}

// RemoveMember removes a name, on the leader, unless that would leave no live quorum. It succeeds without effect
// if the name is absent. Asked to remove itself, the leader transfers leadership and returns errcode.ErrNotLeader.
func (g *Group) RemoveMember(ctx context.Context, name string) error {
	return g.changeMembership(ctx, func(complete completion) { g.core.removeMember(name, complete) })
}

func (g *Group) changeMembership(ctx context.Context, request func(completion)) error {
	for {
		reply := make(outcomeChannel, 1)
		err := g.submitTask(ctx, func() error {
			request(reply.sendOutcome)
			return nil
		})
		if err == nil {
			_, err = g.awaitOutcome(ctx, reply)
		}
		if !errors.Is(err, errRepeatRequest) {
			return err
		}
		wakeup.Sleep(ctx, g.getTickInterval())
	}
}
