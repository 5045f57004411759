package deletion

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// CommitCopies is LinkCopies, but fails unless both directories have the links within orphanSaveTimeout.
func (b *Batcher) CommitCopies(ctx context.Context, object cluster.NeedleKey, copies ...objectid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	links := newCopyLinks(object, copies)
	if err := b.CommitLoggedLinks(ctx, links); err != nil {
		return err
	}
	awaitSync(ctx, b.startLogging(links))
	return nil
}

// ListCopies returns the unsigned IDs that this site's directory has linked to object.
func (b *Batcher) ListCopies(ctx context.Context, object cluster.NeedleKey) (copies []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	request := protocol.VolumeNeedles{Volume: object.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(uint32(object.Sequence)))}
	located, err := rpc.CallDirectory(ctx, b.directory, protocol.LocateDeleted, request)
	for _, link := range located.CopyLinks {
		copies = append(copies, link.CopyID)
	}
	return copies, err
}
