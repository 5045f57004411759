package directory_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A restored directory has no deployment records, and learns only the current generation from its nodes.
func TestRestoredDirectoryAwaitsTheFenceOfEveryEarlierGeneration(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		heartbeat := site.nodes[0].newHeartbeat()
		heartbeat.PeerGeneration = new(cluster.SiteGeneration(2))
		mustCall(site, protocol.Heartbeat, heartbeat)
		site.awaitStatus("the generations are recorded", func(status protocol.SiteStatus) bool {
			return strings.Contains(fmt.Sprint(status.Warnings), "generation 0")
		})
		client := rpc.NewDirectoryClient(site.network.NewClient(cluster.SiteB, cluster.DirectoryRole), site.site, site.addresses)
		report := protocol.DeploymentReport{Deployments: metadata.Deployments{{Site: cluster.SiteB, IsFenced: true}}}
		_, err := rpc.CallDirectory(t.Context(), client, protocol.ExchangeDeployments, report)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(site.getStatus().Warnings), "generation 1")
	})
}

func TestFencedGenerationHidesNoUnfencedOneFromARestoredDirectory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		client := rpc.NewDirectoryClient(site.network.NewClient(cluster.SiteB, cluster.DirectoryRole), site.site, site.addresses)
		records := metadata.Deployments{{Site: cluster.SiteB, IsFenced: true}, {Site: cluster.SiteB, Generation: 1}, {Site: cluster.SiteB, Generation: 2, IsActive: true}}
		report := protocol.DeploymentReport{Deployments: records.MergeRecords(metadata.Deployment{Site: cluster.SiteA})}
		response, err := rpc.CallDirectory(t.Context(), client, protocol.ExchangeDeployments, report)
		require.NoError(t, err)
		require.Equal(t, records, response.Deployments)
	})
}
