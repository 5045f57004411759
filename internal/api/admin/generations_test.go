package admin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestClientSendsNoRequestToAReplacedSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		testCluster, served := rpctest.NewMemoryCluster(t), make(chan cluster.SiteGeneration, 16)
		startGeneration := func(generation cluster.SiteGeneration) string {
			return startNodeInCluster(t, testCluster.SelectGeneration(generation), func(_ cluster.Site, server *rpc.Server) {
				rpc.Handle(server, protocol.GetMembers, func(context.Context, protocol.Empty) (members protocol.MemberAddresses, _ error) {
					if generation == 1 { // generation 2 is a standby
						members.PeerGeneration = new(cluster.SiteGeneration(0))
					}
					return members, nil
				})
				rpc.Handle(server, protocol.GetMemberStatus, func(context.Context, protocol.Empty) (protocol.MemberStatus, error) {
					return protocol.MemberStatus{Leader: "member"}, nil
				})
				rpc.Handle(server, protocol.ConfirmUnreachable, func(context.Context, cluster.Site) (protocol.Empty, error) {
					served <- generation
					return protocol.Empty{}, nil
				})
			})
		}
		replaced, substitute, standby := startGeneration(0), startGeneration(1), startGeneration(2)
		twoGroups := newClientWithTestTransport(&clusterfile.Cluster{AdminToken: adminToken, Sites: []clusterfile.Site{
			{Name: "a", Nodes: []clusterfile.Process{{URL: replaced}}}, {Name: "b", Nodes: []clusterfile.Process{{URL: substitute}, {URL: standby}}},
		}})
		for _, client := range []*Client{newTestClient(replaced, substitute), twoGroups} {
			require.NoError(t, client.ConfirmUnreachable(t.Context(), cluster.SiteB))
			require.EqualValues(t, 1, <-served)
		}

		require.NoError(t, newTestClient(standby, replaced).ConfirmUnreachable(t.Context(), cluster.SiteB))
		require.EqualValues(t, 0, <-served, "a standby's node takes no request while another answers")

		ctx := context.WithValue(t.Context(), generationsKey{}, siteGenerations{0, 1})
		sendRequest := func(site string) error {
			return twoGroups.sendToNode(ctx, replaced, request{method: http.MethodPut, path: "/sites/" + site + unreachablePeerPath, timeout: callTimeout}, new(protocol.Empty))
		}
		require.NoError(t, sendRequest("a"), "a survivor's node that has missed the switch serves its own site")
		require.ErrorContains(t, sendRequest("b"), "uses generation 0 of site b, which generation 1 has replaced")
	})
}
