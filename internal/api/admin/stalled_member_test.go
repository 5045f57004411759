package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestStalledMemberDoesNotCountAsAnswering(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		servers := rpctest.NewMemoryCluster(t)
		var addresses []string
		for _, status := range []protocol.MemberStatus{{Name: "running"}, {Name: "stalled", IsStalled: true}} {
			endpoint, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.GetMemberStatus, func(context.Context, protocol.Empty) (protocol.MemberStatus, error) { return status, nil })
			})
			addresses = append(addresses, endpoint.Address)
		}
		states := map[string]MemberState{}
		for _, member := range pollMembers(t.Context(), rpc.NewDirectoryClient(servers.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, addresses)) {
			states[member.Name] = member.State
		}
		require.Equal(t, map[string]MemberState{"running": MemberFollower, "stalled": MemberUnreachable}, states)
	})
}
