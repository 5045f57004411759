package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/table/state"
)

var errAbandonedState = errors.New("the group has abandoned this member's history")

// member holds all that lasts while the database is open.
type member struct {
	*replica
	group   *consensus.Group
	machine state.Machine
	witness *pair.Witness
	// limits are not the Table's, because requests to an abandoned instance may never return their permits.
	limits limits
	// stop ends runMember with an error.
	stop context.CancelCauseFunc
	// storedBytes and maxBytes are as in protocol.TableStatus.
	storedBytes, maxBytes atomic.Int64
	readFailures          readFailures
	// confirmedVersion is below the version of every row that the peer has yet to confirm.
	confirmedVersion atomic.Uint64
	// proposedSplit is the last one that this member has proposed.
	proposedSplit atomic.Pointer[splitProposal]
	// leader is set while this member leads.
	leader atomic.Pointer[leader]
}

// runMember returns when ctx ends or the member fails.
func (r *replica) runMember(ctx context.Context) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	options, name := r.options, r.getMemberName()
	if err := r.bootstrapFounder(name); err != nil {
		return err
	}
	m := &member{replica: r, witness: pair.NewWitness(options.Clock), limits: newLimits(), stop: stop}
	m.machine.NotifyCommit = func() {
		if l := m.leader.Load(); l != nil {
			l.sender.Signal.Notify()
		}
	}
	m.machine.CreateFork = m.createFork
	isolated := newIsolation(options.FS, options.Logger)
	groupOptions := consensus.Options{
		Config: options.Consensus, FS: isolated.fs, HandleFatalError: isolated.handleFatalError, DataDirectory: r.dataDirectory, StateMachine: &m.machine,
		Self: consensus.Member{Name: name, Address: options.Endpoint.Address}, Seeds: r.listSeeds(), FirstLeader: r.fork.leader, AcceptsSender: r.acceptsSender,
		Router: r.router, Key: consensus.GroupKey(r.key.id) + consensus.GroupKey(r.key.generation), Cache: r.cache, Client: options.Client, Logger: options.Logger, HandleCorruption: func() { stop(consensus.ErrCorrupt) },
		Lease: &consensus.LeaseOptions{Clock: options.Clock, IsEnabled: r.hasLeases},
	}
	err = isolated.runStep(func() (err error) {
		m.group, err = consensus.Open(groupOptions)
		return err
	})
	if err != nil {
		return r.classifyOpenFailure(ctx, name, err)
	}
	m.measureCapacity()
	r.member.Store(m)
	var loops sync.WaitGroup
	loops.Go(func() { m.runCapacityChecks(ctx) })
	loops.Go(func() { m.runGuard(ctx) })
	loops.Go(func() { m.trackConfirmedVersion(ctx) })
	loops.Go(func() { m.runLeaderTerms(ctx) })
	err = cmp.Or(isolated.runStep(func() error { return m.group.Run(ctx) }), context.Cause(ctx))
	stop(nil)
	defer r.member.Store(nil)
	if errors.Is(err, errAbandonedInstance) { // the loops may be blocked in the database
		m.group.Abandon()
		return err
	}
	return errors.Join(err, isolated.runStep(func() error {
		loops.Wait()
		r.member.CompareAndSwap(m, nil)
		return m.group.Close()
	}))
}

// hasLeases reports whether no member can run a build that would forget its grants and vote at once.
func (t *Table) hasLeases() bool { return t.GetClusterVersion() >= cluster.Version6 }

// getLeaderAddress returns "" if no leader is known.
func getLeaderAddress(status consensus.Status) string {
	for _, member := range status.Members {
		if member.Name == status.Leader {
			return member.Address
		}
	}
	return ""
}

// runLeaderTerms leads only while the directory has recorded this group. Founders that lose their disks before that
// could form a second group.
func (m *member) runLeaderTerms(ctx context.Context) {
	m.recordFirstGroup(ctx)
	for {
		term, err := m.group.AwaitLeadership(ctx)
		if err != nil {
			return
		}
		for cause := error(nil); m.awaitRecord(term); {
			cause = m.leadEpoch(term, cause)
		}
		m.splitPause.end()
	}
}

func (m *member) viewState(read func(state.View) error) error {
	err := m.group.View(func(reader pebble.Reader) error { return read(state.View{Reader: reader}) })
	m.readFailures.recordResult(err)
	return err
}

// proposeCommand returns a rejection as an error.
func (m *member) proposeCommand(ctx context.Context, command state.Command) (state.Meta, error) {
	entry, err := state.EncodeCommand(command, m.GetClusterVersion())
	if err != nil {
		return state.Meta{}, err
	}
	result, err := m.group.Propose(ctx, entry)
	if err != nil {
		return state.Meta{}, fmt.Errorf("commit to the name table: %w", err)
	}
	meta, _ := result.(state.Meta)
	rejection, _ := result.(error)
	return meta, rejection
}
