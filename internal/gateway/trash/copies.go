package trash

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// parseCopyIDs returns the distinct copies that links name.
func parseCopyIDs(links []metadata.CopyLink) (copies []objectid.ID, _ error) {
	isListed := map[objectid.ID]bool{}
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			return nil, err
		}
		if !isListed[id] {
			copies, isListed[id] = append(copies, id), true
		}
	}
	return copies, nil
}

// inheritCopies converts the copies of source to copies of target. A link to an object itself stands for chunks with unknown IDs.
func inheritCopies(copies []objectid.ID, source, target cluster.NeedleKey) (inherited []objectid.ID) {
	for _, id := range copies {
		switch id.Needle {
		case target:
			continue
		case source:
			id.Needle = target
		}
		inherited = append(inherited, id)
	}
	return inherited
}

// listLinkedCopies returns the linked copies of ids, such as the original of a recovered object. It
// asks only this site's directory. After an error it returns part of them. areBound means that a name has ids.
func (s *Service) listLinkedCopies(ctx context.Context, ids []verifiedID, areBound bool) (linked []objectid.ID, err error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	sequencesByVolume := map[cluster.VolumeID][]uint32{}
	for _, id := range ids {
		sequencesByVolume[id.Needle.Volume] = append(sequencesByVolume[id.Needle.Volume], uint32(id.Needle.Sequence))
	}
	var calls errgroup.Group
	var mutex sync.Mutex
	calls.SetLimit(maxConcurrentVolumes)
	for volume, sequences := range sequencesByVolume {
		calls.Go(func() error {
			request := protocol.VolumeNeedles{Volume: volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(sequences...))}
			located, err := rpc.CallDirectory(ctx, s.Directory, protocol.LocateDeleted, request)
			if err != nil {
				return err
			}
			if !areBound {
				if located.CopyLinks, err = s.omitUnprovenRepeatLinks(ctx, ids, located.CopyLinks); err != nil {
					return err
				}
			}
			copies, err := parseCopyIDs(located.CopyLinks)
			mutex.Lock()
			defer mutex.Unlock()
			if linked = append(linked, copies...); err == nil && located.UnreplayedLog != "" {
				return errors.New(located.UnreplayedLog)
			}
			return err
		})
	}
	err = calls.Wait()
	return slices.DeleteFunc(linked, func(id objectid.ID) bool { return id.Needle.Volume == metadata.ChunkGroupVolume }), err
}

// omitUnprovenRepeatLinks drops the links to named objects from those named ids whose writes have no known outcome. The
// table commits such a link before the write, so the key may still have the linked object.
func (s *Service) omitUnprovenRepeatLinks(ctx context.Context, ids []verifiedID, links []metadata.CopyLink) ([]metadata.CopyLink, error) {
	isRepeatLink := func(link metadata.CopyLink) bool {
		copied, err := objectid.Parse(link.CopyID)
		return err == nil && copied.IsNamed()
	}
	hasRepeatLink := map[cluster.NeedleKey]bool{}
	for _, link := range links {
		hasRepeatLink[link.Object] = hasRepeatLink[link.Object] || isRepeatLink(link)
	}
	var groups []cluster.NeedleKey
	needlesByID := map[string]cluster.NeedleKey{}
	for _, id := range ids {
		if id.IsNamed() && hasRepeatLink[id.Needle] {
			groups, needlesByID[id.FormatUnsigned()] = append(groups, getContentGroup(id.ID)), id.Needle
		}
	}
	isUnacknowledged := map[cluster.NeedleKey]bool{}
	for batch := range slices.Chunk(groups, protocol.MaxOutcomeBatch) {
		members, err := callDirectory(ctx, s.Directory, protocol.ListGroupLinks, batch)
		if err != nil {
			return nil, err
		}
		for _, member := range members {
			if key, isRequested := needlesByID[member.CopyID]; isRequested {
				isUnacknowledged[key] = true
			}
		}
	}
	return slices.DeleteFunc(links, func(link metadata.CopyLink) bool { return isUnacknowledged[link.Object] && isRepeatLink(link) }), nil
}
