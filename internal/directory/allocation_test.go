package directory_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestBurstOfAllocationsOpensFewConnectionsAcrossTheLink(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const gatewayCount = 400
		siteA, _ := startCluster(t, newTestConfig(), 1, 2)
		gateways := make([]*rpc.DirectoryClient, gatewayCount)
		for index := range gateways {
			gateways[index] = rpc.NewDirectoryClient(siteA.network.NewClient(siteA.site, cluster.NodeRole), siteA.site, siteA.addresses)
			_, err := rpc.CallDirectory(t.Context(), gateways[index], protocol.GetKeys, protocol.Empty{}) // dials before the burst
			require.NoError(t, err)
		}
		siteA.linkDelay.Store(int64(20 * time.Millisecond))
		siteA.relayedCount.Store(0)

		var calls sync.WaitGroup
		for _, gateway := range gateways {
			calls.Go(func() {
				assert.Eventually(t, func() bool {
					_, err := rpc.CallDirectory(t.Context(), gateway, protocol.AllocateVolume, protocol.AllocateVolumeRequest{WriterNode: "gateway", WriterProcess: 1})
					return err == nil
				}, waitTimeout, 50*time.Millisecond)
			})
		}
		calls.Wait()
		require.Less(t, siteA.relayedCount.Load(), int64(gatewayCount/2))
	})
}

func TestFollowersAtEveryCursorGetEachLaterRoute(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const volumeCount = 20 // more cursors than a batch shares pages for
		siteA, _ := startCluster(t, newTestConfig(), 1, 2)
		var cursors []metadata.Cursor
		var volumes []cluster.VolumeID
		for range volumeCount {
			cursors = append(cursors, mustCall(siteA, protocol.FollowRoutes, protocol.FollowRoutesRequest{}).Cursor)
			volumes = append(volumes, siteA.nodes[0].openVolume().ID)
		}
		for range 2 { // the second pass gets the shared pages
			for index, cursor := range cursors {
				missing := slices.Clone(volumes[index:])
				waittest.WaitUntil(t, "the follower has every later route", func() bool {
					page := mustCall(siteA, protocol.FollowRoutes, protocol.FollowRoutesRequest{Cursor: cursor, Wait: time.Second})
					for _, route := range page.Routes {
						missing = slices.DeleteFunc(missing, func(id cluster.VolumeID) bool { return id == route.Volume })
					}
					cursor = page.Cursor
					return len(missing) == 0
				})
			}
		}
	})
}
