package scheduler

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestOnlyNeedlesBeyondTheMinimumLengthAreAcceptedAsLostWithoutTheOtherSite(t *testing.T) {
	var volume state.Volume
	volume.IsExact, volume.Volume.CommitsManifests, volume.MinLength = true, true, 7
	require.True(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(7)), new(cluster.Sequence)))
	require.False(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(6, 7)), new(cluster.Sequence)))
	volume.Volume.CommitsManifests = false
	require.False(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(7)), new(cluster.Sequence)))
}

func TestOnlyNeedlesThatARunningStoreNeverConfirmedAreAcceptedAsLostWithoutTheOtherSite(t *testing.T) {
	var volume state.Volume
	volume.IsExact, volume.Volume.CommitsManifests = true, true
	for response, expected := range map[protocol.FenceResponse]bool{
		{LengthSource: protocol.Authoritative, NeedleCount: 9}:  true,
		{LengthSource: protocol.Authoritative, NeedleCount: 10}: false,
		{LengthSource: protocol.Restarted, NeedleCount: 9}:      false,
		{LengthSource: protocol.DiskAbsent}:                     false,
	} {
		results := sealing.FenceResults{{{Responses: []protocol.FenceResponse{response}}}}
		require.Equal(t, expected, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(9)), results.FindAcknowledgedBound(&volume.Volume, cluster.SiteA)), "%+v", response)
	}
}
