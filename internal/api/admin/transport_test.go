package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
)

func TestRequestWithAnEndedContextReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	client := NewClient(&clusterfile.Cluster{Sites: []clusterfile.Site{{Nodes: []clusterfile.Process{{URL: "http://127.0.0.1:0"}}}}})
	_, err := client.GetNode(ctx, cluster.SiteA, "node")
	require.ErrorIs(t, err, context.Canceled)
}
