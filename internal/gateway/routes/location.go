package routes

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Location says where one needle probably is in this site. Its records are read-only, and their Health covers
// the disk that holds the shard.
type Location struct {
	// Holders have the needle's bytes: the replicas, or one data fragment. It is empty if none is known.
	Holders []*metadata.NodeRecord
	// Stripe is set for an erasure-coded volume, and Fragments then has each fragment's holder or nil.
	Stripe    *cluster.Stripe
	Fragments []*metadata.NodeRecord
}

// ListParityHolders returns the last elements of Fragments.
func (l Location) ListParityHolders() []*metadata.NodeRecord {
	return l.Fragments[max(len(l.Fragments)-cluster.ParityFragments, 0):]
}

// LookupInSite is LookupNeedle for either site.
func (m *Map) LookupInSite(site cluster.Site, needle cluster.NeedleKey) (Location, error) {
	if site == m.options.Directory.Site {
		return m.LookupNeedle(needle)
	}
	return m.lookupAt(m.options.PeerDirectory, needle)
}

func (t *table) locateNeedle(route cluster.Route, sequence cluster.Sequence) Location {
	location := Location{Stripe: route.Stripe}
	if route.Stripe != nil {
		location.Fragments = make([]*metadata.NodeRecord, route.Stripe.CountFragments())
	}
	for index, disk := range listRouteDisks(route) {
		owner := t.diskOwners[disk]
		if route.Stripe != nil {
			location.Fragments[index] = owner
		}
		if owner != nil && (route.Stripe == nil || index == route.Stripe.FindFragment(sequence)) {
			location.Holders = append(location.Holders, owner)
		}
	}
	return location
}
