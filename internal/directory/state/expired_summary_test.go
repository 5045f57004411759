package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestLateSyncRecordLeavesADroppedVolumeExpired(t *testing.T) {
	late := metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: 1, ExpiresUnix: 1}, Sealed: true, IsExact: true, FinalLength: 1, MinLength: 1, ExpiryVotes: 1 << cluster.SiteB}
	volume := state.Volume{VolumeSyncRecord: late}
	volume.MergeSyncRecord(metadata.VolumeSyncRecord{ExpiryVotes: 1 << cluster.SiteA}, 1)
	require.Zero(t, volume.FinalLength)
	volume.ReduceToSummary()
	volume.MergeSyncRecord(late, 1)
	knownbug.ExpectFailure(t, "late-record-keeps-expired-volume", func(t require.TestingT) { require.Zero(t, volume.FinalLength) })
}
