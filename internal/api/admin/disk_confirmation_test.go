package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestDiskConfirmationReachesEachMemberOfAStuckMajority(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		servers := rpctest.NewMemoryCluster(t)
		var addresses []string
		var isConfirmed [3]atomic.Bool
		for index := range isConfirmed {
			endpoint, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.GetMemberStatus, func(context.Context, protocol.Empty) (protocol.MemberStatus, error) {
					voter := protocol.DirectoryMember{Voter: true}
					return protocol.MemberStatus{Name: fmt.Sprint(index), StuckIndex: uint64(index), Members: []protocol.DirectoryMember{voter, voter, voter}}, nil
				})
				rpc.Handle(server, protocol.ConfirmDisks, func(context.Context, protocol.Empty) (protocol.Empty, error) {
					isConfirmed[index].Store(true)
					return protocol.Empty{}, nil
				})
			})
			addresses = append(addresses, endpoint.Address)
		}
		directory := rpc.NewDirectoryClient(servers.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, addresses)
		_, err := confirmDisks(httptest.NewRequestWithContext(t.Context(), http.MethodPut, diskConfirmationPath, nil), directory)
		require.NoError(t, err)
		require.Equal(t, []bool{false, true, true}, []bool{isConfirmed[0].Load(), isConfirmed[1].Load(), isConfirmed[2].Load()})
	})
}
