package directory

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

func (l *leader) allocateVolume(ctx context.Context, request rpc.AllocateVolumeRequest) (response rpc.AllocateVolumeResponse, err error) {
	if err := l.checkWritable(); err != nil {
		return response, err
	}
	volume := cluster.Volume{
		Salt: rand.Uint32(), WriterNode: request.WriterNode, WriterProcess: request.WriterProcess, CreatedUnix: time.Now().Unix(),
	}
	site := l.options.Endpoint.Site
	for _, placing := range []cluster.Site{site, site.GetPeer()} {
		pair, err := l.placePair(ctx, placing, request)
		if err != nil {
			return response, err
		}
		volume.Originals[placing], response.Endpoints[placing] = pair.Originals, pair.Endpoints
	}
	// The commit outlives the request, so that a volume which its writer never learns of can be sealed.
	result, err := l.state.Propose(l.term, state.CreateVolume{Volume: volume, Spare: request.Spare})
	if err != nil {
		return response, err
	}
	volume.ID = result.Volume
	if err := l.sender.AwaitConfirmation(ctx, result.OutboxEnd); err != nil {
		// If this fails too, the volume is sealed after Config.MaxOpenDuration.
		_, _ = l.state.Propose(l.term, state.SealVolume{Volume: volume.ID, FinalLength: new(cluster.Sequence)})
		return response, err
	}
	response.Volume, response.MaxBytes = volume, int64(l.options.Config.VolumeSize)
	response.Key, _ = l.state.GetMeta().FindKey(volume.ID.GetIncarnation())
	return response, nil
}

// checkWritable refuses, before anything is committed, what the other site would have to confirm.
func (l *leader) checkWritable() error {
	if !l.state.GetMeta().IsImported() {
		return state.ErrNotImported
	}
	return l.sender.CheckLink()
}

func (l *leader) placePair(ctx context.Context, site cluster.Site, request rpc.AllocateVolumeRequest) (rpc.PlaceOriginalsResponse, error) {
	part := rpc.PlaceOriginalsRequest{Spare: request.Spare, Avoid: request.Avoid[site]}
	if site == l.options.Endpoint.Site {
		if request.Spare {
			return l.PlaceOriginals(part, "")
		}
		return l.PlaceOriginals(part, request.WriterNode)
	}
	ctx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout)
	defer cancel()
	pair, err := rpc.PlaceOriginals.CallDirectory(ctx, l.options.PeerDirectory, part)
	if rpc.GetCode(err) == rpc.CodeUnavailable || rpc.GetCode(err) == rpc.CodeNotLeader {
		err = rpc.Errorf(rpc.CodeLinkDown, "place originals in site %s: %v", site, err)
	}
	return pair, err
}

func (l *leader) placeOriginals(_ context.Context, request rpc.PlaceOriginalsRequest) (rpc.PlaceOriginalsResponse, error) {
	return l.PlaceOriginals(request, "")
}

// sealVolume needs no confirmation: the other site learns the length through the outbox, or recovers a longer one.
func (l *leader) sealVolume(ctx context.Context, request rpc.SealVolumeRequest) (rpc.Empty, error) {
	_, err := l.state.Propose(ctx, state.SealVolume{Volume: request.Volume, FinalLength: &request.NeedleCount})
	return rpc.Empty{}, err
}

func (l *leader) importFacts(ctx context.Context, request rpc.PushFactsRequest) (rpc.PushFactsResponse, error) {
	return sitesync.ImportFacts(ctx, l.state, request)
}
