// Package tabletest runs a pair of the name table's groups, with their directories, in the test's process.
package tabletest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	sysvfs "github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// RepairGrace is that of the directories.
const RepairGrace = time.Minute

// Pair is a name table in each site.
type Pair struct {
	// Members has the directory members by site, and Servers the table servers.
	Members, Servers [2][]*Member
	// Config and MaxVersion apply to the members that start later.
	Config     table.Config
	MaxVersion cluster.Version
	// Clock does so too. Its instants follow virtual time, plus the time.Duration in SuspendedTime.
	Clock         clock.Clock
	SuspendedTime atomic.Int64

	t       testing.TB
	network *rpctest.Cluster
}

// Member is one process.
type Member struct {
	Name, Address string
	// Disk holds DataDirectory. It may be replaced while the member is stopped.
	Disk          *vfs.MemFS
	DataDirectory string
	// WrapDisk, unless nil, injects faults from the next Start on.
	WrapDisk func(vfs.FS) vfs.FS
	// Table belongs to the latest Start.
	Table *table.Table
	// Stop ends the process, if it is running.
	Stop func()

	pair     *Pair
	site     cluster.Site
	isServer bool
	// latestTable is Table, for other goroutines.
	latestTable atomic.Pointer[table.Table]
}

// ExchangeWitness passes a heartbeat's witness to the latest process. It may be concurrent with Start.
func (m *Member) ExchangeWitness(presented protocol.TableWitness) protocol.TableWitness {
	return m.latestTable.Load().ExchangeWitness(presented)
}

// Start returns a client in each site of a table with one member per group, once it serves.
func Start(t testing.TB) [2]*names.Client {
	return NewClients(StartPair(t, rpctest.NewMemoryCluster(t), 1))
}

// StartPair returns once both groups serve. network must be in memory.
func StartPair(t testing.TB, network *rpctest.Cluster, memberCount int) *Pair {
	return StartPairAtVersion(t, network, memberCount, cluster.NewestVersion)
}

// StartPairAtVersion is StartPair for directories that commit at most maxVersion.
func StartPairAtVersion(t testing.TB, network *rpctest.Cluster, memberCount int, maxVersion cluster.Version) *Pair {
	p := &Pair{Config: table.DefaultConfig(), t: t, network: network, MaxVersion: maxVersion}
	p.Clock.ReadInstant = func() clock.Instant {
		return clock.Instant(time.Now().UnixNano()) + clock.Instant(p.SuspendedTime.Load())
	}
	for site := range cluster.Site(2) {
		for range memberCount {
			p.AddMember(site)
		}
	}
	for site := range cluster.Site(2) {
		p.BootstrapSite(site)
	}
	p.AwaitService()
	for _, members := range p.NewDirectoryClients(cluster.SiteA) {
		waittest.WaitUntil(t, "maxVersion is committed", func() bool {
			site, err := rpc.CallDirectory(t.Context(), members, protocol.GetSiteStatus, protocol.SiteStatusRequest{})
			return err == nil && site.Versions.Committed == maxVersion
		})
	}
	return p
}

// NewClients returns a client in each site.
func NewClients(p *Pair) (clients [2]*names.Client) {
	for site := range cluster.Site(2) {
		directories := p.NewDirectoryClients(site)
		clients[site] = names.NewClient(names.Options{Directory: directories[site], PeerDirectory: directories[site.GetPeer()], Clock: &p.Clock})
	}
	return clients
}

// NewDirectoryClients returns the clients, by site, of a node in callerSite.
func (p *Pair) NewDirectoryClients(callerSite cluster.Site) (directories [2]*rpc.DirectoryClient) {
	client := p.network.NewClient(callerSite, cluster.NodeRole)
	for site := range cluster.Site(2) {
		directories[site] = rpc.NewDirectoryClient(client, site, p.listAddresses(site))
	}
	return directories
}

// NewMemberClient returns a client of site's directory with the credentials of its members.
func (p *Pair) NewMemberClient(site cluster.Site) *rpc.DirectoryClient {
	return rpc.NewDirectoryClient(p.network.NewClient(site, cluster.DirectoryRole), site, p.listAddresses(site))
}

