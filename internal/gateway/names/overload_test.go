package names_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestLookupsOfAnOverloadedGroupAreRepeatedOnlyWithinTheBudget(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const lookupCount = 200
		network := rpctest.NewMemoryCluster(t)
		var addresses []string
		var callCount atomic.Int64
		for index := range 5 {
			addresses = append(addresses, fmt.Sprintf("member%d:1", index))
			network.ServeListener(network.Network.Listen(addresses[index]), cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.ReadTable, func(context.Context, protocol.TableRead) (none protocol.TableReadResponse, _ error) {
					callCount.Add(1)
					return none, errcode.Errorf(errcode.Overloaded, "injected overload")
				})
			})
		}
		caller := network.NewClient(cluster.SiteA, cluster.NodeRole)
		client := names.NewClient(names.Options{
			Directory: rpc.NewDirectoryClient(caller, cluster.SiteA, addresses), PeerDirectory: rpc.NewDirectoryClient(caller, cluster.SiteB, []string{"absent:1"}),
		})
		for range lookupCount {
			_, err := client.GetBucket(t.Context(), "bucket")
			require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
		}
		require.Greater(t, callCount.Load(), int64(lookupCount))
		require.Less(t, callCount.Load(), int64(lookupCount*5/4))
	})
}
