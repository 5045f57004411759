package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestOlderRecordDoesNotReviveAnExpiredVolumeThatASiteHasDropped(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		_, directoryB := siteA.newMemberClients()
		_, directoryA := siteB.newMemberClients()
		sender, err := rpc.CallDirectory(t.Context(), directoryA, protocol.DescribeDirectory, 0)
		require.NoError(t, err)
		for index, name := range []string{"a late record follows the summary", "the summary reaches a rolled-back site"} {
			id := cluster.NewVolumeID(sender.Identity.Incarnation, uint64(index+1))
			summary := metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: id, WriterProcess: 1, CreatedUnix: 1}, IsSummary: true, Sealed: true, IsExact: true}
			older := metadata.VolumeSyncRecord{Volume: summary.Volume, Sealed: true, IsExact: true, FinalLength: 5, MinLength: 5, ExpiryVotes: 1 << cluster.SiteB}
			older.Volume.ExpiresUnix = 1
			for _, record := range [][]metadata.VolumeSyncRecord{{summary, older}, {older, summary}}[index] {
				batch := metadata.SyncBatch{Sender: sender.Identity, SyncRecords: metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{record}}}
				_, err := rpc.CallDirectory(t.Context(), directoryB, protocol.PushSyncRecords, batch)
				require.NoError(t, err)
			}
			require.Zero(t, siteB.getVolume(id).FinalLength, name)
		}
	})
}
