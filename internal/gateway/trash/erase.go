package trash

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// markCollector, in the context of CheckPurge, gathers the erase marks of every needle that the check depends on.
type markCollector struct {
	mutex sync.Mutex
	marks []cluster.NeedleKey
}

type markCollectorKey struct{}

// EraseObjects makes both sites purge deleted objects and their deleted copies at once. It returns the result of CheckPurge.
func (s *Service) EraseObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	if !s.Objects.StoresOrigins.Load() {
		return nil, errcode.Errorf(errcode.Unavailable, "erase needs cluster version %d: commit the upgrade, or run \"admin compact\"", cluster.Version4)
	}
	collector := &markCollector{}
	if _, err := s.CheckPurge(context.WithValue(ctx, markCollectorKey{}, collector), texts); err != nil {
		return nil, err
	}
	for marks := range slices.Chunk(collector.marks, protocol.MaxDeleteBatch) {
		if _, err := callDirectory(ctx, s.Directory, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: marks}); err != nil {
			return nil, err
		}
	}
	return s.CheckPurge(ctx, texts)
}

// collectMarks returns found unless ctx has a markCollector. It then returns no remains, so that the check visits every copy.
func collectMarks(ctx context.Context, volume cluster.VolumeID, needles *roaring.Bitmap, found remains) remains {
	collector, isErasing := ctx.Value(markCollectorKey{}).(*markCollector)
	if !isErasing {
		return found
	}
	garbage := found.garbage.ToBitmap()
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	for sequence := range roaring.Values(roaring.And(needles, garbage)) {
		if mark := (cluster.NeedleKey{Volume: volume, Sequence: cluster.Sequence(sequence)}).GetEraseMark(); !garbage.Contains(uint32(mark.Sequence)) {
			collector.marks = append(collector.marks, mark)
		}
	}
	return remains{deleted: found.deleted, stored: roaring.New(), copyLinks: found.copyLinks, garbage: found.garbage}
}
