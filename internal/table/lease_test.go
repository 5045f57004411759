package table_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// isolateLeader stops the followers of site a, and returns a lookup at its leader and the address that they have named.
func isolateLeader(t *testing.T, pair *tabletest.Pair) (lookupAtLeader func() error, namedAddress string) {
	time.Sleep(time.Second)
	client := pair.NewDirectoryClients(cluster.SiteA)[cluster.SiteA].Client
	lookup := func(member *tabletest.Member) (protocol.TableReadResponse, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		request := protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{[]byte("absent")}}
		return rpc.Call(ctx, client, cluster.Endpoint{Site: cluster.SiteA, Address: member.Address}, protocol.ReadTable, request)
	}
	for _, member := range pair.Members[cluster.SiteA] {
		response, err := lookup(member)
		require.NoError(t, err)
		if member.Table.GetStatus().Leader != member.Name {
			namedAddress = response.LeaderAddress
			defer member.Stop()
			continue
		}
		require.Empty(t, response.LeaderAddress)
		lookupAtLeader = func() error {
			_, err := lookup(member)
			return err
		}
	}
	return lookupAtLeader, namedAddress
}

// The leader's timers do not notice the suspension, so it still considers itself the leader.
func TestLeaderReadsAloneUntilItsLeaseEnds(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		lookupAtLeader, namedAddress := isolateLeader(t, f.Pair)
		require.NotEmpty(t, namedAddress)
		require.NoError(t, lookupAtLeader())
		f.SuspendedTime.Add(int64(750 * time.Millisecond))
		require.ErrorIs(t, lookupAtLeader(), context.DeadlineExceeded)
	})
}

func TestLeaderHasNoLeaseUnderClusterVersion5(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		lookupAtLeader, namedAddress := isolateLeader(t, tabletest.StartPairAtVersion(t, rpctest.NewMemoryCluster(t), 3, cluster.Version5))
		require.Empty(t, namedAddress)
		require.ErrorIs(t, lookupAtLeader(), context.DeadlineExceeded)
	})
}
