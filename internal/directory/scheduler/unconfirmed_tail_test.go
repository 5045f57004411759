package scheduler

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

func TestOnlyNeedlesBeyondTheMinimumLengthAreAcceptedAsLostWithoutTheOtherSite(t *testing.T) {
	var volume state.Volume
	volume.IsExact, volume.Volume.CommitsManifests, volume.MinLength = true, true, 7
	require.True(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(7))))
	require.False(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(6, 7))))
	volume.Volume.CommitsManifests = false
	require.False(t, isUnconfirmedTail(&volume, metadata.NewNeedleSet(roaring.BitmapOf(7))))
}
