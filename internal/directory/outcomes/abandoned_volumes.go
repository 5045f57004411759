package outcomes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxConcurrentVolumes = 16
	// maxRestoredTail bounds the needles that are read of a volume that the directories had lost, together with its count.
	maxRestoredTail = 1024
)

var errNoHolder = errors.New("no running node has the shard")

// settleAbandonedVolumes records each needle that the last report of a dead writer does not cover.
func (r *Recorder) settleAbandonedVolumes(ctx context.Context) error {
	_, abandoned, err := r.groupUnsettledVolumes()
	return errors.Join(err, settleConcurrently(ctx, abandoned, r.settleVolume))
}

func settleConcurrently(ctx context.Context, volumes []state.UnsettledVolume, settle func(context.Context, cluster.VolumeID) error) error {
	var settlements errgroup.Group
	settlements.SetLimit(maxConcurrentVolumes)
	for _, volume := range volumes {
		settlements.Go(func() error {
			if err := settle(ctx, volume.ID); err != nil {
				return fmt.Errorf("volume %s: %w", volume.ID, err)
			}
			return nil
		})
	}
	return settlements.Wait()
}

// newHeaderRequest returns a request without Holders, or a nil volume unless it is sealed.
func (r *Recorder) newHeaderRequest(id cluster.VolumeID) (*state.Volume, protocol.ReadHeadersRequest, error) {
	volume, request, err := r.newOpenHeaderRequest(id)
	if volume != nil && !volume.Sealed {
		volume = nil
	}
	return volume, request, err
}

// newOpenHeaderRequest is newHeaderRequest for a volume that may be open.
func (r *Recorder) newOpenHeaderRequest(id cluster.VolumeID) (volume *state.Volume, request protocol.ReadHeadersRequest, err error) {
	var deleted metadata.NeedleSet
	request = protocol.ReadHeadersRequest{Limit: pageSize, IncludesAttributes: true}
	err = r.State.View(func(view state.View) error {
		tombstones, err := view.GetTombstones(id, 0)
		if deleted = metadata.NewNeedleSet(tombstones); err == nil {
			volume, err = view.GetVolume(id)
		}
		return err
	})
	if err != nil || volume == nil {
		return nil, request, err
	}
	request.Volume, request.Start = volume.VolumeSyncRecord, volume.SettledCount
	request.Volume.AcceptedLoss = volume.AcceptedLoss.Union(deleted) // is read unless it is erased
	request.Volume.Unanswered = 0                                    // a later pass reads the needles of a longer write replica
	return volume, request, nil
}

func (r *Recorder) settleVolume(ctx context.Context, id cluster.VolumeID) error {
	volume, request, err := r.newHeaderRequest(id)
	if volume == nil {
		return err
	}
	if id.GetIncarnation() != r.State.GetMeta().Incarnation && volume.Volume.WriterProcess == 0 {
		request.Start = max(request.Start, volume.FinalLength-min(volume.FinalLength, maxRestoredTail))
	}
	if request.Start < volume.FinalLength { // write replicas differ in their last needles
		request.Holders = append(r.listLocalHolders(volume.Shards...), r.listRemoteHolders(ctx, volume)...)
	}
	return r.recordNeedles(ctx, request, metadata.SettledCount{Volume: id, IsFromHeaders: true})
}

// recordNeedles commits the needles from request.Start to request.Volume.FinalLength, each page with its end in count.
func (r *Recorder) recordNeedles(ctx context.Context, request protocol.ReadHeadersRequest, count metadata.SettledCount) error {
	for volume := request.Volume; request.Start < volume.FinalLength; {
		response, err := r.readHeaders(ctx, request)
		if err != nil {
			return err
		}
		if request.Start = response.Next; !response.More {
			request.Start = volume.FinalLength
		}
		count.NeedleCount = request.Start
		if count.Usage, err = r.sumUnreportedObjects(count, response); err != nil {
			return err
		}
		report := protocol.OutcomeReport{Writer: volume.Volume.WriterProcess, Counts: []metadata.SettledCount{count}}
		for index, header := range response.Headers {
			origin := metadata.DecodeUploadOrigin(response.Attributes[index].FindValue(needle.AttributeUploadOrigin))
			if header.Kind == needle.KindPart && origin.PartGroup == 0 {
				origin.PartGroup = metadata.HashPartGroup(metadata.UnknownObjectSize)
			}
			unsignedID := objectid.FromHeader(header).FormatUnsigned()
			recorded := metadata.UnacknowledgedNeedle{ID: unsignedID, Origin: origin}
			if count.IsFromHeaders {
				recorded.Binding = response.Attributes[index].FindValue(needle.AttributeBinding)
			}
			report.Needles = append(report.Needles, recorded)
			if retry := metadata.DecodeRetry(response.Attributes[index].FindValue(needle.AttributeRetry)); retry != (metadata.Retry{}) {
				report.Retries = append(report.Retries, retry.NewLink(unsignedID, header.ObjectChecksum))
			}
		}
		if err = r.settleNeedles(ctx, report); err != nil {
			return err
		}
	}
	return nil
}

// listLocalHolders returns the nodes of shards that are not down.
func (r *Recorder) listLocalHolders(shards ...state.Shard) (holders []cluster.Endpoint) {
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, shard := range shards {
			if owner, exists := topology.FindOwner(shard.Disk); exists && owner.Health != cluster.Down {
				holders = append(holders, owner.Node.Endpoint)
			}
		}
	})
	return holders
}

func (r *Recorder) listRemoteHolders(ctx context.Context, volume *state.Volume) (holders []cluster.Endpoint) {
	peerCtx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout)
	defer cancel()
	remote, _ := rpc.CallDirectory(peerCtx, r.Peer, protocol.DescribeVolume, protocol.DescribeVolumeRequest{Volume: volume.Volume}) // this site's shards may suffice
	for _, source := range remote.Sources {
		holders = append(holders, source.Endpoint)
	}
	return holders
}

// listReadingStores returns this site's holders, or else some of its stores that are not down.
func (r *Recorder) listReadingStores(holders []cluster.Endpoint) []cluster.Endpoint {
	stores := slices.DeleteFunc(slices.Clone(holders), func(holder cluster.Endpoint) bool { return holder.Site == r.Peer.Site })
	if len(stores) > 0 || len(holders) == 0 {
		return stores
	}
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, name := range slices.Sorted(maps.Keys(topology.Nodes)) {
			if node := topology.Nodes[name]; len(node.Node.Disks) > 0 && !node.Removed && node.Health != cluster.Down && len(stores) < cluster.ReplicasPerSite {
				stores = append(stores, node.Node.Endpoint)
			}
		}
	})
	return stores
}

// readHeaders has the first store of this site that answers read from the shards of all holders.
func (r *Recorder) readHeaders(ctx context.Context, request protocol.ReadHeadersRequest) (response protocol.ReadHeadersResponse, err error) {
	stores, err := r.listReadingStores(request.Holders), errNoHolder
	for index := 0; err != nil && index < len(stores); index++ {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		response, err = rpc.Call(callCtx, r.Client, stores[index], protocol.ReadHeaders, request)
		cancel()
	}
	return response, err
}
