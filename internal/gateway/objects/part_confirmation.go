package objects

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// partConfirmation collects the stores' answers for one part. Its arrays are indexed by site.
type partConfirmation struct {
	replicas      []cluster.ShardID
	replicaCounts [2]int
	fragments     [2][]stripeFragment
}

type stripeFragment struct {
	stripe       cluster.JobID
	index, width int
}

// addResponse takes the answer of a store whose request had the part at partIndex.
func (c *partConfirmation) addResponse(site cluster.Site, response protocol.ConfirmPartsResponse, partIndex int) {
	// The clones of a disk count once.
	if shard := response.Shards[partIndex]; shard != 0 && !slices.Contains(c.replicas, shard) {
		c.replicas = append(c.replicas, shard)
		c.replicaCounts[site]++
	}
	for _, fragment := range response.Fragments {
		if fragment.PartIndex == partIndex {
			c.fragments[site] = append(c.fragments[site], stripeFragment{fragment.Stripe, int(fragment.Fragment), cmp.Or(fragment.Width, cluster.NarrowWidth)})
		}
	}
}

// isConfirmedIn reports whether site has confirmed two replicas, or every fragment of one stripe.
func (c *partConfirmation) isConfirmedIn(site cluster.Site) bool {
	return c.replicaCounts[site] >= cluster.ReplicasPerSite || slices.ContainsFunc(c.fragments[site], func(fragment stripeFragment) bool {
		for index := range fragment.width + cluster.ParityFragments {
			if !slices.Contains(c.fragments[site], stripeFragment{fragment.stripe, index, fragment.width}) {
				return false
			}
		}
		return true
	})
}

func (c partConfirmation) isIncomplete() bool {
	return !c.isConfirmedIn(cluster.SiteA) || !c.isConfirmedIn(cluster.SiteB)
}
