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
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var errAbandonedState = errors.New("the group has abandoned this member's history")

// member holds all that lasts while the database is open.
type member struct {
	*Table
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
	// leader is set while this member leads.
	leader atomic.Pointer[leader]
}

// runMember returns when ctx ends or the member fails.
func (t *Table) runMember(ctx context.Context) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	options, name := t.options, t.options.Directory.GetGroup().GetStatus().Name
	if err := t.bootstrapFounder(name); err != nil {
		return err
	}
	m := &member{Table: t, witness: pair.NewWitness(options.Clock), limits: newLimits(), stop: stop}
	m.machine.NotifyCommit = func() {
		if l := m.leader.Load(); l != nil {
			l.sender.Signal.Notify()
		}
	}
	isolated := newIsolation(options.FS, options.Logger)
	groupOptions := consensus.Options{
		Config: options.Consensus, FS: isolated.fs, HandleFatalError: isolated.handleFatalError, DataDirectory: t.dataDirectory, StateMachine: &m.machine,
		Self: consensus.Member{Name: name, Address: options.Endpoint.Address}, Seeds: t.listDirectoryAddresses(),
		Router: t.router, Client: options.Client, Logger: options.Logger, HandleCorruption: func() { stop(consensus.ErrCorrupt) },
		Lease: &consensus.LeaseOptions{Clock: options.Clock, IsEnabled: t.hasLeases},
	}
	err = isolated.runStep(func() (err error) {
		m.group, err = consensus.Open(groupOptions)
		return err
	})
	if err != nil {
		return t.classifyOpenFailure(ctx, name, err)
	}
	m.measureCapacity()
	t.member.Store(m)
	var loops sync.WaitGroup
	loops.Go(func() { m.runCapacityChecks(ctx) })
	loops.Go(func() { m.runGuard(ctx) })
	loops.Go(func() { m.trackConfirmedVersion(ctx) })
	loops.Go(func() { m.runLeaderTerms(ctx) })
	err = cmp.Or(isolated.runStep(func() error { return m.group.Run(ctx) }), context.Cause(ctx))
	stop(nil)
	defer t.member.Store(nil)
	if errors.Is(err, errAbandonedInstance) { // the loops may be blocked in the database
		m.group.Abandon()
		return err
	}
	return errors.Join(err, isolated.runStep(func() error {
		loops.Wait()
		t.member.CompareAndSwap(m, nil)
		return m.group.Close()
	}))
}

// hasLeases reports whether no member can run a build that would forget its grants and vote at once.
func (t *Table) hasLeases() bool { return t.options.Directory.GetClusterVersion() >= cluster.Version6 }

// getLeaderAddress returns "" if no leader is known.
func getLeaderAddress(status consensus.Status) string {
	for _, member := range status.Members {
		if member.Name == status.Leader {
			return member.Address
		}
	}
	return ""
}

// listDirectoryAddresses returns the addresses at which other members may be.
func (t *Table) listDirectoryAddresses() []string {
	addresses := t.options.Members.ListAddresses()
	for _, member := range t.options.Directory.GetGroup().GetStatus().Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// runLeaderTerms begins once the directory has recorded this group's ID. Founders that lose their disks before that
// could form a second group.
func (m *member) runLeaderTerms(ctx context.Context) {
	for directory := m.options.Directory; ctx.Err() == nil; wakeup.Sleep(ctx, foundingInterval) {
		id, recordedID := m.group.GetStatus().GroupID, directory.GetTableGroup().ID
		if id != 0 && recordedID == 0 {
			_ = directory.RecordTableGroup(protocol.TableGroup{ID: id}) // repeated until the record is there
		}
		if id != 0 && id == directory.GetTableGroup().ID {
			break
		}
	}
	for {
		term, err := m.group.AwaitLeadership(ctx)
		if err != nil {
			return
		}
		for isRolledBack := false; term.Err() == nil; {
			isRolledBack = m.leadEpoch(term, isRolledBack)
		}
	}
}

func (m *member) viewState(read func(state.View) error) error {
	err := m.group.View(func(reader pebble.Reader) error { return read(state.View{Reader: reader}) })
	m.readFailures.recordResult(err)
	return err
}

// newGroupClient returns a client for the table's members at the current addresses of a directory.
func (t *Table) newGroupClient(directory *rpc.DirectoryClient) *rpc.DirectoryClient {
	return rpc.NewDirectoryClient(t.options.Client, directory.Site, directory.ListAddresses())
}

// proposeCommand returns a rejection as an error.
func (m *member) proposeCommand(ctx context.Context, command state.Command) (state.Meta, error) {
	entry, err := state.EncodeCommand(command, m.options.Directory.GetClusterVersion())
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
