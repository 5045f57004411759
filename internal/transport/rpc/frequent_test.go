package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestFrequentCallsGainOneConnectionOnlyFromAPeerThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, method := rpctest.NewMemoryCluster(t), sleepInDirectory
		method.Flags |= protocol.Frequent
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.DirectoryRole, registerSleep)
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		for _, phase := range []struct {
			latency           time.Duration
			expectedDialCount int64
		}{{15 * time.Second, 1}, {time.Second, 2}, {15 * time.Second, 2}, {time.Second, 2}} {
			for range 20 {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				reply, err := rpc.Call(ctx, client, endpoint, method, phase.latency)
				cancel()
				require.Equal(t, phase.latency == time.Second, reply == phase.latency, "%v", err)
			}
			require.Equal(t, phase.expectedDialCount, testCluster.Network.DialCount.Load())
		}
	})
}
