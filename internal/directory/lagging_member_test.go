package directory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestLossIsNotAcceptedOnTheAnswerOfALaggingMember(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 3)
		lagging := siteB.members[(slices.Index(siteB.members, siteB.findLeader())+1)%len(siteB.members)]
		lagging.stop()
		volume := siteA.nodes[0].writeVolume().ID
		siteB.awaitVolume(volume, "replicated")
		// At its new address the member gets no Raft message, but nearly each first call of site a.
		lagging.listener = siteB.openListener("127.0.0.1:0")
		siteB.relayAddresses = append(slices.Repeat([]string{lagging.listener.Addr().String()}, 20), siteB.relayAddresses...)
		siteB.startMember(lagging)
		siteA.stopDirectory()
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		siteA.startMembers(siteA.members)
		for _, node := range siteA.nodes {
			node.replaceDisk()
			node.editLocked(func() { node.omittedNeedles = metadata.NewNeedleSet(roaring.BitmapOf(7)) })
			node.startProcess()
		}
		siteA.awaitStatus("the link is up", func(status protocol.SiteStatus) bool { return status.Link.Up })
		waittest.WaitUntil(t, "the command is refused for site b's replica", func() bool {
			problems := fmt.Sprint(siteA.runOperation(protocol.OperationAcceptLoss).Problems)
			record := siteA.getVolume(volume)
			require.Zero(t, record.AcceptedLoss)
			require.Zero(t, record.LossEpoch, "site b has withdrawn an accepted loss")
			return strings.Contains(problems, "site b has a copy")
		})
	})
}
