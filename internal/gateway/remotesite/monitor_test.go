package remotesite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fakePeer is a node of the other site.
type fakePeer struct {
	node      cluster.Node
	pingCount atomic.Int32
	isFailing atomic.Bool
	resumed   atomic.Pointer[chan struct{}]
}

// stallReplies delays the replies until resume is called.
func (p *fakePeer) stallReplies() (resume func()) {
	resumed := make(chan struct{})
	p.resumed.Store(&resumed)
	return sync.OnceFunc(func() { close(resumed) })
}

func (p *fakePeer) servePing(context.Context, protocol.Empty) (protocol.Empty, error) {
	if resumed := p.resumed.Load(); resumed != nil {
		<-*resumed
	}
	if p.pingCount.Add(1); p.isFailing.Load() {
		return protocol.Empty{}, errcode.Errorf(errcode.Unavailable, "injected failure")
	}
	return protocol.Empty{}, nil
}

// fixture is a monitor that does not run yet, with the peers "first" and "second".
type fixture struct {
	*Monitor
	t             *testing.T
	first, second *fakePeer
	// sample is the directory's answer, or nil for a failure.
	sample         atomic.Pointer[[]cluster.Node]
	preferredCount atomic.Int32
	running        sync.WaitGroup
}

func newFixture(t *testing.T) *fixture {
	return newFixtureInCluster(t, rpctest.NewMemoryCluster(t))
}

func newFixtureInCluster(t *testing.T, servers *rpctest.Cluster) *fixture {
	f := &fixture{t: t}
	startPeer := func(name string) *fakePeer {
		peer := &fakePeer{node: cluster.Node{Name: name}}
		peer.node.Endpoint, _ = servers.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) { rpc.Handle(server, protocol.Ping, peer.servePing) })
		return peer
	}
	f.first, f.second = startPeer("first"), startPeer("second")
	f.sample.Store(&[]cluster.Node{f.first.node, f.second.node})
	directory, _ := servers.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.SampleNodes, func(context.Context, protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
			if sample := f.sample.Load(); sample != nil {
				return protocol.SampleNodesResponse{Nodes: *sample, PreferredCount: int(f.preferredCount.Load())}, nil
			}
			return protocol.SampleNodesResponse{}, errcode.Errorf(errcode.Unavailable, "injected failure")
		})
	})
	client := servers.NewClient(cluster.SiteA, cluster.NodeRole)
	f.Monitor = NewMonitor(rpc.NewDirectoryClient(client, cluster.SiteB, []string{directory.Address}), slog.New(slog.DiscardHandler))
	t.Cleanup(f.running.Wait)
	return f
}

func (f *fixture) startMonitor() { f.running.Go(func() { f.Run(f.t.Context()) }) }

// waitForProber returns the prober of peer once it is connected.
func (f *fixture) waitForProber(peer *fakePeer) (found *prober) {
	waittest.WaitUntil(f.t, peer.node.Name+" is connected", func() bool {
		for _, found = range *f.probers.Load() {
			if found.isForPeer(peer.node) {
				return found.isConnected()
			}
		}
		return false
	})
	return found
}

func (f *fixture) setPeer(peer *fakePeer) {
	f.peers.Store(&[]cluster.Node{peer.node})
	f.startProbers(f.t.Context(), &f.running)
}

// connectFirstPeer starts no polls.
func (f *fixture) connectFirstPeer() *prober {
	f.setPeer(f.first)
	return f.waitForProber(f.first)
}

func (f *fixture) waitUntilLinkIsUp() {
	waittest.WaitUntil(f.t, "the link is up", func() bool { return f.GetOutage() == nil })
}

func listNames(peers []cluster.Node) (names []string) {
	for _, peer := range peers {
		names = append(names, peer.Name)
	}
	return names
}

func TestIdleMonitorConnectsButSendsNoProbes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startMonitor()
		f.waitForProber(f.first)
		pingCount := f.first.pingCount.Load()
		time.Sleep(silenceTimeout + 2*pollInterval)
		f.PollIfOverdue()
		require.False(t, f.IsLinkDown())
		require.Equal(t, pingCount, f.first.pingCount.Load())

		require.NoError(t, f.CheckLink())
		waittest.WaitUntil(t, "a probe arrives", func() bool { return f.first.pingCount.Load() > pingCount })
	})
}

func TestFailedPeerCausesNoOutage(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.first.isFailing.Store(true)
		f.startMonitor()
		f.waitForProber(f.second)
		f.BeginRequest()
		down := f.WatchLink()
		waittest.WaitUntil(t, "the other peer has answered for longer than silenceTimeout", func() bool {
			return f.second.pingCount.Load() > int32(silenceTimeout/pollInterval)+4
		})
		select {
		case <-down:
			t.Fatal("the link went down although one peer answers")
		default:
		}
	})
}

func TestReserveReplacesPeersThatAllStall(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		var sample []cluster.Node
		for index := range 2 * peerCount {
			sample = append(sample, cluster.Node{Name: fmt.Sprint(index), Endpoint: []*fakePeer{f.first, f.second}[index/peerCount].node.Endpoint})
		}
		f.sample.Store(&sample)
		f.startMonitor()
		f.BeginRequest()
		down := f.WatchLink()
		waittest.WaitUntil(t, "the peers are probed", func() bool { return f.first.pingCount.Load() > 10*peerCount })
		defer f.first.stallReplies()()
		waittest.WaitUntil(t, "the reserve has answered for longer than silenceTimeout", func() bool {
			return f.second.pingCount.Load() > 2*peerCount*int32(silenceTimeout/pollInterval)
		})
		require.NoError(t, f.CheckLink())
		require.Equal(t, down, f.WatchLink(), "there was no outage")
	})
}

