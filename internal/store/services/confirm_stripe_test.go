package services

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestEveryFragmentConfirmsOnlyLiveUnfencedParts(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(24, 10_000)
	holders := c.addStripe(siteA)
	deleted, fenced, live, absent := getKey(0), getKey(1), getKey(2), getKey(24)
	c.deleteNeedles(uint32(deleted.Sequence), uint32(fenced.WithFlag(cluster.UploadFence).Sequence))
	for _, holder := range holders {
		response, err := rpc.Call(t.Context(), c.gateway, holder.endpoint, protocol.ConfirmParts, protocol.PartList{Parts: []cluster.NeedleKey{deleted, fenced, live, absent}})
		require.NoError(t, err)
		info := holder.getShard().GetInfo()
		expected := []protocol.ConfirmingFragment{{PartIndex: 2, Stripe: info.Stripe.ID, Fragment: info.Fragment, Width: cluster.NarrowWidth}}
		if int(info.Fragment) != info.Stripe.FindFragment(absent.Sequence) {
			expected = append(expected, protocol.ConfirmingFragment{PartIndex: 3, Stripe: info.Stripe.ID, Fragment: info.Fragment, Width: cluster.NarrowWidth})
		}
		require.Equal(t, expected, response.Fragments)
		require.Equal(t, make([]cluster.ShardID, 4), response.Shards, "an earlier gateway would count a fragment as a replica")
	}
}
