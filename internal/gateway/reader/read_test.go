package reader

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

const seekTime = 13 * time.Millisecond

// fakeSource refuses a read that may not take predicted, and otherwise answers after latency.
type fakeSource struct {
	record             metadata.NodeRecord
	predicted, latency time.Duration
	err                error
	// readCount includes the runningCount reads that have not ended.
	readCount, runningCount atomic.Int64
}

// fakeSite has two replicas, or one data fragment and a decoder, and one peer in the other site. It runs in virtual time.
type fakeSite struct {
	*Reader
	first, second, decoder, remote fakeSource
	isStriped, isUnrouted          bool
	// width is that of the stripe.
	width int
	// query is that of runReads: a probe, or viralQuery.
	query Query
	peers []cluster.Node
}

// fakeInlineRead is a call of Reader.callSource for which beginRead waits until its deadline.
type fakeInlineRead struct {
	call   attempt
	done   chan struct{}
	cancel context.CancelFunc
}

func (r *Reader) beginFakeRead(query Query, a *attempt, deadline time.Time) inlineRead {
	ctx, cancel := context.WithCancel(context.Background())
	read := &fakeInlineRead{call: attempt{source: a.source, maxLatency: a.maxLatency, refusesHot: a.refusesHot}, done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(read.done)
		read.call.err = r.callSource(ctx, query, &read.call)
	}()
	select {
	case <-read.done:
	case <-time.After(time.Until(deadline)):
	}
	return read
}

func (f *fakeInlineRead) IsAnswered() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (f *fakeInlineRead) FinishRead(ctx context.Context) (data buffer.Ref, isHot bool, err error) {
	defer context.AfterFunc(ctx, f.cancel)()
	<-f.done
	return f.call.record, f.call.isHot, f.call.err
}

// runOnSite passes a gateway whose budgets are full.
func runOnSite(t *testing.T, isStriped bool, test func(*testing.T, *fakeSite)) {
	runOnNewSite(t, isStriped, func(t *testing.T, site *fakeSite) {
		for range hedgeBurst {
			site.hedges.RecordSuccess()
			site.failovers.RecordSuccess()
		}
		test(t, site)
	})
}

