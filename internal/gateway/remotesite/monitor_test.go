package remotesite

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
	"github.com/mipic/haystore/internal/waittest"
)

// fakePeer is a node of the other site.
type fakePeer struct {
	pingCount atomic.Int32
	isFailing atomic.Bool
}

func (p *fakePeer) servePing(context.Context, rpc.Empty) (rpc.Empty, error) {
	if p.pingCount.Add(1); p.isFailing.Load() {
		return rpc.Empty{}, rpc.Errorf(rpc.CodeUnavailable, "injected failure")
	}
	return rpc.Empty{}, nil
}

// startMonitor returns once the monitor knows the peers "first" and "second".
func startMonitor(t *testing.T) (monitor *Monitor, first, second *fakePeer) {
	t.Parallel()
	servers := rpctest.NewCluster(t)
	var sample rpc.SampleNodesResponse
	startPeer := func(name string) *fakePeer {
		peer := &fakePeer{}
		endpoint, _ := servers.StartServer(cluster.SiteB, identity.Node, func(server *rpc.Server) { rpc.Handle(server, rpc.Ping, peer.servePing) })
		sample.Nodes = append(sample.Nodes, cluster.Node{Name: name, Endpoint: endpoint})
		return peer
	}
	first, second = startPeer("first"), startPeer("second")
	directory, _ := servers.StartServer(cluster.SiteB, identity.Directory, func(server *rpc.Server) {
		rpc.Handle(server, rpc.SampleNodes, func(context.Context, rpc.SampleNodesRequest) (rpc.SampleNodesResponse, error) { return sample, nil })
	})
	client := servers.NewClient(cluster.SiteA, identity.Node)
	monitor = NewMonitor(rpc.NewDirectoryClient(client, cluster.SiteB, []string{directory.Address}), slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	running.Go(func() { monitor.Run(t.Context()) })
	t.Cleanup(running.Wait)
	waittest.WaitUntil(t, "the peers are sampled", func() bool { return len(monitor.ListPeers()) == 2 })
	return monitor, first, second
}

func listNames(peers []cluster.Node) (names []string) {
	for _, peer := range peers {
		names = append(names, peer.Name)
	}
	return names
}

func TestIdleMonitorSendsNoProbes(t *testing.T) {
	monitor, first, second := startMonitor(t)
	time.Sleep((silentTickLimit + 2) * probeInterval)
	require.False(t, monitor.IsLinkDown())
	require.Zero(t, first.pingCount.Load()+second.pingCount.Load())

	require.NoError(t, monitor.CheckLink())
	waittest.WaitUntil(t, "a probe arrives", func() bool { return first.pingCount.Load() > 0 })
}

func TestFailedPeerIsReplacedWithoutAnOutage(t *testing.T) {
	monitor, first, second := startMonitor(t)
	first.isFailing.Store(true)
	down := monitor.WatchLink()
	waittest.WaitUntil(t, "the other peer has answered for longer than the limit", func() bool { return second.pingCount.Load() > silentTickLimit+1 })
	select {
	case <-down:
		t.Fatal("the link went down although one peer answers")
	default:
	}
}

func TestLinkIsDownWhileNoPeerAnswers(t *testing.T) {
	monitor, first, second := startMonitor(t)
	first.isFailing.Store(true)
	second.isFailing.Store(true)
	down := monitor.WatchLink()
	waittest.WaitUntil(t, "the link is down", monitor.IsLinkDown)
	<-down
	require.ErrorIs(t, monitor.CheckLink(), ErrLinkDown)

	// No request arrives any more, as when a load balancer has withdrawn the gateway.
	monitor.remainingTicks.Store(0)
	second.isFailing.Store(false)
	waittest.WaitUntil(t, "the link is up", func() bool { return !monitor.IsLinkDown() })
	require.NotEqual(t, down, monitor.WatchLink(), "the next outage needs a new channel")
}

func TestAnyRoundTripEndsAnOutage(t *testing.T) {
	monitor := NewMonitor(nil, slog.New(slog.DiscardHandler))
	monitor.silentTicks.Store(silentTickLimit)
	monitor.updateVerdict()
	require.False(t, monitor.IsLinkDown())
	monitor.silentTicks.Add(1)
	monitor.updateVerdict()
	require.True(t, monitor.IsLinkDown())
	monitor.RecordRoundTrip(0)
	require.NoError(t, monitor.CheckLink())
}

func TestReorderingPeersLeavesEarlierListsUnchanged(t *testing.T) {
	monitor := NewMonitor(nil, slog.New(slog.DiscardHandler))
	monitor.peers = slices.Grow([]cluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 4)
	earlier := monitor.ListPeers()
	monitor.ReportPeerFailure("a")
	monitor.ReportPeerFailure("unknown")
	require.Equal(t, []string{"b", "c", "a"}, listNames(monitor.ListPeers()))
	monitor.movePeer("c", true)
	require.Equal(t, []string{"c", "b", "a"}, listNames(monitor.ListPeers()))
	require.Equal(t, []string{"a", "b", "c"}, listNames(earlier))
}

func TestLateReplyDoesNotRestartTheTimeout(t *testing.T) {
	monitor := NewMonitor(nil, slog.New(slog.DiscardHandler))
	monitor.silentTicks.Store(silentTickLimit)
	for _, reply := range []struct {
		latency       time.Duration
		expectedTicks int32
	}{{time.Minute, silentTickLimit}, {time.Second, 3}, {500 * time.Millisecond, 0}} {
		monitor.RecordRoundTrip(reply.latency)
		require.Equal(t, reply.expectedTicks, monitor.silentTicks.Load(), "after a reply that took %v", reply.latency)
	}
}
