package directory_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestBackupOnAMemberThatMissedTheSubstitutionListsTheSubstitute(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		a, replaced := startCluster(t, newTestConfig(), 3, 2)
		// The clients are those of node.CallAsDirectory with a members file that precedes the substitution.
		saveHeader := func() backup.Header {
			options := a.network.SelectGeneration(0).NewOptions(cluster.SiteA, cluster.DirectoryRole)
			options.AcceptsAnyGeneration = true
			client := rpc.NewClient(options)
			defer client.Close()
			var file bytes.Buffer
			_, err := backup.Save(t.Context(), rpc.NewDirectoryClient(client, cluster.SiteA, a.addresses), rpc.NewDirectoryClient(client, cluster.SiteB, replaced.addresses), &file)
			require.NoError(t, err)
			require.NoError(t, backup.AppendEnd(&file, nil))
			header, _, err := backup.Describe(&file)
			require.NoError(t, err)
			return header
		}
		requireListedSite := func(expected *testSite) {
			var expectedEndpoints, endpoints []cluster.Endpoint
			for _, node := range mustCall(expected, protocol.GetSiteStatus, protocol.SiteStatusRequest{}).Nodes {
				expectedEndpoints = append(expectedEndpoints, node.Node.Endpoint)
			}
			for _, store := range saveHeader().Stores {
				if store.Endpoint.Site == cluster.SiteB {
					endpoints = append(endpoints, store.Endpoint)
				}
			}
			require.Len(t, endpoints, 2)
			require.ElementsMatch(t, expectedEndpoints, endpoints)
		}
		requireListedSite(replaced)

		substitute := a.startStandby(cluster.SiteB)
		a.substitutePeer(substitute)
		substitute.awaitStatus("the nodes have registered", func(status protocol.SiteStatus) bool { return len(status.Nodes) == 2 })
		requireListedSite(substitute)

		substitute.stopDirectory()
		require.Equal(t, new(cluster.SiteB), saveHeader().UnlistedSite, "the replaced site does not answer for its substitute")
	})
}
