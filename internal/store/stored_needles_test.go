package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// findDeletedNeedle asks for a deleted needle of volume 1, and for any content.
func (f *fixture) findDeletedNeedle(sequence uint32) protocol.StoredNeedles {
	needles := metadata.NewNeedleSet(roaring.BitmapOf(sequence))
	stored, err := f.findStoredNeedles(f.t.Context(), protocol.FindStoredNeedlesRequest{Volume: 1, Needles: needles, Garbage: needles, Contents: []protocol.ContentKey{{}}})
	require.NoError(f.t, err)
	return stored
}

// The other two write replicas acknowledge such a needle, so it can be deleted and purged there first.
func TestOpenWriteReplicaMayStoreADeletedNeedleBeyondItsEnd(t *testing.T) {
	f := startFixture(t)
	replica := f.createWriteReplica(1, 2)
	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	replica.sendRecords(1)
	f.waitUntilBlocked(stalled, 1)
	require.EqualValues(t, 2, replica.fenceShard().NeedleCount)
	stored := f.findDeletedNeedle(2)
	require.False(t, stored.Needles.IsZero())
	require.NotEmpty(t, stored.Contents)

	stalled.resume()
	f.awaitReport(replica.request.WriteReplica.Shard)
	stored = f.findDeletedNeedle(3)
	require.True(t, stored.Needles.IsZero())
	require.Empty(t, stored.Contents)
}

func TestFailedAppendIsStoredUntilItsTruncation(t *testing.T) {
	for _, canTruncate := range []bool{false, true} {
		f := startFixture(t)
		replica := f.createWriteReplica(1, 2)
		f.setHook(func(operation vfs.Operation) error {
			if strings.HasSuffix(operation.Path, volume.DataSuffix) && (operation.Kind == vfs.OpSync || operation.Kind == vfs.OpTruncate && !canTruncate) {
				return syscall.EIO
			}
			return nil
		})
		replica.sendRecords(1)
		require.Error(t, replica.awaitOutcome())
		f.awaitReport(replica.request.WriteReplica.Shard)
		stored := f.findDeletedNeedle(2)
		require.Equal(t, canTruncate, len(stored.Shards) > 0 && stored.Needles.IsZero(), "canTruncate is %t", canTruncate)
	}
}
