package table

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/monotonic"
	"github.com/mipic/haystore/internal/table/takedowns"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// DirectoryName is that of the first range's data, and starts those of the others.
	DirectoryName = "table"
	// discardedSuffix names the last data that the member could not use.
	discardedSuffix = ".discarded"
	removedSuffix   = ".removed"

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
	// SampleLogGateways returns this site's gateways for the name log, the healthy ones first.
	SampleLogGateways() []cluster.Endpoint
	GetTableGroup() protocol.TableGroup
	// HasTableRanges reports whether the directory records ranges.
	HasTableRanges() bool
	// HasUnrecordedRanges reports whether a node has presented a range that the directory lacks, if the member leads.
	HasUnrecordedRanges() bool
	// RecordTableGroup commits the fields that are still unset. It fails unless the member leads.
	RecordTableGroup(protocol.TableGroup) error
}

// Options are the settings and dependencies of a Table.
type Options struct {
	Config Config
	// Consensus is the directory's. Config.CacheSize overrides its own.
	Consensus consensus.Config
	// Directory is nil in a table server, which has Server instead.
	Directory Directory
	Server    protocol.TableServer
	// IsUnattended lets the group serve after an isolated restart without a witness.
	IsUnattended bool
	// FS holds ParentDirectory. It defaults to that of the operating system.
	FS vfs.FS
	// ParentDirectory is the process's data directory.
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

// Table runs this process's replicas.
type Table struct {
	options   Options
	router    *consensus.Router
	takedowns *takedowns.Subscription
	cache     *pebble.Cache
	// ownDirectory and peerDirectory use options.Client. Their addresses follow options.Members and options.PeerMembers.
	ownDirectory, peerDirectory *rpc.DirectoryClient
	ownRanges, peerRanges       *rangemap.Plain
	replicas                    replicaSet
	// presentedVersion is the requiredVersion of the first range in a directory member, whose nodes may call before it starts.
	presentedVersion monotonic.Uint64
	logRotation      atomic.Pointer[logRotation]
	reporter
}

// New returns a table that opens no file before the directory has recorded a group.
func New(options Options) *Table {
	options.FS, options.Logger = unpreallocatedFS{cmp.Or(options.FS, vfs.Default)}, options.Logger.With("group", "table")
	t := &Table{options: options, router: consensus.NewRouter(consensusMethods), reporter: newReporter(options.Clock.Now())}
	t.ownDirectory, t.peerDirectory = t.newGroupClient(options.Members), t.newGroupClient(options.PeerMembers)
	t.ownRanges, t.peerRanges = rangemap.NewPlain(t.ownDirectory), rangemap.NewPlain(t.peerDirectory)
	t.takedowns = &takedowns.Subscription{Endpoint: options.Endpoint, Directory: options.Members, GetClusterVersion: t.GetClusterVersion, Clock: options.Clock}
	t.hasRanges.Store(options.Directory == nil)
	t.registerMetrics()
	return t
}

// Run serves until ctx ends. The RPC server has to outlive it, so that the leaders can hand over.
func (t *Table) Run(ctx context.Context) {
	t.cache = pebble.NewCache(int64(t.options.Config.CacheSize))
	defer t.cache.Unref()
	t.replicas.lifetime = ctx
	defer t.replicas.running.Wait()
	var subscribing sync.WaitGroup
	defer subscribing.Wait()
	subscribing.Go(func() { t.takedowns.Run(ctx) })
	t.runWithDirectory(ctx)
	t.followOrders(ctx)
}

// newGroupClient returns a client for the table's members at the current addresses of a directory.
func (t *Table) newGroupClient(directory *rpc.DirectoryClient) *rpc.DirectoryClient {
	return rpc.NewDirectoryClient(t.options.Client, directory.Site, directory.ListAddresses())
}

// callOwnGroup calls this site's group of the range that has key.
func callOwnGroup[Request, Response any](ctx context.Context, t *Table, key []byte, method protocol.Method[Request, Response], request Request) (Response, error) {
	t.ownDirectory.SetAddresses(t.options.Members.ListAddresses())
	return rangemap.Call(ctx, t.ownRanges, key, method, request)
}
