package backup

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// readUnlistedGateways reads the deletes of the gateways that are not among nodes, but that other gateways know. Their
// own replay follows the first read leases, so it is only the fallback for one that does not answer.
func (r *restore) readUnlistedGateways(ctx context.Context, nodes []Store) {
	isKnown := map[cluster.Endpoint]bool{}
	for _, node := range nodes {
		isKnown[node.Endpoint] = true
	}
	var mapCounts [2]int
	for sources := slices.Clone(r.answeredGateways); len(sources) > 0; {
		var unlisted []Store
		addGateway := func(name string, endpoint cluster.Endpoint) {
			if !isKnown[endpoint] {
				unlisted, isKnown[endpoint] = append(unlisted, Store{Name: name, Endpoint: endpoint}), true
			}
		}
		for _, source := range sources {
			if mapCounts[source.Endpoint.Site] == maxMapsPerSite {
				continue
			}
			mapCounts[source.Endpoint.Site]++
			page, _ := r.listKnownNodes(ctx, source) // empty after an error
			for _, node := range slices.Concat(page.Gateways, page.PeerGateways) {
				addGateway(node.Name, node.Endpoint)
			}
		}
		for _, registration := range r.registrations {
			addGateway(registration.Name, registration.Endpoint)
		}
		sources = nil
		_ = readNodes("gateway", unlisted, func(gateway Store) error { return r.readGateway(ctx, gateway, &sources) })
	}
}
