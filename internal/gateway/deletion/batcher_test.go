package deletion

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// directoryCall is a CommitDiscards call that waits for the test's answer.
type directoryCall struct {
	needles       []cluster.NeedleKey
	answer        chan<- error
	isLowPriority bool
}

// fixture is a batcher that does not run yet. Its link is up until the test runs the monitor, which finds no peer.
type fixture struct {
	*Batcher
	t                *testing.T
	calls            chan directoryCall
	hasPeerDirectory atomic.Bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, calls: make(chan directoryCall, 16)}
	servers, logger := rpctest.NewMemoryCluster(t), slog.New(slog.DiscardHandler)
	local, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) { rpc.Handle(server, protocol.DeleteNeedles, f.serveDelete) })
	remote, _ := servers.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) { rpc.Handle(server, protocol.SampleNodes, f.serveSample) })
	client := servers.NewClient(cluster.SiteA, cluster.NodeRole)
	link := remotesite.NewMonitor(rpc.NewDirectoryClient(client, cluster.SiteB, []string{remote.Address}), logger)
	f.Batcher = NewBatcher(rpc.NewDirectoryClient(client, cluster.SiteA, []string{local.Address}), link, logger)
	return f
}

func (f *fixture) serveSample(context.Context, protocol.SampleNodesRequest) (empty protocol.SampleNodesResponse, _ error) {
	if !f.hasPeerDirectory.Load() {
		return empty, errcode.Errorf(errcode.Unavailable, "injected failure")
	}
	return empty, nil
}

func (f *fixture) serveDelete(ctx context.Context, request protocol.DeleteNeedlesRequest) (protocol.DeleteNeedlesResponse, error) {
	answer := make(chan error, 1)
	f.calls <- directoryCall{request.Needles, answer, request.IsLowPriority}
	select {
	case err := <-answer:
		return protocol.DeleteNeedlesResponse{}, err
	case <-ctx.Done():
		return protocol.DeleteNeedlesResponse{}, ctx.Err()
	}
}

func (f *fixture) startLoop(run func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { run(f.t.Context()) })
	f.t.Cleanup(running.Wait)
}

func (f *fixture) sendOrdinaryBatches(ctx context.Context) { f.sendBatches(ctx, &f.ordinary) }

func (f *fixture) startDelete(needles ...cluster.NeedleKey) *errgroup.Group {
	var group errgroup.Group
	group.Go(func() error { return f.CommitDiscards(f.t.Context(), needles...) })
	return &group
}

func (f *fixture) receiveCall() directoryCall {
	waittest.WaitUntil(f.t, "the directory is called", func() bool { return len(f.calls) > 0 })
	return <-f.calls
}

func (f *fixture) waitUntilQueued(needleCount int) {
	waittest.WaitUntil(f.t, "the needles are queued", func() bool {
		f.ordinary.mutex.Lock()
		defer f.ordinary.mutex.Unlock()
		return f.ordinary.next != nil && len(f.ordinary.next.needles) == needleCount
	})
}

func makeKeys(sequences ...cluster.Sequence) (keys []cluster.NeedleKey) {
	for _, sequence := range sequences {
		keys = append(keys, cluster.NeedleKey{Volume: 1, Sequence: sequence})
	}
	return keys
}

var errThrottled = errcode.Errorf(errcode.Overloaded, "injected refusal")

func TestWaitingDeletesShareOneCallAndItsOutcome(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.startDelete(makeKeys(1)...), f.startDelete(makeKeys(2, 3)...)
		f.waitUntilQueued(3)
		f.startLoop(f.Run)
		call := f.receiveCall()
		require.ElementsMatch(t, makeKeys(1, 2, 3), call.needles)
		call.answer <- errThrottled
		require.Equal(t, errcode.Overloaded, errcode.GetCode(first.Wait()))
		require.Equal(t, errcode.Overloaded, errcode.GetCode(second.Wait()))
	})
}

func TestDeleteNeedsNoNodeOfTheOtherSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.hasPeerDirectory.Store(true)
		f.startLoop(f.link.Run)
		waittest.WaitUntil(t, "an unanswered delete times out", func() bool {
			return errors.Is(f.CommitDiscards(t.Context(), makeKeys(1)...), remotesite.ErrNoPeers)
		})
		f.startLoop(f.Run)
		f.startLoop(func(ctx context.Context) {
			for ctx.Err() == nil {
				select {
				case call := <-f.calls:
					call.answer <- nil
				case <-ctx.Done():
				}
			}
		})
		waittest.WaitUntil(t, "a delete succeeds", func() bool { return f.CommitDiscards(t.Context(), makeKeys(1)...) == nil })
	})
}

func TestDeleteGetsTheOutcomeOfItsOwnCall(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startLoop(f.Run)
		earlier := f.startDelete(makeKeys(1)...)
		earlierCall := f.receiveCall()
		later := f.startDelete(makeKeys(2)...)
		laterCall := f.receiveCall()
		require.Equal(t, makeKeys(2), laterCall.needles)
		laterCall.answer <- nil
		require.NoError(t, later.Wait())
		earlierCall.answer <- errThrottled
		require.Error(t, earlier.Wait())
	})
}

