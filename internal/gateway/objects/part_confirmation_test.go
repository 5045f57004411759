package objects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

func TestPartInAStripeIsConfirmedByItsLastFragment(t *testing.T) {
	for width, fragmentCount := range map[int]int{0: cluster.NarrowFragments, cluster.WideWidth: cluster.WideFragments} {
		var confirmation partConfirmation
		for fragment := range uint8(fragmentCount) {
			require.False(t, confirmation.isConfirmedIn(cluster.SiteA), "%d fragments of width %d", fragment, width)
			fragments := []protocol.ConfirmingFragment{{Stripe: 1, Fragment: fragment, Width: width}}
			confirmation.addResponse(cluster.SiteA, protocol.ConfirmPartsResponse{Shards: []cluster.ShardID{0}, Fragments: fragments}, 0)
		}
		require.True(t, confirmation.isConfirmedIn(cluster.SiteA))
	}
}
