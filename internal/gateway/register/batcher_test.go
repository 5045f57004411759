package register

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// newEchoBatcher returns a batcher whose nodes answer with the ballot after latency, and the sizes of its calls.
func newEchoBatcher(latency time.Duration, canBatch bool) (*Batcher[uint64], func() []int) {
	var mutex sync.Mutex
	var sizes []int
	callMany := func(ctx context.Context, _ cluster.Endpoint, requests []protocol.RegisterRequest) (replies []protocol.RegisterReply[uint64], _ error) {
		mutex.Lock()
		sizes = append(sizes, len(requests))
		mutex.Unlock()
		for _, request := range requests {
			replies = append(replies, protocol.NewRegisterReply(request.Ballot, nil))
		}
		select {
		case <-time.After(latency):
			return replies, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	callOne := func(ctx context.Context, node cluster.Endpoint, request protocol.RegisterRequest) (uint64, error) {
		_, err := callMany(ctx, node, []protocol.RegisterRequest{request})
		return request.Ballot, err
	}
	return &Batcher[uint64]{CallOne: callOne, CallMany: callMany, CanBatch: func() bool { return canBatch }}, func() []int {
		mutex.Lock()
		defer mutex.Unlock()
		return sizes
	}
}

func TestRequestsDuringACallShareTheNextWithinABoundedDelay(t *testing.T) {
	for name, test := range map[string]struct {
		site                      cluster.Site
		canBatch                  bool
		requestCount              uint64
		latency, expectedDuration time.Duration
		expectedSizes             []int
	}{
		"idle node":      {cluster.SiteA, true, 1, time.Millisecond, time.Millisecond, []int{1}},
		"busy node":      {cluster.SiteA, true, 10, time.Millisecond, 2 * time.Millisecond, []int{1, 9}},
		"slow node":      {cluster.SiteA, true, 10, time.Second, time.Second + maxLocalBatchDelay, []int{1, 9}},
		"other site":     {cluster.SiteB, true, 10, 20 * time.Millisecond, 20*time.Millisecond + maxRemoteBatchDelay, []int{1, 9}},
		"full batch":     {cluster.SiteA, true, maxBatchCount + 3, time.Millisecond, 2 * time.Millisecond, []int{1, maxBatchCount, 2}},
		"before version": {cluster.SiteA, false, 3, time.Millisecond, time.Millisecond, []int{1, 1, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			batcher, listSizes := newEchoBatcher(test.latency, test.canBatch)
			startedAt := time.Now()
			var calls sync.WaitGroup
			for ballot := range test.requestCount {
				calls.Add(1)
				batcher.StartCall(cluster.Endpoint{Site: test.site}, protocol.RegisterRequest{Ballot: ballot}, func(reply uint64, err error) {
					assert.NoError(t, err, name)
					assert.Equal(t, ballot, reply, name)
					calls.Done()
				})
			}
			calls.Wait()
			require.Equal(t, test.expectedDuration, time.Since(startedAt), name)
			require.ElementsMatch(t, test.expectedSizes, listSizes(), name)
			require.Empty(t, batcher.queues, name)
		})
	}
}

func TestSilentRelayIsAvoidedBeyondTheTimeoutOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := &RelayBatcher{CanBatch: func() bool { return true }}
		relays.CallOne = func(ctx context.Context, _ cluster.Endpoint, _ protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
			<-ctx.Done()
			return protocol.RelayedAnswers{}, ctx.Err()
		}
		peers := []cluster.Node{{Endpoint: cluster.Endpoint{Address: "0"}}, {Endpoint: cluster.Endpoint{Address: "1"}}}
		relays.StartCall(peers[0].Endpoint, protocol.RegisterRequest{}, func(protocol.RelayedAnswers, error) {})
		time.Sleep(relayedCallTimeout)
		require.Equal(t, "0", SelectRelay(relays, peers).Address)
		for _, delay := range []time.Duration{time.Millisecond, 2 * CallTimeout} {
			time.Sleep(delay)
			require.Equal(t, "1", SelectRelay(relays, peers).Address)
		}
	})
}

func TestEachRequestOfABatchHasItsOwnOutcomeAndAllShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		time.Sleep(time.Second)
		s.syncDelay.Store(int64(time.Second))
		epoch, startedAt := s.layout.Load().GetEpoch(), time.Now()
		replies, err := s.nodes["0"].table.Load().ServeRequests(t.Context(), []protocol.RegisterRequest{
			{Key: protocol.RegisterKey{1}, Ballot: 5, Epoch: epoch}, {Key: protocol.RegisterKey{2}, Ballot: 5}, {Key: protocol.RegisterKey{3}, Ballot: 7, Epoch: epoch},
		})
		require.NoError(t, err)
		require.InDelta(t, time.Second, time.Since(startedAt), float64(s.maxDelay))
		require.Equal(t, []uint64{5, 0, 7}, []uint64{replies[0].Reply.Promised, replies[1].Reply.Promised, replies[2].Reply.Promised})
		require.Equal(t, errcode.Conflict, replies[1].Code)
		_, err = s.nodes["0"].table.Load().ServeRequests(t.Context(), make([]protocol.RegisterRequest, maxBatchCount+1))
		require.Equal(t, errcode.Invalid, errcode.GetCode(err))
	})
}

// The prepare runs beside an append of one round trip, as in an upload.
func TestSilentHolderCostsOneRoundTripAndItsChangesSurviveTwoOldLogs(t *testing.T) {
	const roundTrip, registerCount, localTime = 30 * time.Millisecond, 4, 12 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		s.sharedBatcher = s.getBatcher()
		rollBack, copyCallCount := s.copyLogs("0", "1"), atomic.Int64{}
		s.setSilent(true, "2")
		for index := range registerCount {
			r, startedAt := s.openRegister(index), time.Now()
			r.OpenRemoteCopy = func(context.Context, time.Duration) (*Register, error) {
				return &Register{Key: r.Key, Lifetime: r.Lifetime, WriteCopy: func(ctx context.Context, request protocol.RegisterRequest) (bool, error) {
					copyCallCount.Add(1)
					time.Sleep(roundTrip)
					return s.remote.newRelay().WriteCopy(ctx, request)
				}}, nil
			}
			_, err := r.PrepareUpdate(t.Context())
			require.NoError(t, err)
			require.Equal(t, index == 0, time.Since(startedAt) >= lastHolderTimeout, "only the first prepare waits")
			time.Sleep(roundTrip - time.Since(startedAt))
			_, err = setOnce(t.Context(), r, "first")
			require.NoError(t, err)
			require.Less(t, time.Since(startedAt), 2*roundTrip+localTime)
		}
		require.EqualValues(t, registerCount, copyCallCount.Load())
		s.setSilent(false, "2")
		rollBack()
		s.settleLayout()
		s.requireValues(t, registerCount, "second", "first")
	})
}

func TestProposerWaitsForNoHolderThatItsRelayHasOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.setSilent(true, "2")
		r, _ := s.openRelayedRegister()
		startedAt := time.Now()
		_, err := setOnce(t.Context(), r, "first")
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 2*lastHolderTimeout, "the relay waits once")
	})
}
