package deletion

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// CommitLoggedTombstones repeats deletes that a restore may have lost. If any tombstone is new, the directory records that
// its delete history lacks a request, so that the feed of deletes reports a gap.
func (b *Batcher) CommitLoggedTombstones(ctx context.Context, needles []cluster.NeedleKey) error {
	return b.commitTombstones(ctx, protocol.DeleteNeedlesRequest{Needles: needles, IsFromStore: true}, false)
}
