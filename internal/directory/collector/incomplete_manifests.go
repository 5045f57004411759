package collector

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// reportIncompleteManifests records the manifests of the last search that name a deleted part.
func (s *sweep) reportIncompleteManifests(ctx context.Context) error {
	incomplete := map[cluster.VolumeID]*roaring.Bitmap{}
	for part, manifest := range s.manifestsByAbsentPart {
		volume, err := s.site.GetVolume(ctx, part.Volume)
		if err != nil {
			return err
		}
		if !volume.Tombstones.Contains(uint32(part.Sequence)) {
			continue
		}
		if incomplete[manifest.Volume] == nil {
			incomplete[manifest.Volume] = roaring.New()
		}
		incomplete[manifest.Volume].Add(uint32(manifest.Sequence))
	}
	for id, manifests := range incomplete {
		if err := s.site.AddIncompleteManifests(ctx, id, metadata.NewNeedleSet(manifests)); err != nil {
			return err
		}
	}
	return nil
}
