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
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(copies, id) {
			copies = append(copies, id)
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
// asks only this site's directory. After an error it returns part of them.
func (s *Service) listLinkedCopies(ctx context.Context, ids []verifiedID) (linked []objectid.ID, err error) {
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
