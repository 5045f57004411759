package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestClientPrefersANodeThatReachesItsDirectory(t *testing.T) {
	for name, getMemberStatus := range map[string]func(context.Context, protocol.Empty) (protocol.MemberStatus, error){
		"no member answers": func(ctx context.Context, _ protocol.Empty) (protocol.MemberStatus, error) {
			<-ctx.Done()
			return protocol.MemberStatus{}, ctx.Err()
		},
		"the member has no leader": func(context.Context, protocol.Empty) (protocol.MemberStatus, error) {
			return protocol.MemberStatus{}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				isolatedURL := startNode(t, func(_ cluster.Site, server *rpc.Server) {
					rpc.Handle(server, protocol.GetMemberStatus, getMemberStatus)
					rpc.Handle(server, protocol.GetSiteStatus, func(context.Context, protocol.SiteStatusRequest) (protocol.SiteStatus, error) {
						return protocol.SiteStatus{}, errcode.Errorf(errcode.Unavailable, "injected failure")
					})
				})
				connectedURL := startNode(t, func(site cluster.Site, server *rpc.Server) {
					serveLargeSite(site, server)
					rpc.Handle(server, protocol.GetMemberStatus, func(context.Context, protocol.Empty) (protocol.MemberStatus, error) {
						return protocol.MemberStatus{Leader: "member-0"}, nil
					})
				})
				status, err := newTestClient(isolatedURL, connectedURL).GetStatus(t.Context())
				require.NoError(t, err)
				require.Equal(t, "up", status.Summary.Link.State)
				_, err = newTestClient(isolatedURL, connectedURL).GetNode(t.Context(), cluster.SiteA, "a-node-0")
				require.NoError(t, err)

				status, err = newTestClient("http://127.0.0.1:0", isolatedURL).GetStatus(t.Context())
				require.NoError(t, err, "the isolated node is the fallback")
				require.NotEmpty(t, status.Sites[cluster.SiteA].Error)
			})
		})
	}
}
