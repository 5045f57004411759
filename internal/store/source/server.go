package source

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	mountTimeout = time.Second
	// maxQueueTime ends a read whose caller has left without a deadline, since BulkData handlers may not notice that.
	maxQueueTime = time.Minute
)

// shardServer serves a store's shards as sources. It implements LocalStore.
type shardServer struct {
	store *store.Store
	// readTimeout replaces maxQueueTime if it is longer.
	readTimeout time.Duration
	sharedReads *sharedReads
}

// RescanShards outlasts its caller, so that a later job finds the result.
func (s shardServer) RescanShards(_ context.Context, request RescanRequest) (_ protocol.Empty, _ buffer.Ref, err error) {
	for _, shard := range s.store.ListShards(request.Volume) {
		err = errors.Join(err, shard.RescanWithSalt(request.Salt))
	}
	return protocol.Empty{}, buffer.Ref{}, err
}

func (s shardServer) ListShards(ctx context.Context, id cluster.VolumeID) (reports []metadata.ShardReport, _ buffer.Ref, err error) {
	if len(s.store.ListShards(id)) == 0 {
		// A store that is still mounting must not claim that it has none.
		ctx, cancel := context.WithTimeout(ctx, mountTimeout)
		defer cancel()
		for _, disk := range s.store.ListDisks() {
			if err := disk.AwaitMount(ctx); err != nil {
				return nil, buffer.Ref{}, err
			}
		}
	}
	for _, shard := range s.store.ListShards(id) {
		reports = append(reports, shard.GetReport())
	}
	return reports, buffer.Ref{}, nil
}

func (s shardServer) ReadIndex(_ context.Context, request IndexRequest) (response IndexResponse, _ buffer.Ref, _ error) {
	shard := s.store.FindShardByID(request.Volume, request.Shard)
	switch {
	case shard == nil:
		return response, buffer.Ref{}, errcode.ErrNotHeld
	case request.Fragment < 0 || request.Fragment >= shard.GetInfo().Stripe.GetWidth():
		return response, buffer.Ref{}, errcode.Errorf(errcode.Invalid, "fragment is %d, expected a data fragment", request.Fragment)
	}
	if response.Purged = metadata.NewNeedleSet(shard.ListPurgedNeedles().Clone()); shard.GetInfo().Form != cluster.ParityFragment {
		// The list comes first: a patch in between only corrects the index and shortens the list.
		response.BadNeedles = shard.ListBadNeedles()
		return response, buffer.Ref{Bytes: shard.GetIndex().AppendTo(nil)}, nil
	}
	indexes, err := shard.LoadStripeIndexes()
	if err != nil {
		return response, buffer.Ref{}, shard.ClassifyReadError(err)
	}
	return response, buffer.Ref{Bytes: indexes[request.Fragment].AppendTo(nil)}, nil
}

// ReadShard makes at most one transfer on the disk, so its duration tells a stalled store from a busy one.
func (s shardServer) ReadShard(ctx context.Context, request RangeRequest) (response RangeResponse, data buffer.Ref, err error) {
	shard := s.store.FindShardByID(request.Volume, request.Shard)
	if shard == nil {
		return response, data, errcode.ErrNotHeld
	}
	ctx, cancel := context.WithTimeout(ctx, max(maxQueueTime, s.readTimeout))
	defer cancel()
	length, pacer := min(request.Length, iosched.MaxRequestBytes), shard.Disk.NewPacer(request.Priority, nil)
	read := func() (buffer.Ref, error) { return shard.ReadRangeUncached(ctx, request.Offset, length, pacer) }
	if request.IsShared {
		data, err = s.sharedReads.readRange(ctx, request, read)
	} else {
		data, err = read()
	}
	if request.IsDecodeInput && errors.Is(err, volume.ErrCorrupt) {
		data, err = shard.ReadRangePaced(ctx, request.Offset, length, pacer, true)
	}
	if shard.GetInfo().Form == cluster.ParityFragment {
		state := shard.GetState()
		response.Checksum, response.Purged, response.HasIntent = needle.UpdateChecksum(0, data.Bytes), state.Purged, state.HasIntent
	}
	return response, data, shard.ClassifyReadError(err)
}
