package names

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxHedgeWins is after how many consecutive hedges that answer first the lookups move. The leader is the cheapest
	// member, so a single slow answer does not move them.
	maxHedgeWins = 3
	// leaderProbeInterval separates the lookups that try the leader, while the others go to a follower.
	leaderProbeInterval = 250 * time.Millisecond
	noLeaderIndex       = -1
)

// lookupRoute selects the member that gets a lookup first: the leader, unless that is slow or unreachable.
type lookupRoute struct {
	members *rpc.DirectoryClient
	// leaderIndex is noLeaderIndex unless the last answer has named another member as the leader.
	memberIndex, leaderIndex atomic.Int64
	hedgeWinCount            atomic.Int64
	probes                   *rate.Limiter
}

func newLookupRoute(members *rpc.DirectoryClient) *lookupRoute {
	r := &lookupRoute{members: members, probes: rate.NewLimiter(rate.Every(leaderProbeInterval), 1)}
	r.memberIndex.Store(int64(rand.Int32()))
	r.leaderIndex.Store(noLeaderIndex)
	return r
}

// recordLeader takes a protocol.TableReadResponse.LeaderAddress.
func (r *lookupRoute) recordLeader(address string) {
	r.leaderIndex.Store(int64(slices.Index(r.members.ListMembers(), cluster.Endpoint{Site: r.members.Site, Address: address})))
}

func (r *lookupRoute) newRotation() *memberRotation {
	firstIndex, leaderIndex := r.memberIndex.Load(), r.leaderIndex.Load()
	isProbe := leaderIndex != noLeaderIndex && r.probes.Allow()
	if isProbe {
		firstIndex = leaderIndex
	}
	rotation := &memberRotation{members: r.members, firstIndex: int(firstIndex)}
	rotation.recordAnswer = func(index int) {
		isFirst := index == rotation.firstIndex%len(r.members.ListMembers())
		switch {
		case isProbe && isFirst, !isProbe && !isFirst && r.hedgeWinCount.Add(1) >= maxHedgeWins:
			r.memberIndex.Store(int64(index))
			r.hedgeWinCount.Store(0)
		case isFirst && rotation.turn > 1:
			r.hedgeWinCount.Store(0)
		}
	}
	return rotation
}
