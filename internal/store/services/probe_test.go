package services

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestProbeFailsForANeedleThatNoIndexHas(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(20, 5000)
	parity, replica := c.addStripe(siteA)[cluster.NarrowWidth], c.addReplica(siteA)
	for sequence, expected := range map[int]errcode.Code{19: errcode.OK, 20: errcode.NotHeld} {
		probe := protocol.ReadRequest{Needle: getKey(sequence)}
		_, _, err := rpc.CallRead(t.Context(), c.gateway, replica.endpoint, protocol.ReadNeedle, probe)
		require.Equal(t, expected, errcode.GetCode(err))
		_, _, err = rpc.CallRead(t.Context(), c.gateway, parity.endpoint, protocol.DecodeNeedle, protocol.DecodeRequest{Read: probe})
		require.Equal(t, expected, errcode.GetCode(err))
	}
}
