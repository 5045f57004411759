package reader

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

// remoteAttempts bounds the peers in the other site that one read calls, except silent ones. Each of them tries all holders there.
const remoteAttempts = 2

// A source's cost is the latency that a read accepts in order to avoid it. That of a healthy holder is zero until it
// has stated its own. These are the costs of a narrow stripe. They grow with the width, or busy holders would yield to decodes
// that add more load than they avoid.
const (
	// degradedCost accounts for four seeks, or bytes on the link. The degraded path that is not preferred costs 50% more.
	degradedCost = 50 * time.Millisecond
	suspectCost  = 2 * degradedCost
	// lookupCost is that of a directory, which has no bytes, but may have a tombstone or a newer route.
	lookupCost = 4 * degradedCost
	failedCost = 5 * degradedCost
)

// sourceKind is a way to get a needle or evidence of its tombstone.
type sourceKind uint8

const (
	kindLocal sourceKind = iota
	kindHolder
	kindDecoder
	kindRemote
	kindDistributor
	kindDirectory
	kindPeerDirectory
)

var kindNames = [...]string{"local", "holder", "decode", "remote", "distributor", "directory", "remote directory"}

func (k sourceKind) isDirect() bool    { return k <= kindHolder }
func (k sourceKind) isDegraded() bool  { return k == kindDecoder || k == kindRemote }
func (k sourceKind) isDirectory() bool { return k >= kindDirectory }

// source is one entry of a read's plan.
type source struct {
	kind sourceKind
	// node is nil for a directory.
	node *cluster.Node
	cost time.Duration
	// width is that of the stripe, for a decoder.
	width int
	// isFaulty means that the detector or a failed call indicates a fault of the source, as opposed to overload.
	isFaulty bool
	// hasRefused means that cost is the source's own prediction.
	hasRefused bool
	// isCharged means that the hedge budget has paid for a call. If the source refuses that one, its next call is free.
	isCharged bool
}

func (s source) isSameAs(other source) bool {
	return s.kind == other.kind && (s.node == nil || s.node.Endpoint == other.node.Endpoint)
}

// getWeight returns the resources that a call takes, in direct reads.
func (s source) getWeight() int {
	if s.kind.isDegraded() {
		return max(s.width, cluster.NarrowWidth)
	}
	return 1
}

func (s source) isWorkingHolder() bool { return s.kind.isDirect() && !s.isFaulty }

func sortSources(sources []source) {
	slices.SortStableFunc(sources, func(left, right source) int { return cmp.Compare(left.cost, right.cost) })
}

// scope limits the sources of a read.
type scope struct {
	// withLocal is set if the local store has the needle on its disk.
	withLocal bool
	// withRemote is clear while serving the other site.
	withRemote bool
	// isRemoteOnly excludes all sources but the other site's gateways.
	isRemoteOnly bool
	// refusesHot lets a holder end the read with errcode.ErrHot.
	refusesHot bool
	// isBatch leaves the hedge budget to other reads.
	isBatch bool
	// distributor, if set, is the first source.
	distributor *cluster.Node
}

// planSources returns the sources of a needle, cheapest first.
func (r *Reader) planSources(location routes.Location, allowed scope) []source {
	plan := make([]source, 0, 8)
	for _, holder := range location.Holders {
		if holder.Node.Endpoint != r.options.Node.Endpoint {
			plan = append(plan, r.rateSource(kindHolder, &holder.Node, holder.Health))
		}
	}
	for _, holder := range location.ListParityHolders() {
		if holder != nil {
			decoder := r.rateSource(kindDecoder, &holder.Node, holder.Health)
			decoder.width = location.Stripe.GetWidth()
			plan = append(plan, decoder)
		}
	}
	rand.Shuffle(len(plan), func(left, right int) { plan[left], plan[right] = plan[right], plan[left] })
	if allowed.withLocal {
		plan = slices.Insert(plan, 0, r.rateSource(kindLocal, &r.options.Node, r.findOwnHealth(location)))
	}
	lookup := source{kind: kindDirectory, cost: lookupCost}
	if len(plan) == 0 {
		lookup.cost = 0
	}
	plan = append(plan, lookup)
	if allowed.withRemote && !r.options.Link.IsLinkDown() {
		start := len(plan)
		plan = r.appendRemoteSources(plan)
		plan = append(plan[:min(len(plan), start+remoteAttempts)], source{kind: kindPeerDirectory, cost: lookupCost})
	}
	if allowed.isRemoteOnly {
		plan = slices.DeleteFunc(plan, func(planned source) bool { return planned.kind != kindRemote })
	}
	if location.Stripe != nil {
		for index := range plan { // which keeps their order
			plan[index].cost = plan[index].cost * time.Duration(location.Stripe.GetWidth()) / cluster.NarrowWidth
		}
	}
	sortSources(plan)
	if allowed.distributor != nil {
		plan = slices.Insert(plan, 0, source{kind: kindDistributor, node: allowed.distributor})
	}
	return plan
}

// appendRemoteSources appends the peers in the other site, best first.
func (r *Reader) appendRemoteSources(plan []source) []source {
	start, peers := len(plan), r.options.Link.ListPeers()
	hasGateway := slices.ContainsFunc(peers, func(peer cluster.Node) bool { return peer.URL != "" })
	for index := range peers {
		if peers[index].URL != "" || !hasGateway { // only a gateway serves ReadFromSite
			plan = append(plan, r.rateSource(kindRemote, &peers[index], cluster.Healthy))
		}
	}
	r.peerErrors.sortByLastError(plan[start:])
	sortSources(plan[start:])
	return plan
}

func (r *Reader) findOwnHealth(location routes.Location) cluster.Health {
	for _, holder := range location.Holders {
		if holder.Node.Endpoint == r.options.Node.Endpoint {
			return holder.Health
		}
	}
	return cluster.Healthy
}

func (r *Reader) rateSource(kind sourceKind, node *cluster.Node, health cluster.Health) source {
	rated, status := source{kind: kind, node: node}, r.options.Peers.GetStatus(node.Endpoint)
	if kind.isDegraded() {
		if rated.cost = degradedCost; (kind == kindDecoder) != (r.options.Config.DegradedRead == DegradedDecode) {
			rated.cost += degradedCost / 2
		}
	}
	switch {
	case health == cluster.Down || status == peerstats.Failed:
		rated.cost += failedCost
	case health == cluster.Suspect:
		rated.cost += suspectCost
	case status == peerstats.Slow:
		rated.cost++ // healthy nodes lose hedges too, so this only orders sources of the same kind
	}
	rated.isFaulty = health == cluster.Down || health == cluster.Suspect || status == peerstats.Failed
	return rated
}
