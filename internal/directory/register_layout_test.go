package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRebuiltDirectoryAdoptsTheNodesRegisterLayout(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		// sendReport returns the directory's layout if it is newer than known.
		sendReport := func(index int, known *metadata.RegisterLayout) *metadata.RegisterLayout {
			node := site.nodes[index].newHeartbeat().Node
			report := protocol.RegisterReport{Node: node.Name, Process: node.Process, LogID: uint64(index + 1), Revision: known.GetRevision(), Layout: known}
			update, _ := callSite(site, protocol.SyncRegisterLayout, report) // fails until the node has registered
			return update.Layout
		}
		awaitLayout := func(known *metadata.RegisterLayout) (layout *metadata.RegisterLayout) {
			waittest.WaitUntil(t, "the directory has a layout", func() bool {
				sendReport(1, known)
				sendReport(2, known)
				layout = sendReport(0, nil)
				return layout != nil
			})
			return layout
		}
		first := awaitLayout(nil)
		site.stopDirectory()
		site.bootstrapDirectory()
		site.awaitStatus("every node has registered", func(status protocol.SiteStatus) bool { return len(status.Nodes) == len(site.nodes) })
		require.Contains(t, awaitLayout(first).Epochs, first.GetEpoch())
	})
}
