package reader

import (
	"cmp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/rpc"
)

// remoteAttempts bounds the peers in the other site that one read calls. Each of them tries all holders there.
const remoteAttempts = 2

// sourceKind is a way to get a needle or evidence of its tombstone.
type sourceKind uint8

const (
	kindLocal sourceKind = iota
	kindHolder
	kindDecoder
	kindRemote
	kindDirectory
	kindPeerDirectory
)

var kindNames = [kindDirectory]string{"local", "holder", "decode", "remote"}

func (k sourceKind) isDirect() bool    { return k <= kindHolder }
func (k sourceKind) isDegraded() bool  { return k == kindDecoder || k == kindRemote }
func (k sourceKind) isDirectory() bool { return k >= kindDirectory }

// source is one step of a read's plan.
type source struct {
	kind sourceKind
	// node is nil for a directory.
	node *cluster.Node
	rating
	// rank orders the plan before cost does.
	rank int
	// refusedWait is the last MaxWait that the source refused in this read.
	refusedWait time.Duration
}

// The ranks. Degraded sources alternate between the two paths, so that each backs the other up.
const (
	rankLocal = iota
	rankDirect
	rankBusy
	rankLookup
	rankDegraded
	rankImpaired   = rankDegraded + 2*max(remoteAttempts, cluster.ParityFragments)
	rankRefused    = 2 * rankImpaired
	rankTombstones = rankRefused + 1
)

// getAddress returns the source's name in steering.
func (s source) getAddress() string {
	switch s.kind {
	case kindLocal:
		return ""
	case kindDecoder:
		// A decode waits for four disks, so its latency must not count against the node's direct reads.
		return "decode " + s.node.Endpoint.Address
	default:
		return s.node.Endpoint.Address
	}
}

// hasQueue reports whether a live source has recently been slow to answer or has refused a call. Its site may then have
// no disk time to spare for the four seeks of a decode.
func (s source) hasQueue() bool { return !s.hasFailed && s.peakLatency > preferredDecodeWait*3/4 }

func compareSources(left, right source) int {
	return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.cost, right.cost))
}

// scope limits the sources of a read.
type scope struct {
	// withLocal is set if the local store has the needle on its disk.
	withLocal bool
	// withRemote is clear while serving the other site.
	withRemote bool
}

// planSources returns the sources of a needle, best first.
func (r *Reader) planSources(location routes.Location, allowed scope, now time.Time) []source {
	plan := make([]source, 0, 8)
	add := func(kind sourceKind, node *cluster.Node, health cluster.Health) {
		added := source{kind: kind, node: node, rank: rankDirect}
		added.rating = r.steering.rateSource(added.getAddress(), now)
		if health == cluster.Suspect {
			// In a large site a gateway rarely has observations of its own.
			added.cost += minImpairedLatency
		}
		added.hasFailed = added.hasFailed || health == cluster.Down
		if added.isImpaired = added.isImpaired || added.hasFailed; added.isImpaired {
			added.rank += rankImpaired
		} else if kind == kindLocal && !added.isSlow {
			added.rank = rankLocal
		}
		plan = append(plan, added)
	}
	if allowed.withLocal {
		add(kindLocal, &r.options.Node, cluster.Healthy)
	}
	for _, holder := range location.Holders {
		if holder.Node.Name != r.options.Node.Name {
			add(kindHolder, &holder.Node, holder.Health)
		}
	}
	if slices.ContainsFunc(plan, func(s source) bool { return s.isImpaired }) && r.areHoldersBusy(plan, now) {
		for index := range plan {
			if s := &plan[index]; s.isImpaired && s.isResponsive && !s.hasFailed {
				s.rank = rankBusy
			}
		}
	}
	lookup := source{kind: kindDirectory, rank: rankTombstones}
	// A stripe without a holder has lost that fragment, which the directory cannot change.
	if len(plan) == 0 && (location.Stripe == nil || len(location.Holders) > 0) {
		lookup.rank = rankLookup
	}

	start := len(plan)
	for _, holder := range location.Fragments[cluster.DataFragments:] {
		if holder != nil {
			add(kindDecoder, &holder.Node, holder.Health)
		}
	}
	prefersDecoding := r.options.Config.DegradedRead == DegradedDecode && !slices.ContainsFunc(plan, source.hasQueue)
	rankDegradedPath(plan[start:], prefersDecoding)
	if allowed.withRemote && !r.options.Link.IsLinkDown() {
		start = len(plan)
		peers := r.options.Link.ListPeers()
		for index := range peers {
			add(kindRemote, &peers[index], cluster.Healthy)
		}
		rankDegradedPath(plan[start:], !prefersDecoding)
		plan = append(plan[:min(len(plan), start+remoteAttempts)], source{kind: kindPeerDirectory, rank: rankTombstones + 1})
	}
	plan = append(plan, lookup)
	slices.SortStableFunc(plan, compareSources)
	return plan
}

// areHoldersBusy reports whether load, rather than a fault, explains why the holders among sources are late. A degraded
// read costs several times the CPU of a direct one, so sending them then would make a brief stall permanent.
func (r *Reader) areHoldersBusy(sources []source, now time.Time) bool {
	responsiveCount := 0
	for _, s := range sources {
		if s.kind.isDirect() && !s.hasFailed && r.steering.rateSource(s.getAddress(), now).isResponsive {
			responsiveCount++
		}
	}
	return responsiveCount > 1 || responsiveCount == 1 && r.steering.isCongested(now)
}

func rankDegradedPath(path []source, isPreferred bool) {
	slices.SortStableFunc(path, compareSources)
	for index := range path {
		path[index].rank += rankDegraded - rankDirect + 2*index
		if !isPreferred {
			path[index].rank++
		}
	}
}

func listFragmentHolders(location routes.Location) (holders [cluster.StripeFragments]cluster.Endpoint) {
	for index, holder := range location.Fragments {
		if holder != nil && holder.Health != cluster.Down {
			holders[index] = holder.Node.Endpoint
		}
	}
	return holders
}

// isAnswer reports whether err came from a source that works, as opposed to a failed transport or disk.
func isAnswer(err error) bool { return rpc.GetCode(err) != rpc.CodeUnavailable }
