package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// Only the minimum length keeps the alarm for needles that a provisional length has beyond every write replica.
func TestWritersCountBecomesTheMinimumLengthIfNoStoreConfirmsIt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume(5, 5, 5, 5)
		siteA.restartWithoutLastHolder(volume).startProcess()
		siteA.awaitNewestVersion()
		mustCall(siteA, protocol.SealVolume, protocol.SealVolumeRequest{Volume: volume.ID, WriterProcess: volume.WriterProcess, NeedleCount: new(cluster.Sequence(9))})
		sealed := siteA.getVolume(volume.ID)
		require.False(t, sealed.IsExact)
		require.EqualValues(t, 9, sealed.MinLength)
	})
}
