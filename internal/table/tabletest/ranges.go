package tabletest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// AddServers starts count table servers in each site, each on a machine and in a rack of its own.
func (p *Pair) AddServers(count int) {
	for site := range cluster.Site(2) {
		for range count {
			name := fmt.Sprintf("%s-table-%d", site, len(p.Servers[site]))
			server := &Member{Name: name, Address: name + ":1", Disk: vfs.NewCrashableMem(), DataDirectory: "/data", pair: p, site: site, isServer: true}
			p.Servers[site] = append(p.Servers[site], server)
			server.Start()
		}
	}
}

func (m *Member) startServer() {
	p, options := m.pair, m.newOptions()
	client := p.network.NewClient(m.site, cluster.DirectoryRole)
	require.NoError(p.t, m.Disk.MkdirAll(m.DataDirectory, 0o700))
	root, err := m.Disk.OpenDir("/")
	require.NoError(p.t, err)
	require.NoError(p.t, root.Sync())
	m.Table = table.New(table.Options{
		Config: p.Config, Consensus: consensus.DefaultConfig(), Server: protocol.TableServer{Name: m.Name, Machine: m.Name, Rack: m.Name},
		FS: m.Disk, ParentDirectory: m.DataDirectory, Endpoint: options.Endpoint, Client: client, Clock: p.Clock, Logger: options.Logger,
		Members: rpc.NewDirectoryClient(client, m.site, options.Members), PeerMembers: rpc.NewDirectoryClient(client, m.site.GetPeer(), p.listAddresses(m.site.GetPeer())),
	})
	stopServer := p.network.ServeListener(p.network.Network.Listen(m.Address), m.site, cluster.DirectoryRole, m.Table.RegisterHandlers)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	server := m.Table
	running.Go(func() { server.Run(ctx) })
	m.Stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		stopServer()
	})
	p.t.Cleanup(m.Stop)
}

// MakeObjectKey returns the owner key of a name.
func MakeObjectKey(bucketName, name string) []byte {
	return []byte(string(protocol.ObjectRowPrefix) + bucketName + "\x00" + name)
}

// CallRange calls the leader of site's group that has key, as a node.
func CallRange[Request, Response any](p *Pair, site cluster.Site, key []byte, method protocol.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	return rangemap.Call(ctx, rangemap.NewPlain(p.NewDirectoryClients(site)[site]), key, method, request)
}

// SplitRange returns once both sites have split.
func (p *Pair) SplitRange(bucketName, name string) {
	key := MakeObjectKey(bucketName, name)
	waittest.WaitUntil(p.t, "the cluster version allows a split", func() bool {
		_, err := CallRange(p, cluster.SiteA, key, protocol.SplitTableRange, protocol.RangeKey{Key: key})
		require.True(p.t, err == nil || errcode.GetCode(err) == errcode.UpgradePending, "%v", err)
		return err == nil
	})
}

// ListRanges fails unless each range of site has a leader.
func (p *Pair) ListRanges(site cluster.Site) (ranges []protocol.RangeDescription, _ error) {
	for key := []byte(nil); len(ranges) == 0 || len(key) > 0; {
		description, err := CallRange(p, site, key, protocol.DescribeTableRange, protocol.RangeKey{Key: key})
		if err != nil {
			return nil, err
		}
		ranges, key = append(ranges, description), description.Bounds.End
	}
	return ranges, nil
}

// GetTableStatus returns the directory's summary, or zero.
func (p *Pair) GetTableStatus(site cluster.Site) (table protocol.TableStatus) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	if status, err := rpc.CallDirectory(ctx, p.NewDirectoryClients(site)[site], protocol.GetSiteStatus, protocol.SiteStatusRequest{}); err == nil && status.Directory.Table != nil {
		return *status.Directory.Table
	}
	return table
}

// AwaitRanges returns once all ranges of both sites have served for a while, with exact counts and without a move.
func (p *Pair) AwaitRanges() {
	const stableDuration = 8 * time.Second // outlasts the delay before a leader hands over
	for stableSince, deadline := time.Now(), time.Now().Add(5*time.Minute); time.Since(stableSince) < stableDuration; time.Sleep(time.Second) {
		for site := range cluster.Site(2) {
			status := p.GetTableStatus(site)
			ranges, err := p.ListRanges(site)
			if err != nil || len(ranges) != status.RangeCount || status.Problem+status.WriteProblem != "" || status.MovingCount > 0 ||
				slices.ContainsFunc(ranges, func(listed protocol.RangeDescription) bool { return listed.IsCounting }) {
				stableSince = time.Now()
				require.True(p.t, stableSince.Before(deadline), "site %s has the status %+v, and the error %v", site, status, err)
			}
		}
	}
}

// ListHolders returns the table servers with a replica of site's range that has key.
func (p *Pair) ListHolders(site cluster.Site, key []byte) (holders []*Member) {
	waittest.WaitUntil(p.t, "the range has a leader", func() bool {
		description, err := CallRange(p, site, key, protocol.DescribeTableRange, protocol.RangeKey{Key: key})
		holders = slices.DeleteFunc(slices.Clone(p.Servers[site]), func(server *Member) bool {
			return !slices.ContainsFunc(description.Status.Members, func(member protocol.DirectoryMember) bool { return member.Address == server.Address })
		})
		return err == nil
	})
	return holders
}

// ServeNameLog confirms the calls of protocol.LogNameRows at address, for a test that registers a gateway.
func (p *Pair) ServeNameLog(site cluster.Site, address string) {
	p.network.ServeListener(p.network.Network.Listen(address), site, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.LogNameRows, func(context.Context, []protocol.TableRow) (none protocol.Empty, _ error) { return none, nil })
	})
}
