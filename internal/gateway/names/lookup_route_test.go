package names_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestLookupsGoToTheLeaderWhileItAnswers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const leaderAddress, lookupCount, lookupInterval = "member3:1", 100, 10 * time.Millisecond
		network := rpctest.NewMemoryCluster(t)
		var addresses []string
		var leaderCallCount, stalledCallCount atomic.Int64
		for index := range 5 {
			address := fmt.Sprintf("member%d:1", index)
			addresses = append(addresses, address)
			network.ServeListener(network.Network.Listen(address), cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.ReadTable, func(ctx context.Context, _ protocol.TableRead) (protocol.TableReadResponse, error) {
					response := protocol.TableReadResponse{Rows: make([]protocol.TableRow, 1)}
					if address != leaderAddress {
						response.LeaderAddress = leaderAddress
					} else if leaderCallCount.Add(1); stalledCallCount.Add(-1) >= 0 {
						<-ctx.Done()
					}
					return response, ctx.Err()
				})
			})
		}
		caller := network.NewClient(cluster.SiteA, cluster.NodeRole)
		client := names.NewClient(names.Options{
			Directory: rpc.NewDirectoryClient(caller, cluster.SiteA, addresses), PeerDirectory: rpc.NewDirectoryClient(caller, cluster.SiteB, []string{"absent:1"}),
		})
		countLeaderCalls := func(stalledCount int64) int64 {
			leaderCallCount.Store(0)
			stalledCallCount.Store(stalledCount)
			for range lookupCount {
				_, err := client.GetBucket(t.Context(), "bucket")
				require.ErrorIs(t, err, names.ErrBucketNotFound)
				time.Sleep(lookupInterval)
			}
			return leaderCallCount.Load()
		}
		require.GreaterOrEqual(t, countLeaderCalls(0), int64(lookupCount-1))
		require.EqualValues(t, lookupCount, countLeaderCalls(2), "two slow answers move no lookup")
		require.Less(t, countLeaderCalls(lookupCount), int64(lookupCount/10), "a stalled leader gets only probes")
		require.GreaterOrEqual(t, countLeaderCalls(0), int64(lookupCount*3/4), "the lookups return within one probe interval")
	})
}
