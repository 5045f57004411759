package outcomes

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// The volume expires and is dropped between the receiver's check of a sync record and the commit of that record.
func TestLateRecordOfAnExpiredAndDroppedVolumeBlocksNoErasure(t *testing.T) {
	for version, expectedLength := range map[cluster.Version]cluster.Sequence{cluster.Version5: 1, cluster.Version6: 0} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				f.local, f.peer = statetest.NewMachineAt(t, cluster.SiteA, 1, version), statetest.NewMachineAt(t, cluster.SiteB, 2, version)
				f.local.SendScan(f.peer, 1<<20)
				f.peer.SendScan(f.local, 1<<20)
				f.setVolume(f.local.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterNode: "a-1", WriterProcess: writerProcess + 1, CreatedUnix: 1, ExpiresUnix: 2}}).Volume)
				late := f.local.MustGetVolume(f.volume).VolumeSyncRecord
				late.MinLength, late.ExpiryVotes = 1, 1<<cluster.SiteB
				push := state.ImportSyncRecords{Sender: f.peer.MustGetMeta().GetIdentity(), SyncRecords: metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{late}}}
				f.local.MustApply(push)
				f.local.MustApply(state.VoteForExpiry{Volume: f.volume})
				f.local.MustApply(state.ReviseVolume{Volume: f.volume, Revision: f.local.MustGetVolume(f.volume).Revision, Empty: true, Drops: true})
				require.True(t, f.local.MustGetVolume(f.volume).IsDropped())

				f.local.MustApply(push)
				require.Empty(t, f.listUnsettled().Blocker)
				require.Equal(t, expectedLength, f.local.MustGetVolume(f.volume).FinalLength, "members of cluster version 5 must merge alike")
			})
		})
	}
}