func runOnNewSite(t *testing.T, isStriped bool, test func(*testing.T, *fakeSite)) {
	getViralRecord()
	synctest.Test(t, func(t *testing.T) {
		site := &fakeSite{isStriped: isStriped, width: cluster.NarrowWidth}
		sources := map[string]*fakeSource{"first": &site.first, "second": &site.second, "decoder": &site.decoder, "remote": &site.remote}
		for name, source := range sources {
			source.record.Node = cluster.Node{Name: name, Endpoint: cluster.Endpoint{Address: name}}
			source.predicted, source.latency = seekTime, seekTime
		}
		site.peers = []cluster.Node{site.remote.record.Node}
		site.Reader = New(Options{Config: DefaultConfig(), Routes: site, Link: site, Peers: &peerstats.Recorder{}, Logger: slog.New(slog.DiscardHandler)})
		site.isConnected, site.beginRead = isAlwaysConnected, site.beginFakeRead
		site.pingPeer = func(context.Context, cluster.Endpoint) error { return nil }
		site.callSource = func(ctx context.Context, query Query, a *attempt) error {
			if a.kind.isDirectory() {
				a.location = routes.Location{Holders: []*metadata.NodeRecord{&site.first.record}}
				if !site.isUnrouted {
					a.location = site.LocateNeedle(query.Needle)
				}
				return nil
			}
			source := sources[a.node.Name]
			if source.predicted > a.maxLatency {
				return errcode.BusyError(source.predicted)
			}
			source.readCount.Add(1)
			source.runningCount.Add(1)
			defer source.runningCount.Add(-1)
			select {
			case <-time.After(source.latency):
				span := query.LocateRecord()
				a.record = buffer.Ref{Bytes: getViralRecord()[span.Offset:span.End()]}
				return source.err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		defer time.Sleep(time.Minute) // losing calls have to end within the test
		test(t, site)
	})
}

func (s *fakeSite) LocateNeedle(cluster.NeedleKey) routes.Location {
	if s.isUnrouted {
		return routes.Location{}
	}
	if !s.isStriped {
		return routes.Location{Holders: []*metadata.NodeRecord{&s.first.record, &s.second.record}}
	}
	stripe, fragments := &cluster.Stripe{}, make([]*metadata.NodeRecord, s.width+cluster.ParityFragments)
	stripe.Bounds[s.width], fragments[0], fragments[s.width] = 1, &s.first.record, &s.decoder.record
	return routes.Location{Holders: []*metadata.NodeRecord{&s.first.record}, Stripe: stripe, Fragments: fragments}
}

func (s *fakeSite) LookupNeedle(key cluster.NeedleKey) (routes.Location, error) {
	return s.LocateNeedle(key), nil
}
func (*fakeSite) CheckPeerTombstone(cluster.NeedleKey) error { return nil }
func (*fakeSite) ListNodes() []*metadata.NodeRecord          { return nil }
func (*fakeSite) ReportPeerFailure(string)                   {}
func (*fakeSite) WatchLink() <-chan struct{}                 { return nil }
func (*fakeSite) IsLinkDown() bool                           { return false }
func (s *fakeSite) ListPeers() []cluster.Node                { return s.peers }

// runReads starts one read every interval, and returns the longest latency.
func (s *fakeSite) runReads(t *testing.T, readCount int, interval time.Duration) (longest time.Duration) {
	var reads sync.WaitGroup
	var mutex sync.Mutex
	for range readCount {
		reads.Go(func() {
			start := time.Now()
			assert.NoError(t, s.ReadNeedle(t.Context(), s.query, &Result{}))
			mutex.Lock()
			defer mutex.Unlock()
			longest = max(longest, time.Since(start))
		})
		time.Sleep(interval)
	}
	reads.Wait()
	synctest.Wait() // losing calls have read their source's fields, which the test may now change
	return longest
}

func (s *fakeSite) countDegradedReads() int64 {
	return s.decoder.readCount.Load() + s.remote.readCount.Load()
}

func TestColdReadAmongCachedOnesCostsOneDiskRead(t *testing.T) {
	for _, isStriped := range []bool{false, true} {
		runOnSite(t, isStriped, func(t *testing.T, site *fakeSite) {
			site.first.latency, site.second.latency = 2*seekTime, 2*seekTime
			site.runReads(t, 1, 0)
			require.EqualValues(t, 1, site.first.readCount.Load()+site.second.readCount.Load()+site.countDegradedReads())
		})
	}
}

func TestPausedHolderDelaysNoReadMuchWithoutHistory(t *testing.T) {
	for _, isStriped := range []bool{false, true} {
		runOnSite(t, isStriped, func(t *testing.T, site *fakeSite) {
			site.first.latency, site.options.Peers.DisableHistory = time.Hour, true
			require.Less(t, site.runReads(t, 50, 20*time.Millisecond), 60*time.Millisecond)
		})
	}
}

func TestHedgeOfAPausedHolderIsSentWhenItIsDue(t *testing.T) {
	for expected, isStriped := range map[time.Duration]bool{10 * time.Millisecond: false, 15 * time.Millisecond: true} {
		runOnSite(t, isStriped, func(t *testing.T, site *fakeSite) {
			site.first.latency, site.options.Peers.DisableHistory = time.Hour, true
			site.second.predicted, site.second.latency, site.decoder.predicted, site.decoder.latency = 0, 0, 0, 0
			require.Equal(t, expected, site.runReads(t, 30, time.Second).Round(time.Millisecond))
		})
	}
}

func TestFaultyHolderIsBypassedBeyondTheBudget(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.latency = time.Hour
		require.Less(t, site.runReads(t, 2000, time.Millisecond), stallTimeout+3*degradedCost, "a stall is a fault")
		require.Less(t, site.first.readCount.Load(), int64(600), "later reads avoid it")
		time.Sleep(time.Minute)
		site.first.record.Health = cluster.Suspect
		require.Equal(t, seekTime, site.runReads(t, 1000, time.Millisecond))
	})
}