func (p *Pair) listAddresses(site cluster.Site) (addresses []string) {
	for _, m := range p.Members[site] {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// AddMember returns a stopped process with an empty disk, which the directory does not know.
func (p *Pair) AddMember(site cluster.Site) *Member {
	name := fmt.Sprintf("%s%d", site, len(p.Members[site]))
	m := &Member{
		Name: name, Address: name + ":1", Disk: vfs.NewCrashableMem(), DataDirectory: p.t.TempDir(),
		Stop: func() {}, pair: p, site: site,
	}
	p.Members[site] = append(p.Members[site], m)
	return m
}

// BootstrapSite replaces the site's directory and table by new ones.
func (p *Pair) BootstrapSite(site cluster.Site) {
	p.StopSite(site)
	for _, m := range p.Members[site] {
		m.Disk = vfs.NewCrashableMem()
		require.NoError(p.t, directory.Bootstrap(m.newOptions()))
		m.Start()
	}
}

// StopSite stops all members of site.
func (p *Pair) StopSite(site cluster.Site) {
	for _, m := range p.Members[site] {
		m.Stop()
	}
}

// StartSite starts all members of site.
func (p *Pair) StartSite(site cluster.Site) {
	for _, m := range p.Members[site] {
		m.Start()
	}
}

// AwaitService returns once both directories have imported, and both groups follow their directory's leader, read and write.
func (p *Pair) AwaitService() {
	for _, members := range p.NewDirectoryClients(cluster.SiteA) {
		waittest.WaitUntil(p.t, "the name table serves", func() bool {
			ctx, cancel := context.WithTimeout(context.Background(), protocol.HeartbeatInterval)
			defer cancel()
			site, err := rpc.CallDirectory(ctx, members, protocol.GetSiteStatus, protocol.SiteStatusRequest{})
			if status := site.Directory.Table; err != nil || !site.Directory.Imported || status == nil || status.Problem != "" || status.Leader != site.Directory.Leader {
				return false
			}
			_, err = rpc.CallDirectory(ctx, members, protocol.WriteTable, protocol.TableWrite{Hash: protocol.TableHash(members.Site)})
			return err == nil
		})
	}
}

// newLogger discards all unless TABLETEST_LOG is set.
func newLogger(name string) *slog.Logger {
	if os.Getenv("TABLETEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("name", name)
}

func (m *Member) newOptions() directory.Options {
	config := directory.DefaultConfig()
	config.MaxClusterVersion, config.Detector.RepairGrace = int(m.pair.MaxVersion), units.Duration(RepairGrace)
	for _, other := range m.pair.Members[m.site] {
		config.MemberNames = append(config.MemberNames, other.Name)
	}
	return directory.Options{
		Config: config, Clock: m.pair.Clock, FS: m.Disk, FileSystem: sysvfs.OS{}, DataDirectory: m.DataDirectory, Name: m.Name,
		Endpoint: cluster.Endpoint{Site: m.site, Address: m.Address}, Members: m.pair.listAddresses(m.site), Logger: newLogger(m.Name),
	}
}

// Start runs a stopped member until Stop is called or the test ends.
func (m *Member) Start() {
	if m.isServer {
		m.startServer()
		return
	}
	p, options := m.pair, m.newOptions()
	if m.WrapDisk != nil {
		options.FS = m.WrapDisk(options.FS)
	}
	options.Client = p.network.NewClient(m.site, cluster.DirectoryRole)
	options.Directory = rpc.NewDirectoryClient(options.Client, m.site, options.Members)
	options.PeerDirectory = rpc.NewDirectoryClient(options.Client, m.site.GetPeer(), p.listAddresses(m.site.GetPeer()))
	directoryMember, err := directory.Open(options)
	require.NoError(p.t, err)
	tableMember := node.AttachTable(directoryMember, options, p.Config, p.network.NewClient(m.site, cluster.DirectoryRole))
	stopServer := p.network.ServeListener(p.network.Network.Listen(m.Address), m.site, cluster.DirectoryRole, func(server *rpc.Server) {
		directoryMember.RegisterHandlers(server)
		tableMember.RegisterHandlers(server)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := directoryMember.Run(ctx); errors.Is(err, consensus.ErrRemoved) {
			cancel() // as the process exits
		} else {
			assert.NoError(p.t, err)
		}
	})
	running.Go(func() { tableMember.Run(ctx) })
	m.latestTable.Store(tableMember)
	m.Table, m.Stop = tableMember, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		stopServer()
		assert.NoError(p.t, directoryMember.Close())
	})
	p.t.Cleanup(m.Stop)
}

// StartNode serves the methods that register adds, with the certificate of a node.
func (p *Pair) StartNode(site cluster.Site, register func(*rpc.Server)) cluster.Endpoint {
	endpoint, _ := p.network.StartServer(site, cluster.NodeRole, register)
	return endpoint
}
