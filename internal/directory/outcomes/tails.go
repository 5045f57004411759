package outcomes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// tailTimeout bounds the time for which the check of a purge waits for recordTails and examineVolumes.
const tailTimeout = time.Second

// recordTails records the needles that this site's shards have beyond their volumes' exact lengths.
func (r *Recorder) recordTails(ctx context.Context) error {
	volumes, err := r.listUnsettledVolumes()
	volumes = slices.DeleteFunc(volumes, func(volume state.UnsettledVolume) bool { return !volume.HasTail })
	return errors.Join(err, settleConcurrently(ctx, volumes, r.recordTail))
}

func (r *Recorder) recordTail(ctx context.Context, id cluster.VolumeID) error {
	volume, err := r.readVolume(id)
	if err != nil || volume == nil || !slices.ContainsFunc(volume.Shards, volume.HasUnrecordedTail) {
		return err
	}
	end := slices.MaxFunc(volume.Shards, func(left, right state.Shard) int { return cmp.Compare(left.End, right.End) }).End
	request := protocol.ReadHeadersRequest{
		Volume: volume.VolumeSyncRecord, Start: volume.GetUnrecordedTailStart(), Limit: pageSize, IncludesAttributes: true,
		Holders: r.listLocalHolders(slices.DeleteFunc(slices.Clone(volume.Shards), func(shard state.Shard) bool { return shard.End < end })...),
	}
	tail := roaring.New()
	tail.AddRange(uint64(request.Start), uint64(end))
	request.Volume.FinalLength, request.Volume.AcceptedLoss = end, metadata.NewNeedleSet(tail) // nothing repairs a damaged header there
	return r.recordNeedles(ctx, request, metadata.SettledCount{Volume: id, IsTail: true})
}
