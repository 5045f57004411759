package rpc_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

type generationNode struct {
	client   *rpc.Client
	endpoint cluster.Endpoint
}

func startGenerationNode(t *testing.T, authority *identity.Authority, site cluster.Site, generation cluster.SiteGeneration) generationNode {
	pair, err := authority.IssueForGeneration(site, generation, cluster.NodeRole)
	require.NoError(t, err)
	credentials, err := identity.NewCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options := rpc.Options{Credentials: credentials}
	client, server := rpc.NewClient(options), rpc.NewServer(options, slog.New(slog.DiscardHandler))
	rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(func() { client.Close(); serving.Wait() })
	return generationNode{client, cluster.Endpoint{Site: site, Address: listener.Addr().String()}}
}

func TestOnlyCurrentGenerationsReachEachOther(t *testing.T) {
	authority, err := identity.NewAuthority(identity.NewClusterID())
	require.NoError(t, err)
	survivor := startGenerationNode(t, authority, cluster.SiteA, 0)
	replaced, standby := startGenerationNode(t, authority, cluster.SiteB, 0), startGenerationNode(t, authority, cluster.SiteB, 1)
	countDirections := func(first, second generationNode) (count int) {
		for _, pair := range [][2]generationNode{{first, second}, {second, first}} {
			if _, err := rpc.Call(t.Context(), pair[0].client, pair[1].endpoint, protocol.Ping, protocol.Empty{}); err == nil {
				count++
			}
		}
		return count
	}
	waittest.WaitUntil(t, "the first generations reach each other", func() bool { return countDirections(survivor, replaced) == 2 })
	require.Zero(t, countDirections(survivor, standby))

	survivor.client.GetCredentials().RaisePeerGeneration(new(cluster.SiteGeneration(1)))
	require.Zero(t, countDirections(survivor, standby), "the standby has accepted no generation")
	standby.client.GetCredentials().RaisePeerGeneration(new(cluster.SiteGeneration(0)))
	require.False(t, survivor.client.GetCredentials().RaisePeerGeneration(new(cluster.SiteGeneration(0))))
	waittest.WaitUntil(t, "the substitute is reachable", func() bool { return countDirections(survivor, standby) == 2 })
	waittest.WaitUntil(t, "the connections of the replaced site are closed", func() bool { return countDirections(survivor, replaced) == 0 })
	require.Zero(t, countDirections(replaced, standby))
}

func TestServerRefusesCallsOnOpenConnections(t *testing.T) {
	testCluster := rpctest.NewCluster(t)
	var running *rpc.Server
	endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		running = server
		rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
	})
	client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
	_, err := rpc.Call(t.Context(), client, endpoint, protocol.Ping, protocol.Empty{})
	require.NoError(t, err)
	running.RefuseCalls(errors.New("the site is replaced"))
	_, err = rpc.Call(t.Context(), client, endpoint, protocol.Ping, protocol.Empty{})
	require.ErrorContains(t, err, "the site is replaced")
}
