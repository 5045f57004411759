package directory_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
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

func TestIntactNodesThatAreOverAMinuteLateKeepTheirRegisters(t *testing.T) {
	require.False(t, isSiteLossRecorded(t, 90*time.Second))
}

func TestIntactNodesThatFollowTwoEmptyOnesKeepTheirRegisters(t *testing.T) {
	hasSiteLoss := isSiteLossRecorded(t, 630*time.Second)
	knownbug.ExpectFailure(t, "rebuild-takes-new-node-for-lost-site", func(t require.TestingT) { require.False(t, hasSiteLoss) })
}

func TestRebuildBeforeTheFirstLayoutRecordsNoLoss(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		site.nodes[0].writeVolume()
		site.stopDirectory()
		site.bootstrapDirectory()
		var layout *metadata.RegisterLayout
		waittest.WaitUntil(t, "the directory has a layout", func() bool {
			for index := range site.nodes {
				node := site.nodes[index].newHeartbeat().Node
				report := protocol.RegisterReport{Node: node.Name, Process: node.Process, LogID: uint64(index + 1)}
				update, _ := callSite(site, protocol.SyncRegisterLayout, report) // fails until the node has registered
				layout = update.Layout
			}
			return layout != nil
		})
		knownbug.ExpectFailure(t, "rebuild-before-first-layout-refuses-keys", func(t require.TestingT) {
			require.False(t, slices.ContainsFunc(layout.Members, func(member metadata.RegisterMember) bool { return member.IsSiteLoss() }))
		})
	})
}

// isSiteLossRecorded rebuilds a directory, to which two empty nodes report for delay before three intact ones do.
func isSiteLossRecorded(t *testing.T, delay time.Duration) (hasSiteLoss bool) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 5)
		site.nodes[0].writeVolume()
		logIDs, layouts := []uint64{1, 2, 3, 4, 5}, make([]*metadata.RegisterLayout, len(site.nodes))
		sendReports := func(nodeCount int, duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
				for index, known := range layouts[:nodeCount] {
					node := site.nodes[index].newHeartbeat().Node
					report := protocol.RegisterReport{Node: node.Name, Process: node.Process, LogID: logIDs[index], Revision: known.GetRevision(), Layout: known}
					update, _ := callSite(site, protocol.SyncRegisterLayout, report) // fails until the node has registered
					layouts[index] = cmp.Or(update.Layout, known)
				}
			}
		}
		sendReports(len(layouts), 15*time.Second)
		require.NotNil(t, layouts[0])
		site.stopDirectory()
		site.bootstrapDirectory()
		logIDs[0], logIDs[1], layouts[0], layouts[1] = 6, 7, nil, nil
		sendReports(2, delay)
		sendReports(len(layouts), 15*time.Second)
		hasSiteLoss = slices.ContainsFunc(layouts[0].Members, func(member metadata.RegisterMember) bool { return member.IsSiteLoss() })
	})
	return hasSiteLoss
}
