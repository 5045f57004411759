package outcomes

import (
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// sweepPageSize bounds the needles a second about which the stores are asked.
	sweepPageSize = 64
	// sweepInterval separates two sweeps of all records.
	sweepInterval = 10 * time.Minute
	// recordRetention, from the seal of its volume, outlasts each search for a winner that could find the recorded object.
	recordRetention = 3 * signedurl.MaxLifetime
)

// forgetErasedObjects removes those of the next records whose bytes have left this site. The other site keeps its own.
func (r *Recorder) forgetErasedObjects(ctx context.Context) error {
	if r.nextRecord == nil && time.Since(r.sweptAt) < sweepInterval {
		return nil
	}
	var links []metadata.CopyLink
	err := r.State.View(func(view state.View) (err error) {
		links, r.nextRecord, err = view.ListContentLinks(r.nextRecord, sweepPageSize)
		return err
	})
	if r.sweptAt = time.Now(); err != nil {
		return err
	}
	var checks errgroup.Group
	for index, link := range links {
		checks.Go(func() error {
			isErased, err := r.canForgetRecord(ctx, link.CopyID)
			if !isErased {
				links[index] = metadata.CopyLink{}
			}
			return err
		})
	}
	err = checks.Wait()
	if links = slices.DeleteFunc(links, func(link metadata.CopyLink) bool { return link == metadata.CopyLink{} }); len(links) > 0 {
		_, err = r.State.Propose(ctx, state.ForgetLinks{Links: links})
	}
	return err
}

// canForgetRecord is false for a manifest, whose parts may outlast it.
func (r *Recorder) canForgetRecord(ctx context.Context, unsignedID string) (bool, error) {
	id, err := objectid.Parse(unsignedID)
	if err != nil || id.IsManifest {
		return false, err
	}
	volume, err := r.readVolume(id.Needle.Volume)
	if err != nil || volume == nil || !volume.Sealed || time.Since(time.Unix(r.State.GetMeta().CorrectBackdating(volume.SealedUnix), 0)) < recordRetention {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sequence := uint32(id.Needle.Sequence)
	request := protocol.FindStoredNeedlesRequest{Volume: id.Needle.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(sequence))}
	located, err := r.LocateDeleted(ctx, protocol.VolumeNeedles{Volume: request.Volume, Needles: request.Needles})
	if err != nil || located.HasOtherFiles || !located.Garbage.ToBitmap().Contains(sequence) {
		return false, err
	}
	return !slices.ContainsFunc(located.Shards, func(shard protocol.JobSource) bool {
		stored, _ := rpc.Call(ctx, r.Client, shard.Endpoint, protocol.FindStoredNeedles, request) // a silent store confirms no shard
		return !slices.Contains(stored.Shards, shard.Report.Info.Shard) || !stored.Needles.IsZero()
	}), nil
}
