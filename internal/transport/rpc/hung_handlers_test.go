package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestHungHandlersAreBoundedOverAllConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster := rpctest.NewMemoryCluster(t)
		hang, resume := context.WithCancel(t.Context())
		defer resume()
		var handlerCount atomic.Int64
		waitForDisk := protocol.NewNodeMethod[protocol.Empty, protocol.Empty]("WaitForDisk", protocol.AllowLocalNode)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			registerEcho(server)
			rpc.Handle(server, waitForDisk, func(context.Context, protocol.Empty) (protocol.Empty, error) {
				handlerCount.Add(1)
				<-hang.Done()
				return protocol.Empty{}, nil
			})
		})
		var client *rpc.Client
		for range 4 {
			client = testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
			for range 500 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, err := rpc.Call(ctx, client, endpoint, waitForDisk, protocol.Empty{})
				cancel()
				require.Error(t, err)
			}
		}
		require.InDelta(t, 1024, handlerCount.Load(), 5)
		_, err := rpc.Call(t.Context(), client, endpoint, echoControl, "text")
		require.NoError(t, err)
		resume()
		synctest.Wait()
		_, err = rpc.Call(t.Context(), client, endpoint, waitForDisk, protocol.Empty{})
		require.NoError(t, err)
	})
}
