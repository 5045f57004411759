package jobs

import (
	"context"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
)

// scanNeedles plans a job that may omit needles. It reads every kept needle first, and returns the record length of
// those that verify, and the live ones among the others.
func scanNeedles(
	ctx context.Context, job protocol.Job, kept *roaring.Bitmap, sources *source.Set, scannedBytes *atomic.Int64,
) (lengths []uint32, missing *roaring.Bitmap, err error) {
	live := roaring.AndNot(kept, job.Trash.ToBitmap())
	lengths, missing = make([]uint32, job.NeedleCount), live.Clone()
	if err := sources.VisitIntactNeedles(ctx, kept, func(sequence cluster.Sequence, length int64) bool {
		lengths[sequence] = uint32(length)
		scannedBytes.Add(length)
		missing.Remove(uint32(sequence))
		return true
	}); err != nil {
		return nil, nil, err
	}
	if failure := sources.FindFailure(); failure != nil && missing.GetCardinality() == live.GetCardinality() {
		return nil, nil, errcode.Errorf(errcode.Unavailable, "no reachable copy has any needle of volume %s: %v", job.Volume, failure)
	}
	return lengths, missing, nil
}

// listSuspectedTail returns the missing needles that lie beyond every write replica that answers, if a read quorum does.
func listSuspectedTail(ctx context.Context, missing *roaring.Bitmap, sources *source.Set, readQuorums [2]int) metadata.NeedleSet {
	if missing.IsEmpty() {
		return metadata.NeedleSet{}
	}
	end, isFound := sources.FindWriteReplicaEnd(ctx, readQuorums)
	if !isFound {
		return metadata.NeedleSet{}
	}
	beyond := missing.Clone()
	beyond.RemoveRange(0, uint64(end))
	return metadata.NewNeedleSet(beyond)
}

// findNeedle serves protocol.FindNeedle.
func (r *Runner) findNeedle(ctx context.Context, request protocol.FindNeedleRequest) (response protocol.FindNeedleResponse, err error) {
	sources := r.sources.OpenSet(source.Options{
		Volume: request.Volume, Salt: request.Salt, Priority: metadata.PriorityRepair, Holders: request.Holders, ReportBadNeedle: r.sources.ReportBadNeedle,
	})
	err = sources.VisitIntactNeedles(ctx, request.Needles.ToBitmap(), func(cluster.Sequence, int64) bool {
		response.IsFound = true
		return false
	})
	return response, err
}
