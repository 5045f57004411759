package jobs

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
)

// readHeaders serves protocol.ReadHeaders. Its reads wait for their turn on the disks.
func (r *Runner) readHeaders(ctx context.Context, request protocol.ReadHeadersRequest) (response protocol.ReadHeadersResponse, err error) {
	tombstones, err := metadata.DecodeBitmap(request.Tombstones)
	if err != nil {
		return response, errcode.Errorf(errcode.Invalid, "request has invalid tombstones: %v", err)
	}
	volume := request.Volume.Volume
	sources := r.sources.OpenSet(source.Options{Volume: volume.ID, Salt: volume.Salt, Priority: metadata.PriorityRewrite, Holders: request.Holders})
	end := request.Volume.FinalLength
	if !request.Volume.IsLengthConfirmed() {
		acknowledgedEnd := r.store.FindAcknowledgedEnd(volume.ID, volume.WriteReplicas[r.endpoint.Site][:])
		if acknowledgedEnd == nil {
			return response, errcode.Errorf(errcode.Conflict, "its length is unconfirmed, and this store may have an old copy")
		}
		end = max(end, request.Volume.MinLength, *acknowledgedEnd)
	}
	// A missing needle fails the listing only while it raises an alarm.
	dispensable := request.Volume.AcceptedLoss.Union(request.Volume.Unacknowledged).ToBitmap()
	var pending []cluster.Sequence
	for sequence := request.Start; sequence < end && !response.More; sequence++ {
		switch {
		case tombstones.Contains(uint32(sequence)):
		case len(pending) < max(request.Limit, 1):
			pending = append(pending, sequence)
		default:
			response.Next, response.More = sequence, true
		}
	}
	for start := time.Now(); len(pending) > 0; {
		if len(response.Headers) > 0 && time.Since(start) >= source.HeaderPageDuration {
			response.Next, response.More = pending[0], true
			break
		}
		headers, err := sources.ReadHeaders(ctx, pending)
		if err != nil && (errcode.GetCode(err) != errcode.Corrupt || !dispensable.Contains(uint32(pending[0]))) {
			return response, err
		}
		response.Headers, pending = append(response.Headers, headers...), pending[max(len(headers), 1):]
		for index := 0; request.IncludesAttributes && index < len(headers); index++ {
			attributes, err := sources.ReadAttributes(ctx, headers[index])
			if err != nil && errcode.GetCode(err) != errcode.Corrupt {
				return response, err
			}
			response.Attributes = append(response.Attributes, attributes)
		}
	}
	return response, nil
}