func TestThrottledGatewaySpacesItsCalls(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startLoop(f.Run)
		startedAt := time.Now()
		for _, answer := range []error{errThrottled, nil} {
			deleting := f.startDelete(makeKeys(1)...)
			f.receiveCall().answer <- answer
			require.Equal(t, answer == nil, deleting.Wait() == nil)
		}
		require.GreaterOrEqual(t, time.Since(startedAt), retryDelay)
		require.True(t, f.ordinary.pacer.tryStartCall(time.Now()))
	})
}

func TestFullQueueRefusesAllNeedlesOfADelete(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startDelete(make([]cluster.NeedleKey, protocol.MaxDeleteBatch-1)...)
		f.waitUntilQueued(protocol.MaxDeleteBatch - 1)
		require.ErrorIs(t, f.CommitDiscards(t.Context(), makeKeys(1, 2)...), errQueueFull)
		require.Len(t, f.ordinary.next.needles, protocol.MaxDeleteBatch-1, "a manifest and its parts are one record")

		f.DiscardNeedles(make([]cluster.NeedleKey, protocol.MaxDeleteBatch)...)
		f.DiscardNeedles(makeKeys(1)...)
		require.Len(t, f.orphans, protocol.MaxDeleteBatch)
	})
}

func TestLinkOutageRefusesWaitingAndNewDeletes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		waiting := f.startDelete(makeKeys(1)...)
		f.waitUntilQueued(1)
		f.startLoop(f.link.Run)
		require.ErrorIs(t, waiting.Wait(), remotesite.ErrLinkDown)
		require.ErrorIs(t, f.CommitDiscards(t.Context(), makeKeys(2)...), remotesite.ErrLinkDown)
		require.Equal(t, makeKeys(1), f.ordinary.next.needles)
	})
}

func TestOrphansAreRetriedUntilTheyAreCommitted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startLoop(f.Run)
		f.DiscardNeedles(makeKeys(1)...)
		f.receiveCall().answer <- errThrottled
		retry := f.receiveCall()
		require.Equal(t, makeKeys(1), retry.needles)
		f.DiscardNeedles(makeKeys(2)...)
		retry.answer <- nil
		next := f.receiveCall()
		require.Equal(t, makeKeys(2), next.needles, "an orphan that arrives during a call stays queued")
		next.answer <- nil
	})
}

func TestOrphansAreSentAtShutdown(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.DiscardNeedles(makeKeys(1)...)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		f.startLoop(func(context.Context) { f.Run(ended) })
		call := f.receiveCall()
		require.Equal(t, makeKeys(1), call.needles)
		call.answer <- nil
	})
}

func TestDeleteOutlastsAnElectionInTheOtherSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.startLoop(f.Run)
		deleting := f.startDelete(makeKeys(1)...)
		f.receiveCall().answer <- errcode.Errorf(errcode.LinkDown, "injected silence of the other directory")
		f.receiveCall().answer <- nil
		require.NoError(t, deleting.Wait())
	})
}

func TestBatchTrafficHasItsOwnCallsAndPacing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		var trace requesttrace.Trace
		trace.IsBatch.Store(true)
		var deletes errgroup.Group
		for range 2 {
			deletes.Go(func() error {
				return f.DeleteRequestedNeedles(&trace, metadata.DeleteRequest{}, make([]cluster.NeedleKey, maxLowPriorityNeedles)...)
			})
		}
		ordinary := f.startDelete(makeKeys(1)...)
		f.waitUntilQueued(1)
		f.startLoop(f.Run)
		calls := map[bool]directoryCall{}
		for range 2 {
			call := f.receiveCall()
			calls[call.isLowPriority] = call
		}
		require.Equal(t, makeKeys(1), calls[false].needles)
		require.Len(t, calls[true].needles, maxLowPriorityNeedles)
		calls[false].answer <- nil
		require.NoError(t, ordinary.Wait())
		calls[true].answer <- errThrottled
		second := f.receiveCall()
		require.Len(t, second.needles, maxLowPriorityNeedles)
		second.answer <- errThrottled
		require.Equal(t, errcode.Overloaded, errcode.GetCode(deletes.Wait()))
		require.Zero(t, f.ordinary.pacer.resumeAt)
	})
}

func TestOnlySmallBatchesOfLowPriorityWaitForMoreDeletes(t *testing.T) {
	for _, test := range []struct {
		needleCount   int
		isLowPriority bool
		interval      time.Duration
	}{{1, true, lowPriorityCallInterval}, {1, false, minCallInterval}, {minLowPriorityNeedles, true, minCallInterval}} {
		queue, now := callQueue{isLowPriority: test.isLowPriority, signal: wakeup.NewSignal()}, time.Now()
		queue.addNeedles(makeKeys(1))
		require.NotNil(t, queue.takeBatch(now), "the first call")
		queue.addNeedles(make([]cluster.NeedleKey, test.needleCount))
		if test.interval > minCallInterval {
			require.Nil(t, queue.takeBatch(now.Add(test.interval-1)))
		}
		require.Len(t, queue.takeBatch(now.Add(test.interval)).needles, test.needleCount)
	}
}
