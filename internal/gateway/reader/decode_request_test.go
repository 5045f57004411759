package reader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

func TestDecodeRequestHasADownHolderAsImpaired(t *testing.T) {
	runOnSite(t, true, func(t *testing.T, site *fakeSite) {
		site.first.record.Health = cluster.Down
		request := site.newDecodeRequest(protocol.ReadRequest{}, needle.Layout{}, site.LocateNeedle(cluster.NeedleKey{}))
		require.Equal(t, site.first.record.Node.Endpoint, request.Holders[0])
		require.True(t, request.IsImpaired[0])
		require.False(t, request.IsImpaired[4])
	})
}
