package trash

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// maxSearchConcurrency is divided among the running calls of searchVolumes.
const maxSearchConcurrency = 128

// searchVolumes passes the remains of each volume to visit, in order, until that returns false.
func (s *Service) searchVolumes(ctx context.Context, volumes []cluster.VolumeID, contents []protocol.ContentKey, visit func(cluster.VolumeID, remains) bool) error {
	s.searchCount.Add(1)
	defer s.searchCount.Add(-1)
	for len(volumes) > 0 {
		batch := make([]remains, min(len(volumes), max(1, maxSearchConcurrency/int(s.searchCount.Load()))))
		calls, callCtx := errgroup.WithContext(ctx)
		for index := range batch {
			calls.Go(func() (err error) {
				batch[index], err = s.findRemains(callCtx, volumes[index], roaring.New(), contents...)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		for index, found := range batch {
			if !visit(volumes[index], found) {
				return nil
			}
		}
		volumes = volumes[len(batch):]
	}
	return nil
}
