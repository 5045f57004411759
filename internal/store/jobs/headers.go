package jobs

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store/jobs/source"
)

// headerPageDuration ends a page early, so that a busy disk shortens pages rather than makes calls time out.
const headerPageDuration = 2 * time.Second

// readHeaders serves rpc.ReadHeaders. Each header costs one small read, which waits for its turn on the disk.
func (r *Runner) readHeaders(ctx context.Context, request rpc.ReadHeadersRequest) (response rpc.ReadHeadersResponse, err error) {
	tombstones, err := rpc.DecodeBitmap(request.Tombstones)
	if err != nil {
		return response, rpc.Errorf(rpc.CodeInvalid, "request has invalid tombstones: %v", err)
	}
	volume := request.Volume.Volume
	sources := r.newSourceSet(source.Options{Volume: volume.ID, Salt: volume.Salt, Priority: rpc.PriorityRewrite, Holders: request.Holders})
	end := request.Volume.FinalLength
	if !request.Volume.Sealed {
		if end, err = sources.FindEnd(ctx); err != nil {
			return response, err
		}
	}
	// A missing needle fails the listing only while it raises an alarm.
	dispensable := request.Volume.AcceptedLoss.Union(request.Volume.Unacknowledged).ToBitmap()
	start := time.Now()
	for sequence := request.Start; sequence < end; sequence++ {
		if tombstones.Contains(uint32(sequence)) {
			continue
		}
		if count := len(response.Headers); count > 0 && (count >= request.Limit || time.Since(start) > headerPageDuration) {
			response.Next, response.More = sequence, true
			break
		}
		header, err := sources.ReadHeader(ctx, sequence)
		if rpc.GetCode(err) == rpc.CodeCorrupt && dispensable.Contains(uint32(sequence)) {
			continue
		}
		if err != nil {
			return response, err
		}
		response.Headers = append(response.Headers, header)
	}
	return response, nil
}
