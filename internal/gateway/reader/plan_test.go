package reader

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/rpc"
)

func newHolder(index int) *rpc.NodeRecord {
	name := fmt.Sprint("holder-", index)
	return &rpc.NodeRecord{Node: cluster.Node{Name: name, Endpoint: cluster.Endpoint{Address: name}}}
}

func TestDegradedPathsAreForFaultsAndNotForLoad(t *testing.T) {
	const briefStall = maxBusyStall / 2
	for name, test := range map[string]struct {
		// The needle is on the first holderCount nodes, and the first lateCount have owed an answer for stall.
		holderCount, lateCount int
		stall                  time.Duration
		isDegraded             bool
	}{
		"sole holder late":           {1, 1, briefStall, true},
		"sole holder and one other":  {1, 2, briefStall, true},
		"sole holder and many other": {1, minBusyHolders, briefStall, false},
		"many stalled":               {1, minBusyHolders, maxBusyStall, true},
		"both replicas late":         {2, 2, briefStall, false},
		"both replicas stalled":      {2, 2, maxBusyStall, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := New(Options{Config: DefaultConfig()})
			var location routes.Location
			location.Fragments[cluster.DataFragments] = newHolder(9)
			for index := range test.lateCount {
				r.steering.beginCall(newHolder(index).Node.Endpoint.Address, true, 0, testStart)
			}
			for index := range test.holderCount {
				location.Holders = append(location.Holders, newHolder(index))
			}
			now := testStart.Add(test.stall)
			plan := r.planSources(location, scope{}, now)
			require.Equal(t, test.isDegraded, plan[0].kind.isDegraded(), "first source of a new read")

			c := &race{reader: r, timeout: callTimeout}
			for _, planned := range plan {
				if planned.kind.isDirect() {
					c.attempts = append(c.attempts, &attempt{source: planned, startedAt: testStart})
				} else if planned.kind.isDegraded() {
					c.plan = append(c.plan, planned)
				}
			}
			require.Equal(t, test.isDegraded, c.isNextDue(now), "hedge of a waiting read")
		})
	}
}

func TestDecodingYieldsToTheOtherSiteWhileLocalDisksHaveQueues(t *testing.T) {
	location := routes.Location{Holders: []*rpc.NodeRecord{newHolder(0)}}
	location.Fragments[cluster.DataFragments] = newHolder(9)
	for _, busy := range []source{{kind: kindHolder, node: &newHolder(0).Node}, {kind: kindDecoder, node: &newHolder(9).Node}} {
		r := New(Options{Config: DefaultConfig()})
		r.steering.beginCall(busy.getAddress(), busy.kind.isDirect(), 0, testStart)
		r.steering.endRefusedCall(busy.getAddress(), preferredDecodeWait, testStart)
		require.Equal(t, rankDegraded+1, r.planSources(location, scope{}, testStart)[1].rank, "the decoder follows the first remote peer")
		require.Equal(t, rankDegraded, r.planSources(location, scope{}, testStart.Add(latencyHalfLife))[1].rank)
	}
}

// A refusal would send the read to the slow replica, where it would not be hedged for longer than a read there takes.
func TestReadWaitsForItsReplicaWhileTheOtherIsSlow(t *testing.T) {
	r := New(Options{Config: DefaultConfig()})
	slow := newHolder(0).Node.Endpoint.Address
	r.steering.beginCall(slow, true, 0, testStart)
	r.steering.endCall(slow, 4*minImpairedLatency, false, testStart)
	plan := r.planSources(routes.Location{Holders: []*rpc.NodeRecord{newHolder(0), newHolder(1)}}, scope{}, testStart)
	c := &race{reader: r, plan: plan[1:], maxWait: callTimeout}
	require.Equal(t, "holder-1", plan[0].node.Name)
	require.Equal(t, callTimeout, c.getMaxWait(plan[0], testStart))
}
