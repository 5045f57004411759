package trash

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// visitVolumes calls visit concurrently with the sequence numbers of ids in each volume.
func visitVolumes(ids []objectid.ID, visit func(cluster.VolumeID, *roaring.Bitmap) error) error {
	sequencesByVolume := map[cluster.VolumeID][]uint32{}
	for _, id := range ids {
		sequencesByVolume[id.Needle.Volume] = append(sequencesByVolume[id.Needle.Volume], uint32(id.Needle.Sequence))
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentVolumes)
	for volume, sequences := range sequencesByVolume {
		calls.Go(func() error { return visit(volume, roaring.BitmapOf(sequences...)) })
	}
	return calls.Wait()
}

// SelectPurged returns those of ids whose needles every recorded shard of both sites has just been found without.
func (s *Service) SelectPurged(ctx context.Context, ids []objectid.ID) map[objectid.ID]bool {
	var purgedByVolume sync.Map
	_ = visitVolumes(ids, func(volume cluster.VolumeID, sequences *roaring.Bitmap) error {
		if found, err := s.findStoredCopies(ctx, volume, sequences, contentSearch{}); err == nil && found.blocker == "" {
			purgedByVolume.Store(volume, roaring.AndNot(found.deleted, found.stored))
		}
		return nil
	})
	isPurged := map[objectid.ID]bool{}
	for _, id := range ids {
		purged, _ := purgedByVolume.Load(id.Needle.Volume)
		sequences, isChecked := purged.(*roaring.Bitmap)
		isPurged[id] = isChecked && sequences.Contains(uint32(id.Needle.Sequence))
	}
	return isPurged
}

// TakeDownReplacedObjects takes objects that no key has any more. It also takes down the objects with the same content
// that those have replaced, which would otherwise stay live until the garbage queue reaches them. pendingDetail is
// empty once both sites have all takedowns.
func (s *Service) TakeDownReplacedObjects(ctx context.Context, ids []objectid.ID) (pendingDetail string, _ error) {
	var chain []objectid.ID
	isListed := map[cluster.NeedleKey]bool{}
	for frontier, isFirst := ids, true; len(frontier) > 0; isFirst = false {
		var mutex sync.Mutex
		var links []metadata.CopyLink
		isPending := map[cluster.NeedleKey]bool{}
		if err := visitVolumes(frontier, func(volume cluster.VolumeID, sequences *roaring.Bitmap) error {
			located, err := callDirectory(ctx, s.Directory, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume, Needles: metadata.NewNeedleSet(sequences)})
			garbage := located.Garbage.ToBitmap()
			mutex.Lock()
			defer mutex.Unlock()
			for sequence := range roaring.Values(sequences) {
				key := cluster.NeedleKey{Volume: volume, Sequence: cluster.Sequence(sequence)}
				isPending[key] = !garbage.Contains(sequence) || isFirst && !garbage.Contains(uint32(key.WithFlag(cluster.TakedownMark).Sequence))
			}
			links = append(links, slices.DeleteFunc(located.CopyLinks, func(link metadata.CopyLink) bool { return !isFirst && !isPending[link.Object] })...)
			return err
		}); err != nil {
			return "", err
		}
		for _, id := range frontier {
			if isListed[id.Needle] = true; isPending[id.Needle] {
				chain = append(chain, id)
			}
		}
		copies, err := parseCopyIDs(links)
		if err != nil {
			return "", err
		}
		frontier = slices.DeleteFunc(copies, func(id objectid.ID) bool {
			return !id.IsNamed() || id.Needle.Volume == metadata.ChunkGroupVolume || isListed[id.Needle]
		})
	}
	slices.Reverse(chain) // an interrupted run leaves no live object behind a deleted one
	return s.takeDownChain(ctx, chain)
}

func (s *Service) takeDownChain(ctx context.Context, chain []objectid.ID) (pendingDetail string, _ error) {
	signed, err := s.SignIDs(chain)
	if err != nil {
		return "", err
	}
	for batch := range slices.Chunk(signed, protocol.MaxCopyLinkBatch) {
		outcomes, err := s.TakeDownBoundObjects(ctx, "", objectid.FormatIDs(batch))
		if err != nil {
			return "", err
		}
		for _, outcome := range outcomes {
			if outcome.State != protocol.ObjectDeleted {
				return outcome.ID + " is " + outcome.State + ": " + outcome.Detail, nil
			}
		}
	}
	return "", nil
}
