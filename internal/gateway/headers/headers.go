// Package headers reads the needle headers of a volume from its holders, for listings and the feed of uploads.
package headers

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	pingTimeout   = time.Second
	lookupTimeout = 5 * time.Second
	readTimeout   = 10 * time.Second
)

// Reader serves one page. It is safe for concurrent use.
type Reader struct {
	PeerDirectory *rpc.DirectoryClient
	// livenessChecks has a func() bool for each cluster.Endpoint, so that a dead holder delays the page only once.
	livenessChecks sync.Map
}

// ReadHeaders asks this site's holders, and the other site's if they cannot supply every header. It completes request from volume.
func (r *Reader) ReadHeaders(ctx context.Context, volume protocol.VolumeStatus, request protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error) {
	request.Volume, request.Tombstones = volume.VolumeSyncRecord, volume.Tombstones
	var holders []cluster.Endpoint
	for _, stored := range volume.Shards {
		holders = append(holders, stored.Endpoint)
	}
	response, localErr := r.callHolders(ctx, holders, request)
	if localErr == nil {
		return response, nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	remote, err := rpc.CallDirectory(lookupCtx, r.PeerDirectory, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume.Volume.ID, Sequence: request.Start})
	if err == nil {
		holders = nil
		for _, record := range remote.Nodes {
			holders = append(holders, record.Node.Endpoint)
		}
		response, err = r.callHolders(ctx, holders, request)
	}
	if err != nil {
		return response, fmt.Errorf("this site: %w; the other site: %w", localErr, err)
	}
	return response, nil
}

// callHolders sends request to the first live holder, which reads the headers from all live holders. It tries the next
// if that one cannot tell the volume's length.
func (r *Reader) callHolders(ctx context.Context, holders []cluster.Endpoint, request protocol.ReadHeadersRequest) (response protocol.ReadHeadersResponse, err error) {
	if request.Holders = r.selectLiveHolders(ctx, holders); len(request.Holders) == 0 {
		return protocol.ReadHeadersResponse{}, fmt.Errorf("none of %d holders answers", len(holders))
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for _, holder := range request.Holders {
		if response, err = rpc.Call(ctx, r.PeerDirectory.Client, holder, protocol.ReadHeaders, request); errcode.GetCode(err) != errcode.Conflict {
			break
		}
	}
	return response, err
}

func (r *Reader) selectLiveHolders(ctx context.Context, holders []cluster.Endpoint) (live []cluster.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	answers := make([]bool, len(holders))
	var pings sync.WaitGroup
	for index, holder := range holders {
		check, _ := r.livenessChecks.LoadOrStore(holder, sync.OnceValue(func() bool {
			_, err := rpc.Call(ctx, r.PeerDirectory.Client, holder, protocol.Ping, protocol.Empty{})
			return err == nil
		}))
		if isLive, isCheck := check.(func() bool); isCheck && holder.Address != "" {
			pings.Go(func() { answers[index] = isLive() })
		}
	}
	pings.Wait()
	for index, holder := range holders {
		if answers[index] {
			live = append(live, holder)
		}
	}
	return live
}
