package trash

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxSearchConcurrency is divided among the running calls of searchVolumes.
const maxSearchConcurrency = 128

// listConcurrentVolumes asks both directories, because a link may still be in the outbox of either.
func (s *Service) listConcurrentVolumes(ctx context.Context, volume cluster.VolumeID) (merged protocol.ConcurrentVolumes, _ error) {
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		listed, err := rpc.CallDirectory(ctx, directory, protocol.ListConcurrentVolumes, volume)
		if err != nil {
			return merged, fmt.Errorf("directory of site %s: %w", directory.Site, err)
		}
		merged.Volumes, merged.PendingNode = append(merged.Volumes, listed.Volumes...), cmp.Or(merged.PendingNode, listed.PendingNode)
	}
	slices.Sort(merged.Volumes)
	merged.Volumes = slices.Compact(merged.Volumes)
	return merged, nil
}

// searchVolumes passes the remains of each volume to visit, in order, until that returns false.
func (s *Service) searchVolumes(ctx context.Context, volumes []cluster.VolumeID, search contentSearch, visit func(cluster.VolumeID, storedCopies) bool) error {
	s.searchCount.Add(1)
	defer s.searchCount.Add(-1)
	for len(volumes) > 0 {
		batch := make([]storedCopies, min(len(volumes), max(1, maxSearchConcurrency/int(s.searchCount.Load()))))
		calls, callCtx := errgroup.WithContext(ctx)
		for index := range batch {
			calls.Go(func() (err error) {
				batch[index], err = s.findStoredCopies(callCtx, volumes[index], roaring.New(), search)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		for index, found := range batch {
			if !visit(volumes[index], collectMatchMarks(ctx, found)) {
				return nil
			}
		}
		volumes = volumes[len(batch):]
	}
	return nil
}
