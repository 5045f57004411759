package rpc_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestOnlyBudgetedCallsAcrossTheLinkGetTheirOwnConnections(t *testing.T) {
	const callCount = 50
	method := sleepInStore
	method.Flags |= protocol.Budgeted
	for site, expectedDialCount := range map[cluster.Site]int32{cluster.SiteA: 0, cluster.SiteB: callCount} {
		synctest.Test(t, func(t *testing.T) {
			testCluster := rpctest.NewMemoryCluster(t)
			endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, registerSleep)
			var budgetedDialCount atomic.Int32
			options := testCluster.NewOptions(site, cluster.NodeRole)
			options.Dial = func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
				if target.IsBudgeted {
					budgetedDialCount.Add(1)
				}
				return testCluster.Network.Dial(ctx, target)
			}
			client := rpc.NewClient(options)
			defer client.Close()
			for range 2 {
				var calls sync.WaitGroup
				for range callCount {
					calls.Go(func() {
						_, err := rpc.Call(t.Context(), client, endpoint, method, time.Second)
						assert.NoError(t, err)
					})
				}
				calls.Wait()
			}
			require.Equal(t, expectedDialCount, budgetedDialCount.Load())
		})
	}
}

func TestWindowOfABudgetedConnectionDoesNotGrow(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receiver, err := rpc.DialTCP(t.Context(), rpc.DialTarget{Address: listener.Addr().String(), IsBudgeted: true})
	require.NoError(t, err)
	defer receiver.Close()
	sender, err := listener.Accept()
	require.NoError(t, err)
	defer sender.Close()
	go func() {
		for destination := make([]byte, 1<<20); ; {
			if _, err := receiver.Read(destination); err != nil {
				return
			}
		}
	}()
	for range 200 {
		_, err := sender.Write(make([]byte, 256<<10))
		require.NoError(t, err)
		require.LessOrEqual(t, socket.Wrap(sender).GetSendState().ReceiveWindowBytes, 128<<10)
	}
}
