package directory_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestartIsRefusedUntilTheNodeHasRefilledARestartedOne(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 3)
		var reports [3]protocol.RegisterReport
		var layout *metadata.RegisterLayout
		transferringCount := len(reports)
		reportUntil := func(description string, isDone func() bool) {
			waittest.WaitUntil(t, description, func() bool {
				for index := range reports {
					node, report := site.nodes[index].newHeartbeat().Node, &reports[index]
					report.Node, report.Process, report.LogID = node.Name, node.Process, uint64(index+1)
					if update, _ := callSite(site, protocol.SyncRegisterLayout, *report); update.Layout != nil { // fails until the node has registered
						if layout = update.Layout; index < transferringCount {
							report.TransferredEpoch = layout.GetEpoch()
						}
					}
				}
				return layout != nil && isDone()
			})
		}
		checkLastNode := func() protocol.CheckRestartResponse {
			responses := make(chan protocol.CheckRestartResponse, 1)
			go func() {
				response, _ := callSite(site, protocol.CheckRestart, protocol.CheckRestartRequest{Name: site.nodes[2].node.Name})
				responses <- response
			}()
			reportUntil("the directory has answered", func() bool { return len(responses) > 0 })
			return <-responses
		}
		reportUntil("all nodes are members", func() bool { return len(layout.Epochs) == 1 && len(layout.Members) == len(reports) })
		reports[0].StartRevision, transferringCount = layout.Revision, 2
		reportUntil("the first node has rejoined", func() bool { return layout.GetEpoch() > reports[0].StartRevision })
		require.Contains(t, strings.Join(checkLastNode().Reasons, "\n"), "has not yet transferred")
		transferringCount = len(reports)
		require.True(t, checkLastNode().Safe)
	})
}

// The revision of the first reply decides whether a restarted node is refilled.
func TestLeaderWithoutALoadedLayoutRepliesWithNoRevision(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		site.isCut.Store(true) // the layout is loaded once the history is verified
		site.stopDirectory()
		site.startMembers(site.members)
		node := site.nodes[0].newHeartbeat().Node
		_, err := callSite(site, protocol.SyncRegisterLayout, protocol.RegisterReport{Node: node.Name, Process: node.Process, LogID: 1, Revision: 1})
		require.ErrorContains(t, err, "has not loaded")
	})
}
