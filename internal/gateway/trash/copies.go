package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
			var outcomeErr error
			if !areBound {
				located.CopyLinks, outcomeErr = s.omitUnprovenRepeatLinks(ctx, ids, located)
			}
			copies, err := parseCopyIDs(located.CopyLinks)
			mutex.Lock()
			defer mutex.Unlock()
			if linked = append(linked, copies...); err == nil && located.UnreplayedLog != "" {
				return errors.New(located.UnreplayedLog)
			}
			return cmp.Or(err, outcomeErr)
		})
	}
	err = calls.Wait()
	return slices.DeleteFunc(linked, func(id objectid.ID) bool { return id.Needle.Volume == metadata.ChunkGroupVolume }), err
}

// omitUnprovenRepeatLinks returns located.CopyLinks without the links to named objects from those named ids whose writes
// are not known to be acknowledged, also after an error. The table commits such a link before the write, so the key may
// still have the linked object.
func (s *Service) omitUnprovenRepeatLinks(ctx context.Context, ids []verifiedID, located protocol.LocateDeletedResponse) ([]metadata.CopyLink, error) {
	isRepeatLink := func(link metadata.CopyLink) bool {
		copied, err := objectid.Parse(link.CopyID)
		return err == nil && copied.IsNamed() && !protocol.IsUploadGroup(copied)
	}
	hasRepeatLink, isUnproven := map[cluster.NeedleKey]bool{}, map[cluster.NeedleKey]bool{}
	for _, link := range located.CopyLinks {
		hasRepeatLink[link.Object] = hasRepeatLink[link.Object] || isRepeatLink(link)
	}
	var repeats []objectid.ID
	garbage := located.Garbage.ToBitmap()
	for _, id := range ids {
		if id.IsNamed() && hasRepeatLink[id.Needle] {
			if isUnproven[id.Needle] = true; !garbage.Contains(uint32(id.Needle.WithFlag(cluster.DiscardMark).Sequence)) {
				repeats = append(repeats, id.ID)
			}
		}
	}
	acknowledged, err := s.selectAcknowledgedIDs(ctx, repeats, located.SettledCount)
	for _, id := range acknowledged {
		isUnproven[id.Needle] = false
	}
	return slices.DeleteFunc(located.CopyLinks, func(link metadata.CopyLink) bool { return isUnproven[link.Object] && isRepeatLink(link) }), err
}

// selectAcknowledgedIDs takes objects of one volume that were not discarded. It asks the writers only if one is beyond settledCount.
func (s *Service) selectAcknowledgedIDs(ctx context.Context, ids []objectid.ID, settledCount cluster.Sequence) ([]objectid.ID, error) {
	var groups []cluster.NeedleKey
	for _, id := range ids {
		groups = append(groups, getContentGroup(id))
	}
	directory, links := s.Directory, []metadata.CopyLink(nil)
	if slices.ContainsFunc(ids, func(id objectid.ID) bool { return id.Needle.Sequence >= settledCount }) {
		directory = s.getWriterDirectory(ids[0].Needle.Volume)
		unsettled, err := callDirectory(ctx, directory, protocol.ListUnsettledWriters, protocol.VolumeIDList{})
		if err == nil && unsettled.Blocker != "" {
			err = errors.New(unsettled.Blocker)
		}
		if err == nil {
			links, err = s.listUnreportedLinks(ctx, unsettled.Writers)
		}
		if err != nil {
			return nil, fmt.Errorf("the outcome of its upload is not recorded yet: %w", err)
		}
	}
	committed, err := listGroupLinks(ctx, directory, groups)
	if err != nil {
		return nil, err
	}
	isUnacknowledged := map[string]bool{}
	for _, link := range append(links, committed...) {
		isUnacknowledged[link.CopyID] = true
	}
	return slices.DeleteFunc(ids, func(id objectid.ID) bool { return isUnacknowledged[id.FormatUnsigned()] }), nil
}
