package objects

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

const maxConcurrentManifests = 16

// DeleteObjects returns nil once both sites have committed the tombstones. After an error the outcome is unknown.
func (s *Service) DeleteObjects(ctx context.Context, ids []objectid.ID) error {
	// Manifests come first, so a failure leaves only parts that no live manifest names.
	for needles := range slices.Chunk(s.ListNeedles(ctx, ids), protocol.MaxDeleteBatch/2) {
		if err := s.Deletion.DeleteRequestedNeedles(ctx, needles...); err != nil {
			return err
		}
	}
	for _, id := range ids {
		s.Reader.MarkDeleted(id.Needle)
	}
	return nil
}

// ListNeedles returns the objects' own needles, and then their parts. The directory's collector deletes the parts of
// a manifest that is unreadable here.
func (s *Service) ListNeedles(ctx context.Context, ids []objectid.ID) (needles []cluster.NeedleKey) {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	manifests := make([]manifest.Manifest, len(ids))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentManifests)
	for index, id := range ids {
		if needles = append(needles, id.Needle); id.IsManifest {
			reads.Go(func() (err error) {
				manifests[index], _, err = s.readManifest(ctx, id)
				return err
			})
		}
	}
	_ = reads.Wait()
	for _, decoded := range manifests {
		for _, part := range decoded.Parts {
			needles = append(needles, part.Needle)
		}
	}
	return needles
}
