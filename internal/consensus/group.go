// Package consensus replicates a Pebble-backed state machine with Raft.
package consensus

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/rpc"
)

// MaxCommandBytes bounds one proposal.
const MaxCommandBytes = 8 << 20

// StateMachine is the replicated application. Its methods are called from one goroutine, which also runs the
// protocol: they must not block, and may call no method of Group but View and GetStatus.
// The first byte of each of its keys must be in 0x01 to 0xfe.
type StateMachine interface {
	// Apply executes a committed command deterministically. batch is indexed, so it reads its own writes, and
	// may be shared with neighbouring commands. The result goes to the proposer. An error stops the member, so
	// the rejection of a command has to be a result.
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
	Name    string
	Address string
}

// Options are the arguments of Open.
type Options struct {
	Config        Config
	DataDirectory string
	// Self has the address at which the other members reach this one.
	Self Member
	// Seeds are addresses of the members, and may include Self's. They let a member with an empty or old disk
	// find the group.
	Seeds        []string
	StateMachine StateMachine
	Client       *rpc.Client
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Status is one member's view of the group.
type Status struct {
	// Leader is a member's name, or empty if none is known.
	Leader string
	// IsLeader is set while the context from AwaitLeadership is live.
	IsLeader bool
	// Recovering is set until enough other members have reported to this one after its start.
	Recovering   bool
	Term         uint64
	AppliedIndex uint64
	Members      []MemberStatus
}

// MemberStatus describes one member. A name appears twice while a new disk replaces the old one.
type MemberStatus struct {
	Member
	ID    uint64
	Voter bool
	// Live is set if the member was heard from within three election timeouts.
	Live         bool
	AppliedIndex uint64
}

// ErrAlreadyInitialized is returned by Bootstrap for a data directory that holds a member.
var ErrAlreadyInitialized = errors.New("data directory already holds a member")

// Bootstrap creates the member called name of a new group. It is run once for each of members, with the same
// names in any order, before the first Open.
func Bootstrap(dataDirectory, name string, members []Member) error { return errors.ErrUnsupported }

// Group is this process's member of a Raft group.
type Group struct{}

// Open loads a member. With an empty data directory the member joins the group at Seeds; it never creates one.
func Open(options Options) (*Group, error) { return nil, errors.ErrUnsupported }

// RegisterHandlers adds the methods that members call on each other.
func (g *Group) RegisterHandlers(server *rpc.Server) {}

// Run takes part in the group until ctx ends, then transfers leadership and returns nil.
func (g *Group) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Close releases the storage. Run must have returned.
func (g *Group) Close() error { return errors.ErrUnsupported }

// Propose commits a non-empty command and returns the result of its Apply. After rpc.CodeNotLeader,
// rpc.CodeOverloaded or rpc.CodeInvalid the command is not applied; after any other error it may be. A command
// whose ctx derives from AwaitLeadership's commits in that term or not at all.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return nil, errors.ErrUnsupported
}

// AwaitReadBarrier returns once this member has applied every command that was committed before the call.
// It works on any member, and concurrent calls share one round trip.
func (g *Group) AwaitReadBarrier(ctx context.Context) error { return errors.ErrUnsupported }

// View calls read with a consistent snapshot of the applied state. It blocks no writes.
func (g *Group) View(read func(pebble.Reader) error) error { return errors.ErrUnsupported }

// AwaitLeadership waits until this member leads and has applied all commands of earlier terms. The returned
// context ends with the term, or with ctx.
func (g *Group) AwaitLeadership(ctx context.Context) (context.Context, error) {
	return nil, errors.ErrUnsupported
}

// GetStatus returns this member's view of the group without blocking.
func (g *Group) GetStatus() Status { return Status{} }

// AddMember admits a new name, on the leader. The member votes once it has started and caught up.
func (g *Group) AddMember(ctx context.Context, member Member) error { return errors.ErrUnsupported }

// RemoveMember removes a name, on the leader.
func (g *Group) RemoveMember(ctx context.Context, name string) error { return errors.ErrUnsupported }
