package table

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A peer that confirms nothing is cut off, down or electing a leader. Only in the last case does a majority answer pings.

const (
	// peerPingDelay exceeds the interval between the confirmations of an idle link.
	peerPingDelay    = pair.LinkTimeout / 3
	peerPingInterval = 100 * time.Millisecond
	// peerElectionTimeout covers several elections, and the timeout of a push to a paused leader.
	peerElectionTimeout = 10 * time.Second
)

// answerPing serves protocol.PingTableMember.
func (t *Table) answerPing(_ context.Context, request protocol.RangeKey) (none protocol.Empty, _ error) {
	if r := t.replicas.findByKey(request.Key); r == nil || r.member.Load() == nil {
		return none, errNotRunning
	}
	return none, nil
}

// runPeerPings maintains l.peerMajorityAnsweredAt while confirmations are overdue.
func (l *leader) runPeerPings() {
	var pings sync.WaitGroup
	defer pings.Wait()
	for ; l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, peerPingInterval) {
		if silence := time.Since(l.sender.GetStatus().ProgressAt); silence < peerPingDelay || silence >= peerElectionTimeout {
			continue
		}
		members := l.peerRanges.FindGroup(l.firstKey).Members.ListMembers()
		var answerCount atomic.Int64
		for _, endpoint := range members {
			pings.Go(func() {
				if l.pingPeerMember(endpoint) == nil && int(answerCount.Add(1)) > len(members)/2 {
					l.peerMajorityAnsweredAt.Store(new(time.Now()))
				}
			})
		}
	}
}

func (l *leader) pingPeerMember(endpoint cluster.Endpoint) error {
	ctx, cancel := context.WithTimeout(l.lifetime, pair.LinkTimeout)
	defer cancel()
	_, err := rpc.Call(ctx, l.options.Client, endpoint, protocol.PingTableMember, protocol.RangeKey{Key: l.firstKey})
	return err
}

// isPeerElecting reports whether a peer that confirms nothing can be expected to serve reads soon.
func (l *leader) isPeerElecting() bool {
	answeredAt := l.peerMajorityAnsweredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < pair.LinkTimeout && time.Since(l.sender.GetStatus().ProgressAt) < peerElectionTimeout
}
