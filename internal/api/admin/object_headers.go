package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// readHeaders asks this site's holders, and the other site's if they cannot supply every header.
func (l *lister) readHeaders(ctx context.Context, volume protocol.VolumeStatus, start cluster.Sequence, limit int) (protocol.ReadHeadersResponse, error) {
	request := protocol.ReadHeadersRequest{Volume: volume.VolumeSyncRecord, Tombstones: volume.Tombstones, Start: start, Limit: limit}
	var holders []cluster.Endpoint
	for _, stored := range volume.Shards {
		holders = append(holders, stored.Endpoint)
	}
	response, localErr := l.callHolders(ctx, holders, request)
	if localErr == nil {
		return response, nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	remote, err := rpc.CallDirectory(lookupCtx, l.PeerDirectory, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume.Volume.ID, Sequence: start})
	if err == nil {
		holders = nil
		for _, record := range remote.Nodes {
			holders = append(holders, record.Node.Endpoint)
		}
		response, err = l.callHolders(ctx, holders, request)
	}
	if err != nil {
		return response, fmt.Errorf("this site: %w; the other site: %w", localErr, err)
	}
	return response, nil
}

// callHolders sends request to the first live holder, which reads the headers from all live holders. It tries the next
// if that one cannot tell the volume's length.
func (l *lister) callHolders(ctx context.Context, holders []cluster.Endpoint, request protocol.ReadHeadersRequest) (response protocol.ReadHeadersResponse, err error) {
	if request.Holders = l.selectLiveHolders(ctx, holders); len(request.Holders) == 0 {
		return protocol.ReadHeadersResponse{}, fmt.Errorf("none of %d holders answers", len(holders))
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout/3)
	defer cancel()
	for _, holder := range request.Holders {
		if response, err = rpc.Call(ctx, l.client, holder, protocol.ReadHeaders, request); errcode.GetCode(err) != errcode.Conflict {
			break
		}
	}
	return response, err
}

func (l *lister) selectLiveHolders(ctx context.Context, holders []cluster.Endpoint) []cluster.Endpoint {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	answers := make([]bool, len(holders))
	var pings sync.WaitGroup
	for index, holder := range holders {
		var isKnown bool
		if answers[index], isKnown = l.isLive[holder]; !isKnown && holder.Address != "" {
			pings.Go(func() {
				_, err := rpc.Call(ctx, l.client, holder, protocol.Ping, protocol.Empty{})
				answers[index] = err == nil
			})
		}
	}
	pings.Wait()
	for index, holder := range holders {
		l.isLive[holder] = answers[index]
	}
	return slices.DeleteFunc(slices.Clone(holders), func(holder cluster.Endpoint) bool { return !l.isLive[holder] })
}
