package trash

import (
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// maxLinkDepth bounds the links of one chain that a pass of checkCopies covers.
const maxLinkDepth = 1 << 16

func (s *Service) isConfirmedInUse(ctx context.Context, id objectid.ID) (bool, error) {
	inUseLink := newInUseLink(id)
	links, err := callDirectory(ctx, s.Directory, protocol.ListGroupLinks, []cluster.NeedleKey{inUseLink.Object})
	return slices.Contains(links, inUseLink), err
}

// resolveRecoveryLinks converts the links of recovery keys to links of the originals. It omits a recovered object that is
// confirmed in use, because that one is independent of its original even after its own delete.
func (s *Service) resolveRecoveryLinks(ctx context.Context, links []metadata.CopyLink) (resolved []metadata.CopyLink, _ error) {
	for _, link := range links {
		if link.Object.Sequence >= cluster.Sequence(cluster.RecoveryKey) {
			recovered, err := objectid.Parse(link.CopyID)
			if err != nil {
				return nil, err
			}
			if isConfirmed, err := s.isConfirmedInUse(ctx, recovered); err != nil {
				return nil, err
			} else if isConfirmed {
				continue
			}
			link.Object.Sequence -= cluster.Sequence(cluster.RecoveryKey)
		}
		resolved = append(resolved, link)
	}
	return resolved, nil
}

// addIndirectLinks returns those of links whose owners are erased so far, and the links that follow from their deleted copies.
// It skips and extends visited. It asks only this site's directory, so that a chain, as from repeated S3 writes, costs no
// round trip between the sites for each link.
func (s *Service) addIndirectLinks(ctx context.Context, verified []verifiedID, links []metadata.CopyLink, visited map[metadata.CopyLink]bool, owners linkedOwners) (all []metadata.CopyLink, err error) {
	isErased := map[cluster.NeedleKey]bool{}
	for _, owner := range verified {
		isErased[owner.Needle] = owner.outcome.State == protocol.ObjectErased
	}
	linksOfDeleted := map[cluster.NeedleKey][]metadata.CopyLink{}
	for depth := 0; depth < maxLinkDepth && len(links) > 0 && err == nil; depth++ {
		start := len(all)
		for _, link := range links {
			if isErased[link.Object] && !visited[link] {
				if visited[link] = true; !owners.tryAddLink(link) {
					all = append(all, link)
				}
			}
		}
		links, err = s.listNextLinks(ctx, all[start:], linksOfDeleted)
	}
	return all, err
}

// listNextLinks returns the links of the deleted copies that links name, as links of the same owners. It asks the directory
// only for the copies that linksOfDeleted lacks.
func (s *Service) listNextLinks(ctx context.Context, links []metadata.CopyLink, linksOfDeleted map[cluster.NeedleKey][]metadata.CopyLink) (next []metadata.CopyLink, _ error) {
	ownersByCopy, sequencesByVolume := map[cluster.NeedleKey][]cluster.NeedleKey{}, map[cluster.VolumeID][]uint32{}
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			return nil, err
		}
		if key := id.Needle; key.Volume != metadata.ChunkGroupVolume && key != link.Object {
			if ownersByCopy[key] = append(ownersByCopy[key], link.Object); linksOfDeleted[key] == nil {
				sequencesByVolume[key.Volume] = append(sequencesByVolume[key.Volume], uint32(key.Sequence))
			}
		}
	}
	for volume, sequences := range sequencesByVolume {
		if err := s.fetchLinksOfDeleted(ctx, volume, sequences, linksOfDeleted); err != nil {
			return nil, err
		}
	}
	for key, owners := range ownersByCopy {
		copies, err := parseCopyIDs(linksOfDeleted[key])
		if err != nil {
			return nil, err
		}
		for _, owner := range owners {
			for _, inherited := range inheritCopies(copies, key, owner) {
				next = append(next, metadata.CopyLink{Object: owner, CopyID: inherited.FormatUnsigned()})
			}
		}
	}
	return next, nil
}

// fetchLinksOfDeleted adds the links of the deleted ones among sequences, and of the deleted objects that follow in their chains.
func (s *Service) fetchLinksOfDeleted(ctx context.Context, volume cluster.VolumeID, sequences []uint32, linksOfDeleted map[cluster.NeedleKey][]metadata.CopyLink) error {
	request := protocol.VolumeNeedles{Volume: volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(sequences...)), FollowsLinks: true}
	located, err := callDirectory(ctx, s.Directory, protocol.LocateDeleted, request)
	if err != nil {
		return err
	}
	deleted, fetched := located.Deleted.ToBitmap(), map[cluster.NeedleKey][]metadata.CopyLink{}
	direct := slices.DeleteFunc(located.CopyLinks, func(link metadata.CopyLink) bool { return !deleted.Contains(uint32(link.Object.Sequence)) })
	for _, link := range append(direct, located.IndirectLinks...) {
		fetched[link.Object] = append(fetched[link.Object], link)
	}
	maps.Copy(linksOfDeleted, fetched)
	return nil
}