// A brief stall of the CPU, or busy disks, once sent all reads down the costlier paths and so became permanent.
func TestLoadMovesOnlyABudgetOfReadsToDegradedPaths(t *testing.T) {
	for _, predicted := range []time.Duration{0, 300 * time.Millisecond} {
		for _, isStriped := range []bool{false, true} {
			runOnSite(t, isStriped, func(t *testing.T, site *fakeSite) {
				for _, holder := range []*fakeSource{&site.first, &site.second} {
					holder.predicted, holder.latency = predicted, 300*time.Millisecond
				}
				const readCount = 4000
				site.runReads(t, readCount, time.Millisecond)
				require.Positive(t, site.countDegradedReads())
				require.LessOrEqual(t, site.countDegradedReads(), int64(hedgeBurst+readCount/10)/cluster.NarrowWidth)
			})
		}
	}
}

func TestSustainedLoadIsNotTakenForAStall(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		for _, latency := range []time.Duration{300 * time.Millisecond, time.Second} {
			site.first.latency = latency
			site.runReads(t, 2000, time.Millisecond)
		}
		require.Less(t, site.countDegradedReads(), int64(200))
	})
}

func TestSlowDiskRefusesAndItsReadIsDecodedAtOnce(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.predicted, site.first.latency = 10*seekTime, 10*seekTime
		require.Equal(t, seekTime, site.runReads(t, 1, 0))
	})
}

func TestFailureNamesEachSource(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.err, site.second.predicted, site.remote.err = errcode.ErrNoLease, time.Minute, errcode.ErrNotHeld
		err := site.ReadNeedle(t.Context(), Query{Needle: cluster.NeedleKey{Volume: 7}}, &Result{})
		for _, expected := range []string{"volume 0000000000000007", "holder first: store has no lease", "holder second: disk would take 1m0s", "directory: answered"} {
			require.ErrorContains(t, err, expected)
		}
	})
}

func TestSlowOrFailedHolderIsAvoidedAndTriedAgainLater(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeSource){
		"slow":   func(holder *fakeSource) { holder.latency = 200 * time.Millisecond },
		"failed": func(holder *fakeSource) { holder.err = io.ErrUnexpectedEOF },
	} {
		t.Run(name, func(t *testing.T) {
			runOnSite(t, false, func(t *testing.T, site *fakeSite) {
				injectFault(&site.first)
				site.runReads(t, 100, 10*time.Millisecond)
				require.Positive(t, site.first.readCount.Swap(0))
				site.runReads(t, 100, time.Millisecond)
				require.Zero(t, site.first.readCount.Load())
				time.Sleep(10 * time.Second)
				site.runReads(t, 100, time.Millisecond)
				require.Positive(t, site.first.readCount.Load())
			})
		})
	}
}

// journal/decisions/gateway/gray-store.md: the healthy replica had lost one hedge, so the read waited for the paused one and crossed the link.
func TestReplicaThatLostAHedgeStillTakesAnEarlyOne(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.first.latency, site.second.predicted, site.second.latency = time.Hour, 0, 0
		site.options.Peers.RecordStatus(&site.second.record.Node, peerstats.Slow)
		require.Equal(t, site.hedges.MinDelay, site.runReads(t, 1, 0).Round(time.Microsecond))
	})
}

// journal/decisions/gateway/gray-store.md: a decoder refused whenever one of its four disks had a read pending, after the other three had sought.
func TestDecoderDoesNotRefuseInFavourOfTheOtherSite(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.record.Health, site.decoder.predicted = cluster.Down, 2*seekTime
		site.runReads(t, 1, 0)
		require.EqualValues(t, 1, site.decoder.readCount.Load())
	})
}

func TestDegradedPathsRefuseInFavourOfALessBusyHolder(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.predicted, site.decoder.predicted, site.remote.predicted = 8*seekTime, 9*seekTime, 9*seekTime
		site.runReads(t, 1, 0)
		require.Zero(t, site.countDegradedReads())
	})
}

func TestBriefStallOfAllCallsDoesNotStopLaterHedges(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.options.Peers.DisableHistory = true
		site.first.latency, site.second.latency, site.remote.latency = time.Second, time.Second, time.Second
		site.runReads(t, 30, 0)
		site.second.latency = seekTime
		require.Less(t, site.runReads(t, 20, 0), 2*degradedCost)
	})
}

func isAlwaysConnected(cluster.Endpoint) bool { return true }
