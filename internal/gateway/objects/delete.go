package objects

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
)

const maxConcurrentManifests = 16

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
				manifests[index], err = s.readManifest(ctx, id)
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
