package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestDelayedDrainRequestIsRefusedAfterALaterOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		name := site.getStatus().Nodes[0].Node.Name
		delayed := protocol.DrainNodeRequest{Name: name}
		mustCall(site, protocol.DrainNode, protocol.DrainNodeRequest{Name: name, Draining: true, Force: true})
		require.True(t, site.getStatus().Nodes[0].Draining)
		_, _ = callSite(site, protocol.DrainNode, delayed) // a refusal is right
		isDraining := site.getStatus().Nodes[0].Draining
		knownbug.ExpectFailure(t, "late-drain-undoes-later-change", func(t require.TestingT) { require.True(t, isDraining) })
	})
}
