package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRebuiltDirectoryProvesNoErasureBeforeTheInventories(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		config := newTestConfig()
		config.Detector.RepairGrace = units.Duration(time.Hour)
		siteA, _ := startCluster(t, config, 1, 2)
		request := protocol.VolumeNeedles{Volume: siteA.nodes[0].writeVolume().ID}
		require.False(t, mustCall(siteA, protocol.LocateDeleted, request).HasOtherFiles)

		siteA.stopDirectory()
		for _, node := range siteA.nodes {
			node.stop()
		}
		siteA.bootstrapDirectory()
		located := mustCall(siteA, protocol.LocateDeleted, request)
		require.Empty(t, located.Shards)
		require.True(t, located.HasOtherFiles)
	})
}
