package directory_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestBothSitesReportThatAllStoresOfOneAreIsolated(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 3)
		getProblem := func() string {
			return mustCall(siteA, protocol.Heartbeat, siteA.nodes[0].newHeartbeat()).Site.UploadProblem
		}
		for _, node := range siteB.nodes {
			node.editLocked(func() { node.isIsolated = true })
		}
		waittest.WaitUntil(t, "site a reports the isolation", func() bool { return getProblem() == "site b "+protocol.IsolatedStoresProblem })
		siteB.awaitStatus("site b reports the isolation", func(status protocol.SiteStatus) bool {
			return strings.HasSuffix(status.UploadProblem, protocol.IsolatedStoresProblem)
		})
		require.NotContains(t, siteA.getStatus().UploadProblem, protocol.IsolatedStoresProblem)
		for _, node := range siteB.nodes[1:] {
			node.editLocked(func() { node.isIsolated = false })
		}
		waittest.WaitUntil(t, "one isolated store is no problem", func() bool { return getProblem() == "" })
	})
}
