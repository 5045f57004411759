package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestStoppedStoresOfARecoveredVolumeBlockErasure(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startCluster(t, newTestConfig(), 1, 2)
		request := protocol.VolumeIDList{Volumes: []cluster.VolumeID{site.nodes[0].openVolume().ID}}
		for _, node := range site.nodes {
			node.stop()
		}
		var unsettled protocol.UnsettledWriters
		waittest.WaitUntil(t, "the volume may have a repeat of an unfinished append", func() bool {
			unsettled = mustCall(site, protocol.ListUnsettledWriters, request)
			return len(unsettled.PossibleRepeats.Volumes) > 0
		})
		require.Contains(t, unsettled.PossibleRepeats.Blocker, "may have an unfinished append")
	})
}
