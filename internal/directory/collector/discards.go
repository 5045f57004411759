package collector

import (
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// deleteParts discards parts, except that those which a recoverable manifest may name become trash. A gateway leaves such parts if it
// cannot read the manifest during the delete.
func (s *sweep) deleteParts(ctx context.Context, parts []cluster.NeedleKey) error {
	if len(parts) == 0 {
		return nil
	}
	isRecoverable, hasUnreadTrash, err := s.findRecoverableParts(ctx)
	if err != nil {
		return err
	}
	var trash, discards []cluster.NeedleKey
	for _, part := range parts {
		if isRecoverable[part] || hasUnreadTrash {
			trash = append(trash, part)
		} else {
			discards = append(discards, part)
		}
	}
	if err := s.site.DeleteNeedles(ctx, trash, false); err != nil {
		return err
	}
	return s.site.DeleteNeedles(ctx, discards, true)
}

// findRecoverableParts returns the parts of the readable manifests that have a tombstone and no discard mark.
// hasUnreadTrash means that a needle within trash_retention was unreadable, so that an absent disk may have a further one.
// It fails if the search for a deleted needle is incomplete in both sites.
func (s *sweep) findRecoverableParts(ctx context.Context) (isRecoverable map[cluster.NeedleKey]bool, hasUnreadTrash bool, _ error) {
	isRecoverable = map[cluster.NeedleKey]bool{}
	for _, id := range s.volumes {
		volume, err := s.site.GetVolume(ctx, id)
		if err != nil {
			return nil, false, err
		}
		trash := roaring.AndNot(volume.Tombstones, roaring.AddOffset64(volume.Tombstones, -int64(cluster.DiscardMark)))
		volume.Tombstones = roaring.Flip(trash, 0, uint64(cluster.SequenceLimit)) // scanHolders skips these
		markRecoverable := func(page protocol.ScanPartsResponse) {
			for _, part := range page.NamedParts {
				isRecoverable[part] = true
			}
		}
		// Every purged needle is unreadable, so needles are expected to remain.
		remaining, _, failure := s.scanHolders(ctx, volume, markRecoverable)
		needsPeer := s.needsPeer || volume.HasAbsentHolder || failure != nil
		if err := s.scanPeerHolders(ctx, volume, remaining, markRecoverable); err != nil && needsPeer && !remaining.IsEmpty() {
			return nil, false, fmt.Errorf("search the trash of volume %s in the other site: %w", id, err)
		}
		hasUnreadTrash = hasUnreadTrash || !roaring.AndNot(remaining, volume.Purgeable).IsEmpty()
	}
	return isRecoverable, hasUnreadTrash, ctx.Err()
}
