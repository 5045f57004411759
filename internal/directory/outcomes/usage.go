package outcomes

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// selectObjects omits the parts of large objects and the chunks and markers of resumable uploads.
func selectObjects(response protocol.ReadHeadersResponse) (ids []objectid.ID) {
	for index, header := range response.Headers {
		isObject := len(response.Attributes) == 0 || metadata.DecodeUploadOrigin(response.Attributes[index].FindValue(needle.AttributeUploadOrigin)).IsObject()
		if header.Kind != needle.KindPart && isObject {
			ids = append(ids, objectid.FromHeader(header))
		}
	}
	return ids
}

// sumUnreportedObjects stands in for the report of a dead writer. It cannot tell which deleted objects that would have had.
func (r *Recorder) sumUnreportedObjects(count metadata.SettledCount, response protocol.ReadHeadersResponse) (ranges []metadata.UsageRange, err error) {
	ids := selectObjects(response)
	if count.IsTail || len(ids) == 0 {
		return nil, nil
	}
	counters := metadata.UsageCounters{}
	err = r.State.View(func(view state.View) error {
		tombstones, err := view.GetTombstones(count.Volume, 0)
		for _, id := range slices.DeleteFunc(ids, func(id objectid.ID) bool { return tombstones.Contains(uint32(id.Needle.Sequence)) }) {
			counters.AddObject(id.Tenant, id.ExpiresUnix, id.Size, 1)
		}
		return err
	})
	return []metadata.UsageRange{{End: count.NeedleCount, Counters: counters.ListCounters()}}, err
}

// ListObjects returns some live objects of a volume from start on. next is cluster.SequenceLimit after the last.
func (r *Recorder) ListObjects(ctx context.Context, volume *state.Volume, start cluster.Sequence) (ids []objectid.ID, next cluster.Sequence, _ error) {
	request := protocol.ReadHeadersRequest{Volume: volume.VolumeSyncRecord, Start: start, Limit: pageSize, IncludesAttributes: volume.Volume.ExpiresUnix != 0}
	request.Volume.Unanswered = 0
	hasObjects := !volume.Empty && !volume.IsExpired() && (volume.Sealed || !volume.TracksOutcomes || start < volume.SettledCount)
	err := r.State.View(func(view state.View) error {
		tombstones, err := view.GetTombstones(volume.Volume.ID, 0)
		garbage := planner.ListGarbage(volume, tombstones)
		if request.Tombstones = metadata.EncodeBitmap(garbage); volume.Sealed {
			hasObjects = hasObjects && uint64(start)+garbage.CardinalityInRange(uint64(start), uint64(volume.FinalLength)) < uint64(volume.FinalLength)
		}
		return err
	})
	if err != nil || !hasObjects {
		return nil, cluster.SequenceLimit, err
	}
	request.Holders = r.listLocalHolders(volume.Shards...)
	response, err := r.readHeaders(ctx, request)
	if err != nil {
		request.Holders = append(request.Holders, r.listRemoteHolders(ctx, volume)...)
		response, err = r.readHeaders(ctx, request)
	}
	if !response.More {
		response.Next = cluster.SequenceLimit
	}
	return selectObjects(response), response.Next, err
}
