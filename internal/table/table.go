// Package table is one member of the name table. docs/design/names.md explains the design.
//
// A hash range belongs to a pair of Raft groups, one in each site. The leader in the range's home site orders its
// writes (writes.go) and pushes them to the peer group (sender.go, receiver.go). Any member reads (reads.go), once
// its group has verified that it lacks no acknowledged write (verification.go, loss.go).
//
// The member runs in the process of a directory member, and follows the directory's membership and leader (membership.go).
package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/monotonic"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/takedowns"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// DirectoryName is that of the member's data, within the directory member's data directory.
	DirectoryName = "table"
	// discardedSuffix names the last data that the member could not use.
	discardedSuffix = ".discarded"

	foundingInterval = 100 * time.Millisecond
	restartDelay     = 2 * time.Second
)

var consensusMethods = consensus.DeclareMethods("TableConsensus1")

// Directory is the directory member of the same process.
type Directory interface {
	GetGroup() *consensus.Group
	// GetIncarnations returns those of this site's directory and of the other site's.
	GetIncarnations() (own, peer cluster.Incarnation)
	// IsFirstIncarnation reports whether the directory has imported the other site's state, and neither has had a predecessor.
	IsFirstIncarnation() bool
	// IsVerified reports whether the other site, a witness, an operator or most nodes have confirmed the directory's history.
	IsVerified() bool
	// CheckFence refuses writes while a replaced site may serve names.
	CheckFence() error
	GetClusterVersion() cluster.Version
	// LogNameRows calls protocol.LogNameRows on one gateway of this site.
	LogNameRows(context.Context, []protocol.TableRow) protocol.NameLogResult
	GetTableGroup() protocol.TableGroup
	// RecordTableGroup commits the fields that are still unset. It fails unless the member leads.
	RecordTableGroup(protocol.TableGroup) error
}

