package directory

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/collector"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// takeDownNeedles leaves the tombstones in the outbox, from which the other site gets them when it returns.
func (l *leader) takeDownNeedles(ctx context.Context, request protocol.DeleteNeedlesRequest) (protocol.TakeDownResponse, error) {
	if err := validateRequests(request); err != nil {
		return protocol.TakeDownResponse{}, err
	}
	outboxEnd, err := l.commitTombstones(deleteBatch{needles: request.Needles, requests: request.Requests, links: request.CopyLinks})
	if err != nil {
		return protocol.TakeDownResponse{}, err
	}
	meta, committedAt := l.state.GetMeta(), time.Now()
	response := protocol.TakeDownResponse{IsInBothSites: l.sender.AwaitConfirmation(ctx, outboxEnd) == nil && l.CheckFence() == nil}
	if meta.ClusterVersion < cluster.Version6 {
		return response, nil
	}
	response.IsInBothSites = response.IsInBothSites && l.awaitPeerSubscribers(ctx) == nil
	return response, l.awaitSubscribers(ctx, meta.TakedownVersion, committedAt)
}

func (l *leader) locateDeleted(ctx context.Context, request protocol.VolumeNeedles) (response protocol.LocateDeletedResponse, err error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	if err := l.auditForUnknownVolume(ctx, request.Volume); err != nil {
		return response, err
	}
	err = l.state.View(func(view state.View) error {
		requested := request.Needles.ToBitmap()
		garbage, tombstonesErr := view.GetTombstones(request.Volume, 0)
		links, linksErr := view.ListCopyLinks(request.Volume, requested)
		volume, err := view.GetVolume(request.Volume)
		if err = errors.Join(tombstonesErr, linksErr, err); err != nil {
			return err
		}
		l.ResumeErasure(request.Volume, garbage)
		response.Deleted, response.CopyLinks = metadata.NewNeedleSet(roaring.And(garbage, requested)), links
		if request.FollowsLinks {
			if response.IndirectLinks, err = view.FollowCopyLinks(links, protocol.MaxCopyLinkBatch); err != nil {
				return err
			}
		}
		if volume == nil { // a disk may still report it
			volume = &state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Volume: cluster.Volume{ID: request.Volume}}}
		}
		response.Garbage, response.SettledCount = metadata.NewNeedleSet(planner.ListGarbage(volume, garbage)), volume.SettledCount
		purgeable, err := l.ListPurgeableNeedles(view, volume)
		if err != nil {
			return err
		}
		response.Purgeable, response.NamesAttempts = metadata.NewNeedleSet(purgeable), volume.Volume.StoredWriter != 0
		l.state.ReadTopology(func(topology *replicated.Topology) {
			response.Shards = topology.DescribeVolume(volume.Volume.ListWriteReplicas(l.options.Endpoint.Site), volume).Sources
		})
		if response.UnreplayedLog, err = l.findUnreplayedLog(view, volume); err != nil {
			return err
		}
		response.Blocker, err = l.findPurgeBlocker(view, volume)
		response.Blocker = cmp.Or(response.Blocker, response.UnreplayedLog)
		if l.isAllocatedAfterRestore(volume) { // Blocker stays: the gateway may know the first attempt of a repeated upload
			response.UnreplayedLog = ""
		}
		return err
	})
	response.HasOtherFiles = response.Blocker != ""
	return response, err
}

// findEarlierDeletes serves protocol.FindEarlierDeletes. A merged tombstone never looks older than it is.
func (l *leader) findEarlierDeletes(ctx context.Context, request protocol.EarlierDeletesRequest) (response protocol.NeedleList, err error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	slices.SortFunc(request.Needles, func(left, right cluster.NeedleKey) int { return cmp.Compare(left.Volume, right.Volume) })
	err = l.state.View(func(view state.View) (err error) {
		var tombstones, later *roaring.Bitmap
		for index, key := range request.Needles {
			if index == 0 || key.Volume != request.Needles[index-1].Volume {
				if tombstones, later, err = view.GetTrash(key.Volume, request.BeforeUnix, math.MaxInt64); err != nil {
					return err
				}
			}
			if tombstones.Contains(uint32(key.Sequence)) && !later.Contains(uint32(key.Sequence)) {
				response.Needles = append(response.Needles, key)
			}
		}
		return nil
	})
	return response, err
}

// commitCopyLinks returns once both sites have the request's links.
func (l *leader) commitCopyLinks(ctx context.Context, request protocol.DeleteNeedlesRequest) error {
	meta, err := l.state.GetUsableMeta()
	if err = cmp.Or(err, l.checkWritable()); err != nil {
		return err
	}
	if meta.ClusterVersion < cluster.Version3 || len(request.Needles) > 0 || len(request.CopyLinks) > protocol.MaxCopyLinkBatch {
		return errcode.Errorf(errcode.Invalid, "request has %d copy links and %d needles under cluster version %d, expected at most %d links, no needles and version 3",
			len(request.CopyLinks), len(request.Needles), meta.ClusterVersion, protocol.MaxCopyLinkBatch)
	}
	result, err := l.state.Propose(ctx, state.DeleteNeedles{CopyLinks: request.CopyLinks})
	if err != nil {
		return err
	}
	return l.sender.AwaitConfirmation(ctx, result.OutboxEnd)
}

func (l *leader) listWriterVolumes(ctx context.Context, request protocol.VolumeIDList) (response protocol.WriterVolumes, _ error) {
	if _, err := l.state.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	isListed := map[cluster.ProcessID]bool{}
	for _, id := range request.Volumes {
		volume, err := l.state.GetVolume(id)
		if err != nil {
			return response, err
		}
		writer := getWriterProcess(volume)
		if id.GetIncarnation().GetSite() != l.options.Endpoint.Site || isListed[writer] {
			continue
		}
		written, err := l.listVolumesOfWriter(writer)
		if err != nil {
			return response, err
		}
		response.Volumes, isListed[writer] = append(response.Volumes, written...), true
	}
	hasUnnamedParts, scanError := collector.HasUnnamedParts(ctx, collectedSite{l}, response.Volumes)
	if response.MayHaveUnnamedParts = hasUnnamedParts || scanError != nil; scanError != nil {
		response.ScanProblem = scanError.Error()
	}
	return response, nil
}
