package admin

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestStatusDistinguishesDeadNodesFromNodesCutFromTheirDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		runningCount int
		heartbeatAge time.Duration
		expected     []string
	}{
		"cut from the directory": {3, time.Minute, []string{"limited", "unknown"}},
		"one machine runs":       {1, time.Minute, []string{"refused", "unreadable"}},
		"down with heartbeats":   {3, 0, []string{"refused", "unreadable"}},
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				testCluster := rpctest.NewMemoryCluster(t)
				siteStatus := protocol.SiteStatus{
					Directory: protocol.MemberStatus{Imported: true}, UploadProblem: "no store responds", Volumes: protocol.VolumeCounts{Unsealed: 2, Unreadable: 2},
				}
				for index := range 3 {
					node := cluster.Node{Name: fmt.Sprint(index), Machine: fmt.Sprint(index), Endpoint: cluster.Endpoint{Site: cluster.SiteB, Address: "127.0.0.1:0"}}
					if index < test.runningCount {
						node.Endpoint, _ = testCluster.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
							rpc.Handle(server, protocol.Ping, func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil })
						})
					}
					siteStatus.Nodes = append(siteStatus.Nodes, protocol.NodeStatus{Node: node, HealthStatus: protocol.HealthStatus{Health: cluster.Down}, HeartbeatAge: test.heartbeatAge})
				}
				url := startNodeInCluster(t, testCluster, func(site cluster.Site, server *rpc.Server) {
					if site == cluster.SiteA {
						serveLargeSite(site, server)
						return
					}
					rpc.Handle(server, protocol.GetSiteStatus, func(context.Context, protocol.SiteStatusRequest) (protocol.SiteStatus, error) { return siteStatus, nil })
				})
				status, err := newTestClient(url).GetStatus(t.Context())
				require.NoError(t, err)
				require.Equal(t, test.expected, []string{status.Summary.Uploads.State, status.Summary.Data.State})
			})
		})
	}
}