// Options are the settings and dependencies of a Table.
type Options struct {
	Config Config
	// Consensus is the directory's. Config.CacheSize overrides its own.
	Consensus consensus.Config
	Directory Directory
	// Ranges are those of a new group.
	Ranges protocol.HashRanges
	// IsUnattended lets the group serve after an isolated restart without a witness.
	IsUnattended bool
	// FS holds ParentDirectory. It defaults to that of the operating system.
	FS vfs.FS
	// ParentDirectory is the directory member's data directory.
	ParentDirectory string
	Endpoint        cluster.Endpoint
	// Client is not the directory's, so that a blocked member delays none of its Raft messages.
	Client *rpc.Client
	// Members and PeerMembers supply the current addresses of each site.
	Members, PeerMembers *rpc.DirectoryClient
	Clock                clock.Clock
	Logger               *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Table runs this process's member, and restarts it after a failure.
type Table struct {
	options       Options
	dataDirectory string
	router        *consensus.Router
	takedowns     *takedowns.Subscription
	// member is set while one runs, and failure after one has failed.
	member  atomic.Pointer[member]
	failure atomic.Pointer[error]
	// requiredVersion is the highest that a node or the peer has presented, or that both groups have reached (loss.go).
	requiredVersion monotonic.Uint64
}

// New returns a table that opens no file before the directory has recorded its group.
func New(options Options) *Table {
	options.FS, options.Logger = unpreallocatedFS{cmp.Or(options.FS, vfs.Default)}, options.Logger.With("group", "table")
	options.Consensus.CacheSize = options.Config.CacheSize
	t := &Table{options: options, dataDirectory: filepath.Join(options.ParentDirectory, DirectoryName), router: consensus.NewRouter(consensusMethods)}
	t.takedowns = &takedowns.Subscription{Endpoint: options.Endpoint, Directory: options.Members, GetClusterVersion: options.Directory.GetClusterVersion, Clock: options.Clock}
	t.registerMetrics()
	return t
}

// RegisterHandlers adds the member's methods to server.
func (t *Table) RegisterHandlers(server *rpc.Server) {
	t.router.RegisterHandlers(server)
	rpc.Handle(server, protocol.ReadTable, t.readRows)
	handleAsLeader(t, server, protocol.WriteTable, (*leader).writeRows)
	handleAsLeader(t, server, protocol.WriteTableBatch, (*leader).writeBatch)
	handleAsLeader(t, server, protocol.TakeGarbage, (*leader).takeGarbage)
	handleAsLeader(t, server, protocol.FinishGarbage, (*leader).finishGarbage)
	handleAsLeader(t, server, protocol.OpenTableSession, (*leader).acceptSession)
	handleAsLeader(t, server, protocol.PushTableRows, (*leader).importRows)
	handleAsLeader(t, server, protocol.LookupTableRows, (*leader).lookupRows)
	handleAsLeader(t, server, protocol.FenceTable, (*leader).commitFence)
	handleAsLeader(t, server, protocol.ScanTable, (*leader).scanRows)
	handleAsLeader(t, server, protocol.AcceptNameLoss, (*leader).acceptLoss)
	handleAsLeader(t, server, protocol.AwaitTableConfirmation, (*leader).awaitConfirmation)
	rpc.Handle(server, protocol.PingTableMember, t.answerPing)
	handleAsLeader(t, server, protocol.AttestTable, (*leader).checkAttestation)
}

// handleAsLeader registers a handler whose context ends with the call or the epoch.
func handleAsLeader[Request, Response any](t *Table, server *rpc.Server, method protocol.Method[Request, Response],
	handle func(*leader, context.Context, Request) (Response, error),
) {
	rpc.Handle(server, method, func(call context.Context, request Request) (response Response, _ error) {
		l := t.getLeader()
		if l == nil {
			return response, cmp.Or[error](t.checkClusterVersion(), errcode.ErrNotLeader)
		}
		ctx, cancel := context.WithCancel(l.lifetime)
		defer cancel()
		defer context.AfterFunc(call, cancel)()
		return handle(l, ctx, request)
	})
}

// checkClusterVersion returns an error that keeps the caller from trying other members, while the table waits for an upgrade.
func (t *Table) checkClusterVersion() error {
	directory := t.options.Directory
	if version := directory.GetClusterVersion(); version < cluster.OldestWritableVersion && directory.GetGroup().GetStatus().IsLeader {
		return errcode.Errorf(errcode.UpgradePending, "names need cluster version %d, and the committed one is %d", cluster.OldestWritableVersion, version)
	}
	return nil
}

// getLeader returns nil unless this member leads.
func (t *Table) getLeader() *leader {
	if m := t.member.Load(); m != nil {
		if l := m.leader.Load(); l != nil && l.lifetime.Err() == nil {
			return l
		}
	}
	return nil
}

// Run serves until ctx ends. The RPC server has to outlive it, so that a leader can hand over.
func (t *Table) Run(ctx context.Context) {
	var subscribing sync.WaitGroup
	defer subscribing.Wait()
	subscribing.Go(func() { t.takedowns.Run(ctx) })
	abandonedCount := 0
	for t.awaitGroupRecord(ctx); ctx.Err() == nil; t.awaitGroupRecord(ctx) {
		err := t.runMember(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errAbandonedInstance) {
			if abandonedCount++; abandonedCount == maxAbandonedCount {
				err = fmt.Errorf("restart the process, after %d fatal errors: %w", abandonedCount, err)
				t.options.Logger.Error("the name table's member has stopped", "error", err)
				t.failure.Store(&err)
				<-ctx.Done()
				return
			}
		}
		t.options.Logger.Error("the name table's member has stopped, and starts again", "error", err)
		if errors.Is(err, errAbandonedState) || errors.Is(err, errDamagedState) || errors.Is(err, consensus.ErrCorrupt) {
			err = errors.Join(err, t.discardState())
		}
		t.failure.Store(&err)
		wakeup.Sleep(ctx, restartDelay)
	}
}

// awaitGroupRecord returns once the directory has recorded a group, and lists this process as a member. The state of an
// older build stays closed until cluster.OldestWritableVersion is committed, which each command then carries.
func (t *Table) awaitGroupRecord(ctx context.Context) {
	for directory := t.options.Directory; ctx.Err() == nil; wakeup.Sleep(ctx, foundingInterval) {
		if directory.GetClusterVersion() < cluster.OldestWritableVersion {
			continue
		}
		status, record := directory.GetGroup().GetStatus(), directory.GetTableGroup()
		if record.ID != 0 || len(record.Founders) > 0 {
			if hasMember(status, status.Name) {
				return
			}
		} else if status.IsLeader {
			for _, member := range status.Members {
				if member.Voter {
					record.Founders = append(record.Founders, protocol.BootstrapMember(member.Member))
				}
			}
			_ = directory.RecordTableGroup(record) // repeated until the record is there
		}
	}
}

func hasMember(status consensus.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Name == name })
}

// bootstrapFounder has no effect once the directory has recorded the group's ID. An empty disk then joins the group.
func (t *Table) bootstrapFounder(name string) error {
	var founders []consensus.Member
	isFounder := false
	for _, founder := range t.options.Directory.GetTableGroup().Founders {
		founders, isFounder = append(founders, consensus.Member(founder)), isFounder || founder.Name == name
	}
	if !isFounder {
		return nil
	}
	if err := consensus.Bootstrap(t.options.FS, t.dataDirectory, name, founders); !errors.Is(err, consensus.ErrAlreadyInitialized) {
		return err
	}
	return nil
}

// discardState renames the data directory, so that the next member starts with an empty one.
func (t *Table) discardState() error {
	path := t.dataDirectory + discardedSuffix
	t.options.Logger.Warn("discarding this member's copy of the name table; remove the files once the table is healthy", "path", path)
	if err := errors.Join(t.options.FS.RemoveAll(path), t.options.FS.Rename(t.dataDirectory, path)); err != nil {
		return fmt.Errorf("discard %s: %w", t.dataDirectory, err)
	}
	return nil
}
