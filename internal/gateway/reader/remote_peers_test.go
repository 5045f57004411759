package reader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/routes"
)

func TestRemoteReadSkipsPeersWithoutAGateway(t *testing.T) {
	runOnSite(t, false, func(t *testing.T, site *fakeSite) {
		site.peers = []cluster.Node{{Name: "store-0"}, {Name: "store-1"}, {Name: "gateway", URL: "http://gateway"}}
		var names []string
		for _, planned := range site.planSources(routes.Location{}, scope{withRemote: true}) {
			if planned.kind == kindRemote {
				names = append(names, planned.node.Name)
			}
		}
		require.Equal(t, []string{"gateway"}, names)
	})
}
