package lease

import (
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// siteFailoverDelay outlasts a leader election, which must not send a whole site's stores over the link.
	siteFailoverDelay = 4 * time.Second
	// localProbeInterval is how often a store with a session in the other site tries its own directory.
	localProbeInterval = 20 * time.Second
	// meanMoveInterval is how long a large store stays with a local member that works. Sessions would otherwise
	// accumulate on the members that have not restarted.
	meanMoveInterval = 10 * time.Minute

	// With minCallTimeout, a silent site and two silent members of the other cost less than the time for which
	// a lease outlasts its renewal. The timeout rises by that much after each timeoutGrowthInterval of failures.
	minCallTimeout        = 3 * time.Second
	maxCallTimeout        = 10 * time.Second
	timeoutGrowthInterval = protocol.LeaseDuration - renewalInterval

	backoffStep = 40 * time.Millisecond
	maxBackoff  = time.Second
)

// member identifies a directory member by its index in its site's list.
type member struct {
	site  cluster.Site
	index int
}

// failover chooses the member for each new session.
type failover struct {
	random       *rand.Rand
	localSite    cluster.Site
	memberCounts [2]int
	// orders has each site's member indexes, next first. It is random, so that a dead member's sessions spread evenly.
	orders [2][]int
	site   cluster.Site

	// The remaining fields count from the last grant. The site fields also restart when site changes.
	failureCount           int
	failingSince, failedAt clock.Instant
	siteChangeCount        int
	siteFailureCount       int
	siteFailingSince       clock.Instant
}

func newFailover(localSite cluster.Site, memberCounts [2]int, random *rand.Rand) failover {
	f := failover{random: random, localSite: localSite, memberCounts: memberCounts, site: localSite}
	f.shuffleMembers()
	return f
}

func (f *failover) setMemberCounts(counts [2]int) {
	if counts != f.memberCounts {
		f.memberCounts = counts
		f.shuffleMembers()
	}
}

func (f *failover) shuffleMembers() {
	for site, count := range f.memberCounts {
		f.orders[site] = f.random.Perm(count)
	}
}

func (f *failover) pickMember(site cluster.Site) member {
	index := f.orders[site][0]
	f.orders[site] = append(f.orders[site][1:], index)
	return member{site: site, index: index}
}

func (f *failover) getCallTimeout() time.Duration {
	return min(minCallTimeout*(1+f.failedAt.Sub(f.failingSince)/timeoutGrowthInterval), maxCallTimeout)
}

func (f *failover) recordGrant(site cluster.Site) {
	f.site, f.failureCount, f.siteChangeCount, f.siteFailureCount = site, 0, 0, 0
	f.failingSince, f.failedAt = 0, 0
}

// recordFailure returns the delay before the next session. It changes the site once a majority of its members
// have failed, because a directory that has a quorum has a live member in every majority. After both sites have
// failed it alternates, so that a silent one delays the other by at most one call.
func (f *failover) recordFailure(sentAt, now clock.Instant) time.Duration {
	if f.failedAt = now; f.failureCount == 0 {
		f.failingSince = sentAt
	}
	if f.siteFailureCount == 0 {
		f.siteFailingSince = sentAt
	}
	f.siteFailureCount++
	if f.siteChangeCount >= 2 || f.siteFailureCount > f.memberCounts[f.site]/2 && now.Sub(f.siteFailingSince) >= siteFailoverDelay {
		f.siteFailureCount = 0
		f.siteChangeCount++
		if f.memberCounts[f.site.GetPeer()] > 0 {
			f.site = f.site.GetPeer()
		}
	}
	f.failureCount++
	return f.addJitter(min(backoffStep*time.Duration(f.failureCount), maxBackoff))
}

// drawMoveDelay is spread widely, so that stores which started together do not move together.
func (f *failover) drawMoveDelay() time.Duration {
	return meanMoveInterval/2 + time.Duration(f.random.Int64N(int64(meanMoveInterval)))
}

// addJitter shortens delay by up to a quarter, so that stores which start together do not call together.
func (f *failover) addJitter(delay time.Duration) time.Duration {
	return delay - time.Duration(f.random.Int64N(int64(delay/4)))
}
