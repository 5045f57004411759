package discovery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fixture has fake members that all answer with addresses.
type fixture struct {
	t         testing.TB
	network   *rpctest.Cluster
	fs        vfs.FS
	addresses atomic.Pointer[protocol.MemberAddresses]
}

func newFixture(t testing.TB) *fixture {
	return &fixture{t: t, network: rpctest.NewCluster(t), fs: vfs.NewMemory()}
}

func (f *fixture) startMember(site cluster.Site) (address string, stop func()) {
	endpoint, stop := f.network.StartServer(site, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.GetMembers, func(context.Context, protocol.Empty) (protocol.MemberAddresses, error) {
			return *f.addresses.Load(), nil
		})
	})
	return endpoint.Address, stop
}

func (f *fixture) getDeadAddress() string {
	address, stop := f.startMember(cluster.SiteA)
	stop()
	return address
}

func (f *fixture) setMembers(siteA, siteB string) {
	f.addresses.Store(&protocol.MemberAddresses{Sites: [2][]string{{siteA}, {siteB}}})
}

func (f *fixture) openTracker(seedA, seedB string) *Tracker {
	client := f.network.NewClient(cluster.SiteA, cluster.NodeRole)
	return Open(Options{
		FS: f.fs, DataDirectory: "/", Logger: slog.New(slog.DiscardHandler),
		Directory: rpc.NewDirectoryClient(client, cluster.SiteA, []string{seedA}), PeerDirectory: rpc.NewDirectoryClient(client, cluster.SiteB, []string{seedB}),
	})
}

func (f *fixture) runTracker(tracker *Tracker) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { tracker.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) awaitMembers(tracker *Tracker, siteA, siteB string) {
	waittest.WaitUntil(f.t, "the members are "+siteA+" and "+siteB, func() bool {
		return slices.Equal(tracker.options.Directory.ListAddresses(), []string{siteA}) && slices.Equal(tracker.options.PeerDirectory.ListAddresses(), []string{siteB})
	})
}

func TestMembersAreLearnedFromOneSeedAndSurviveARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	seed, stopSeed := f.startMember(cluster.SiteA)
	memberA, stopA := f.startMember(cluster.SiteA)
	memberB, _ := f.startMember(cluster.SiteB)
	successor, _ := f.startMember(cluster.SiteA)
	dead := f.getDeadAddress()
	f.setMembers(memberA, memberB)
	tracker := f.openTracker(seed, dead)
	stopTracker := f.runTracker(tracker)
	f.awaitMembers(tracker, memberA, memberB)
	stopTracker()

	// The whole site moves while the node is down, so only the other site's saved member knows where to.
	stopSeed()
	stopA()
	f.setMembers(successor, memberB)
	tracker = f.openTracker(seed, dead)
	f.runTracker(tracker)
	f.awaitMembers(tracker, successor, memberB)
}

func TestClusterVersionSurvivesARestartFromVersion6On(t *testing.T) {
	f := newFixture(t)
	for version, expected := range map[cluster.Version]cluster.Version{cluster.Version5: 0, cluster.Version6: cluster.Version6} {
		tracker := f.openTracker("a", "b")
		tracker.RecordClusterVersion(version)
		require.NoError(t, tracker.saveFile())
		require.Equal(t, expected, f.openTracker("a", "b").GetClusterVersion())
	}
}

func TestDirectoryThatMovedUnseenAnnouncesItself(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	moved, _ := f.startMember(cluster.SiteB)
	dead := f.getDeadAddress()
	stranded := f.openTracker(dead, dead)
	endpoint, _ := f.network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		stranded.RegisterHandlers(server, func() bool { return true })
	})
	f.setMembers(endpoint.Address, moved)
	f.runTracker(stranded)

	client := f.network.NewClient(cluster.SiteB, cluster.DirectoryRole)
	f.runTracker(Open(Options{
		FS: vfs.NewMemory(), DataDirectory: "/", Logger: slog.New(slog.DiscardHandler),
		Directory: rpc.NewDirectoryClient(client, cluster.SiteB, []string{moved}), PeerDirectory: rpc.NewDirectoryClient(client, cluster.SiteA, []string{endpoint.Address}),
	}))
	f.awaitMembers(stranded, endpoint.Address, moved)
}

func TestSeedsStayIfTheAdvertisedAddressesAreUnreachable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	seed, _ := f.startMember(cluster.SiteA)
	dead := f.getDeadAddress()
	f.setMembers(dead, dead)
	tracker := f.openTracker(seed, dead)
	require.True(t, tracker.refreshSite(t.Context(), tracker.sites[cluster.SiteA]))
	require.Equal(t, []string{seed}, tracker.options.Directory.ListAddresses())
}

// The fuzzer flips bits of a valid file, and truncates it.
func FuzzDamagedFileIsIgnored(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	tracker := f.openTracker("127.0.0.1:1", "127.0.0.1:2")
	require.NoError(fuzzer, tracker.saveFile())
	valid := tracker.saved
	for offset := range uint(len(valid)) {
		fuzzer.Add(offset, byte(offset%2))
	}
	fuzzer.Fuzz(func(t *testing.T, offset uint, mask byte) {
		damaged := slices.Clone(valid)
		offset %= uint(len(valid))
		if damaged[offset] ^= mask; mask == 0 {
			damaged = damaged[:offset]
		}
		require.NoError(t, vfs.WriteFileAtomically(f.fs, tracker.getPath(), damaged))
		stored, err := tracker.loadFile()
		require.Error(t, err)
		require.Zero(t, stored)
	})
}

func TestNewDirectoryIgnoresAnnouncements(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	tracker := f.openTracker(f.getDeadAddress(), f.getDeadAddress())
	endpoint, _ := f.network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
		tracker.RegisterHandlers(server, func() bool { return false })
	})
	_, err := rpc.Call(t.Context(), f.network.NewClient(cluster.SiteB, cluster.DirectoryRole), endpoint, protocol.AnnounceMembers, []string{"replaced:9101"})
	require.NoError(t, err)
	require.Empty(t, tracker.sites[cluster.SiteB].announced)
}
