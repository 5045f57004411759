package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestGatewayOfTheOtherSiteSavesANewTenant(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		for _, gateway := range []*fakeNode{siteA.nodes[0], siteB.nodes[0]} {
			gateway.stop()
			gateway.editLocked(func() { gateway.node.URL = "http://" + gateway.node.Name })
			gateway.startProcess()
		}
		time.Sleep(settlingTime)
		request := protocol.TenantRequest{Name: "chat"}
		request.Settings.URLSecret = "0123456789abcdef"

		siteA.nodes[0].stop()
		mustCall(siteA, protocol.CreateTenant, request)

		siteB.nodes[0].stop()
		request.Name = "mail"
		_, err := callSite(siteA, protocol.CreateTenant, request)
		require.ErrorContains(t, err, "--rotate-url-secret", "a node without a gateway saves nothing")
	})
}