func TestDeadNodesAreAnOutageButNoLinkFailure(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.first.isFailing.Store(true)
		f.second.isFailing.Store(true)
		f.startMonitor()
		down := f.WatchLink()
		waittest.WaitUntil(t, "the outage is put down to the nodes", func() bool { return errors.Is(f.CheckLink(), ErrNoPeers) })
		<-down
		require.False(t, f.IsLinkDown())

		// No request arrives any more, as when a load balancer has withdrawn the gateway.
		f.remainingPolls.Store(0)
		f.second.isFailing.Store(false)
		f.waitUntilLinkIsUp()
		require.NotEqual(t, down, f.WatchLink(), "the next outage needs a new channel")
	})
}

func TestMonitorWithoutPeersReportsAnOutageUntilItHasSome(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		sample := f.sample.Swap(nil)
		f.startMonitor()
		require.NoError(t, f.CheckLink())
		waittest.WaitUntil(t, "the link is down", f.IsLinkDown)
		f.sample.Store(sample)
		f.waitUntilLinkIsUp()
	})
}

// A saturated process may not schedule Run for seconds.
func TestRequestsReachTheHealthStatusWithoutRun(t *testing.T) {
	t.Parallel()
	f := newFixtureInCluster(t, rpctest.NewCluster(t)) // polls read real sockets
	f.connectFirstPeer()
	f.lastPollAt.Store(0)
	resume := f.first.stallReplies()
	defer resume()
	f.WatchLink()
	waittest.WaitUntil(t, "the link is down", func() bool { f.PollIfOverdue(); return f.IsLinkDown() })
	resume()
	waittest.WaitUntil(t, "the link is up", func() bool { f.PollIfOverdue(); return !f.IsLinkDown() })
}

func TestSlowPeerKeepsItsConnectionAndEveryReplyCounts(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const probeCount = 10
		f := newFixture(t)
		p := f.connectFirstPeer()
		stream, now := p.stream, f.getTimestamp()
		resume := f.first.stallReplies()
		for range probeCount {
			now += pollInterval
			p.pollPeer(now)
		}
		resume()
		waittest.WaitUntil(t, "the last probe is answered", func() bool {
			require.NoError(t, p.collectRepliesLocked())
			return f.lastAnsweredAt.Load() == int64(now)
		})
		require.Same(t, stream, p.stream)
	})
}

// After a long cut, TCP may not retransmit on the old connection for many seconds.
func TestSilentConnectionIsReplaced(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		p := f.connectFirstPeer()
		stream := p.stream
		resume := f.first.stallReplies()
		p.pollPeer(0)
		p.pollPeer(peerTimeout + 1)
		resume()
		require.NotSame(t, stream, f.waitForProber(f.first).stream)
		require.Len(t, f.resample, 1)
	})
}

func TestPreviousPeerIsProbedUntilItsSuccessorIsConnected(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		previous := f.connectFirstPeer()
		resume := f.second.stallReplies()
		f.setPeer(f.second)
		f.stopUnlistedProbers()
		resume()
		require.Equal(t, []string{"second"}, listNames(f.ListPeers()))
		require.Same(t, previous, f.waitForProber(f.first))
		successor := f.waitForProber(f.second)
		f.stopUnlistedProbers()
		require.Equal(t, []*prober{successor}, *f.probers.Load())
		waittest.WaitUntil(t, "the previous connection is closed", func() bool { return !previous.isConnected() })
	})
}

func TestOnlyARecentRequestEndsAnOutage(t *testing.T) {
	monitor := NewMonitor(nil, slog.New(slog.DiscardHandler))
	monitor.WatchLink()
	var now time.Duration
	for !monitor.IsLinkDown() {
		now += pollInterval
		monitor.updateLinkState(now)
	}
	monitor.RecordRoundTrip(monitor.startedAt.Add(pollInterval))
	monitor.updateLinkState(now + pollInterval)
	require.True(t, monitor.IsLinkDown())
	monitor.RecordRoundTrip(monitor.startedAt.Add(now))
	monitor.RecordRoundTrip(monitor.startedAt)
	monitor.updateLinkState(now + 2*pollInterval)
	require.NoError(t, monitor.CheckLink())
}

func TestReorderingPeersLeavesEarlierListsUnchanged(t *testing.T) {
	monitor := NewMonitor(nil, slog.New(slog.DiscardHandler))
	monitor.peers.Store(new(append(make([]cluster.Node, 0, 8), cluster.Node{Name: "a"}, cluster.Node{Name: "b"}, cluster.Node{Name: "c"})))
	earlier := monitor.ListPeers()
	monitor.ReportPeerFailure("a")
	monitor.ReportPeerFailure("unknown")
	require.Equal(t, []string{"b", "c", "a"}, listNames(monitor.ListPeers()))
	require.Equal(t, []string{"a", "b", "c"}, listNames(earlier))
}
