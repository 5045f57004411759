package jobs

import (
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// peerCountTimeout bounds a call that needs no disk.
const peerCountTimeout = 2 * time.Second

// findAcknowledgedEnd returns a bound on the volume's acknowledged needles so far, or nil. If this store's write replica
// is one of three, the first other holder in this site that knows its count completes the read quorum.
func (r *Runner) findAcknowledgedEnd(ctx context.Context, volume *cluster.Volume, holders []cluster.Endpoint) *cluster.Sequence {
	writeReplicas := volume.ListWriteReplicas(r.endpoint.Site)
	ownEnd := r.store.FindAcknowledgedEnd(volume.ID, writeReplicas)
	if ownEnd == nil || volume.GetReadQuorum(r.endpoint.Site) == 1 {
		return ownEnd
	}
	ctx, cancel := context.WithTimeout(ctx, peerCountTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(holders), func(holder cluster.Endpoint) bool { return holder.Site != r.endpoint.Site || holder == r.endpoint })
	otherReplicas := slices.DeleteFunc(writeReplicas, func(replica cluster.WriteReplica) bool { return r.store.FindDisk(replica.Disk) != nil })
	request := protocol.ScanPartsRequest{Volume: volume.ID, WriteReplicas: otherReplicas, Needles: metadata.EncodeBitmap(roaring.New())}
	ends := make(chan *cluster.Sequence, len(peers))
	for _, peer := range peers {
		go func() {
			response, _ := rpc.Call(ctx, r.client, peer, protocol.ScanParts, request) // a failure leaves no count
			ends <- response.AcknowledgedEnd
		}()
	}
	for range peers {
		if end := <-ends; end != nil {
			return new(max(*ownEnd, *end))
		}
	}
	return nil
}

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
		acknowledgedEnd := r.findAcknowledgedEnd(ctx, &volume, request.Holders)
		if acknowledgedEnd == nil {
			return response, errcode.Errorf(errcode.Conflict, "its length is unconfirmed, and this store may have an old or lagging copy")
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
