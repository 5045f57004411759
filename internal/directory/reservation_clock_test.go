package directory_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestReservationOutlastsAStepOfTheLeadersClock(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		var offset atomic.Int64
		offset.Store(int64(-2 * time.Hour))
		site.stopDirectory()
		site.members[0].options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		site.startMembers(site.members)
		waittest.WaitUntil(t, "the site has a time", func() bool {
			for _, node := range site.nodes {
				heartbeat := node.newHeartbeat()
				heartbeat.UnixMilli = time.Now().UnixMilli()
				mustCall(site, protocol.Heartbeat, heartbeat)
			}
			unixMilli, _ := callSite(site, protocol.GetSiteTime, protocol.Empty{})
			return unixMilli != 0
		})
		request := protocol.CheckRestartRequest{Name: site.nodes[0].node.Name, Reservation: time.Hour}
		waittest.WaitUntil(t, "the node is reserved", func() bool { return mustCall(site, protocol.CheckRestart, request).Safe })
		offset.Store(int64(2 * time.Hour))
		require.True(t, mustCall(site, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: request.Name}).Nodes[0].Reserved)
	})
}
