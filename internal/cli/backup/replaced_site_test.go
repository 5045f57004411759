package backup

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestBackupDoesNotListTheNodesOfAReplacedSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, _, _ := startLoggingPair(t)
		const substituteAddress = "substitute:1"
		serverOptions := p.network.SelectGeneration(1).NewOptions(cluster.SiteB, cluster.DirectoryRole)
		serverOptions.Credentials.RaisePeerGeneration(new(cluster.SiteGeneration(0)))
		server, listener := rpc.NewServer(serverOptions, slog.New(slog.DiscardHandler)), p.network.Network.Listen(substituteAddress)
		rpc.Handle(server, protocol.GetSiteStatus, func(context.Context, protocol.SiteStatusRequest) (protocol.SiteStatus, error) {
			return protocol.SiteStatus{Nodes: []protocol.NodeStatus{{Node: cluster.Node{Name: "substitute", URL: "http://gateway"}}}}, nil
		})
		go server.Serve(t.Context(), listener)

		options := p.network.NewOptions(cluster.SiteA, cluster.DirectoryRole)
		options.AcceptsAnyGeneration = true
		client := rpc.NewClient(options)
		defer client.Close()
		listGatewayNames := func(peerAddresses ...string) (gatewayNames []string) {
			var file bytes.Buffer
			_, err := Save(t.Context(), p.newClient(cluster.SiteA, cluster.SiteA), rpc.NewDirectoryClient(client, cluster.SiteB, peerAddresses), &file)
			require.NoError(t, err)
			require.NoError(t, AppendEnd(&file, nil))
			header, _, err := Describe(&file)
			require.NoError(t, err)
			for _, gateway := range header.Gateways {
				gatewayNames = append(gatewayNames, gateway.Name)
			}
			return gatewayNames
		}
		require.Equal(t, []string{"gateway-a", "substitute"}, listGatewayNames(substituteAddress), "without a saved generation")

		options.Credentials.RaisePeerGeneration(new(cluster.SiteGeneration(1))) // as discovery.Open does
		replacedAddress := p.Members[cluster.SiteB][0].Address
		require.Equal(t, []string{"gateway-a"}, listGatewayNames(replacedAddress))
		require.Equal(t, []string{"gateway-a", "substitute"}, listGatewayNames(replacedAddress, substituteAddress))
	})
}
