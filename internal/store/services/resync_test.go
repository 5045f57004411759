package services

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const linkGrantBytes = 100_000

func (c *testCluster) grantLinkBytes(context.Context, protocol.Empty) (protocol.LinkGrant, error) {
	c.grantedLinkBytes.Add(linkGrantBytes)
	return protocol.LinkGrant{ByteCount: linkGrantBytes}, nil
}

// requireResync builds a stripe in site a, and checks that exactly the live records have crossed the link, within grants.
func (c *testCluster) requireResync(deleted ...int) {
	targets := c.addNodes(siteA, cluster.NarrowFragments)
	_, err := rpc.Call(c.t.Context(), c.caller, targets[0].endpoint, protocol.RunResyncJob, c.newJob(metadata.BuildStripe, targets...))
	require.NoError(c.t, err)
	for _, target := range targets {
		c.requireNeedles(target.getShard(), deleted...)
	}
	require.Equal(c.t, c.sumRecordBytes(deleted...), targets[0].countSourceBytes(source.OtherSite))
	require.GreaterOrEqual(c.t, int(c.grantedLinkBytes.Load()), c.sumRecordBytes(deleted...))
}

func TestResyncReadsEachLiveByteOnce(t *testing.T) {
	for name, lostFragments := range map[string][]int{"intact stripe": nil, "two lost data fragments": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			for _, length := range slices.Repeat([]int{5000, 600_000, 20_000}, 8) {
				c.addRecord(length)
			}
			holders := c.addStripe(siteB)
			c.deleteNeedles(1, 3, 8, 14, 20)
			for _, fragment := range lostFragments {
				c.destroyNode(holders[fragment])
			}
			c.requireResync(1, 3, 8, 14, 20)
		})
	}
}

func TestResyncDecodesAStripeWhosePurgeIsUnfinished(t *testing.T) {
	c := newTestCluster(t)
	for range 24 {
		c.addRecord(20_000)
	}
	holders := c.addStripe(siteB)
	c.deleteNeedles(8)
	for _, parity := range holders[cluster.NarrowWidth:] {
		require.NoError(t, parity.purgeShard(holders, 8))
	}
	c.destroyNode(holders[0])
	c.requireResync(8)
}
