package directory_test

import (
	"context"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// purgedSets maps each metadata.PurgeSummary of a fake shard to its metadata.NeedleSet.
var purgedSets sync.Map

// purgeShard does not know which needles the shard has dropped, and purges those too.
func (n *fakeNode) purgeShard(_ context.Context, request protocol.PurgeShardRequest) (response protocol.PurgeShardResponse, _ error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	file, exists := n.disks[n.disk][request.Shard.Shard]
	if !exists {
		return response, errcode.ErrNotHeld
	}
	purged := request.Needles.ToBitmap()
	if previous, isKnown := purgedSets.Load(file.Purged); isKnown {
		purged.Or(previous.(metadata.NeedleSet).ToBitmap())
	}
	if purged.RemoveRange(uint64(file.End), roaring.MaxRange); file.Info.Form == cluster.DataFragment {
		purged.RemoveRange(0, uint64(file.Info.Stripe.Bounds[file.Info.Fragment]))
	}
	file.Purged, response.Purged = metadata.NewPurgeSummary(purged), metadata.NewNeedleSet(purged)
	purgedSets.Store(file.Purged, response.Purged)
	n.disks[n.disk][request.Shard.Shard] = file
	return response, nil
}
