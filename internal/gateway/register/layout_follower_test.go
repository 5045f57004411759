package register

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestFollowerFetchesTheWholeLayoutOnlyWithoutAChangeThatApplies(t *testing.T) {
	newLayout := func(revision uint64, memberName string) *metadata.RegisterLayout {
		return &metadata.RegisterLayout{Revision: revision, Epochs: []uint64{1}, Members: []metadata.RegisterMember{{Name: memberName}}}
	}
	for name, test := range map[string]struct {
		version            cluster.Version
		initial            *metadata.RegisterLayout
		expectedWholeCount int64
	}{
		"same base":                   {cluster.Version6, newLayout(1, "current"), 0},
		"base from before a rollback": {cluster.Version6, newLayout(1, "abandoned"), 1},
		"cluster version 5":           {cluster.Version5, newLayout(1, "current"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var committed atomic.Pointer[metadata.RegisterLayout]
				var wholeCount atomic.Int64
				committed.Store(newLayout(1, "current"))
				network := rpctest.NewMemoryCluster(t)
				member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
					rpc.Handle(server, protocol.SyncRegisterLayout, func(_ context.Context, report protocol.RegisterReport) (protocol.RegisterLayoutUpdate, error) {
						layout := committed.Load()
						update := protocol.RegisterLayoutUpdate{Revision: layout.Revision}
						if report.Revision < layout.Revision && report.AcceptsChange {
							update.Change = layout.ComputeChange(newLayout(report.Revision, "current"))
						} else if report.Revision < layout.Revision {
							update.Layout = layout
							wholeCount.Add(1)
						}
						return update, nil
					})
				})
				follower := &LayoutFollower{
					Table: newTestTable(), Logger: slog.New(slog.DiscardHandler),
					Directory: rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address}),
				}
				follower.Table.SetLayout(test.initial)
				follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: test.version})
				ctx, cancel := context.WithCancel(t.Context())
				var running sync.WaitGroup
				defer running.Wait()
				defer cancel()
				running.Go(func() { follower.Run(ctx) })

				for revision := uint64(2); revision <= 3; revision++ {
					committed.Store(newLayout(revision, "current"))
					time.Sleep(5 * protocol.HeartbeatInterval)
					require.Equal(t, committed.Load(), follower.Table.GetLayout())
				}
				require.Equal(t, test.expectedWholeCount, wholeCount.Load())
			})
		})
	}
}
