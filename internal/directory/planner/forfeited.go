package planner

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/directory/state"
)

// ListAcceptedLostNeedles returns the needles that no shard is recorded to hold, and that count as unacknowledged or whose
// loss is accepted.
func ListAcceptedLostNeedles(volume *state.Volume) *roaring.Bitmap {
	forfeited := volume.AcceptedLoss.Union(volume.Unacknowledged).ToBitmap()
	for _, stored := range volume.Shards {
		stored.HasUnreadTail = false // an accepted loss covers the unreadable needles
		forfeited.AndNot(listRecordedNeedles(volume, stored))
	}
	return forfeited
}
