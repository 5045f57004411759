package outcomes

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// maxFinalVolumes bounds the volumes of one writer that count as open at its exit. An import dates every seal anew.
	maxFinalVolumes = 32
	// responseLagNeedleCount is how many needles below a volume's MinLength may have been durable without a response.
	responseLagNeedleCount = 64
	volumeScanPageSize     = 4096
)

// untrackedVolumes has the volumes from before cluster version 4 whose last needles are unrecorded.
type untrackedVolumes struct {
	mutex     sync.Mutex
	isScanned bool
	volumes   []state.UnsettledVolume
}

// recordUntrackedVolumes records the last needles of each writer that ended before cluster version 4, since it may have crashed.
func (r *Recorder) recordUntrackedVolumes(ctx context.Context) error {
	volumes, err := r.listUntrackedVolumes()
	if err != nil {
		return err
	}
	var isRecorded sync.Map
	err = settleConcurrently(ctx, volumes, func(ctx context.Context, id cluster.VolumeID) error {
		err := r.recordLastNeedles(ctx, id)
		if err == nil {
			isRecorded.Store(id, true)
		}
		return err
	})
	r.untracked.mutex.Lock()
	defer r.untracked.mutex.Unlock()
	r.untracked.volumes = slices.DeleteFunc(r.untracked.volumes, func(volume state.UnsettledVolume) bool {
		_, isFound := isRecorded.Load(volume.ID)
		return isFound
	})
	return err
}

// listUntrackedVolumes returns the first page, and scans the volumes once in a term. No volume becomes untracked after the commit of cluster version 4.
func (r *Recorder) listUntrackedVolumes() (_ []state.UnsettledVolume, err error) {
	r.untracked.mutex.Lock()
	defer r.untracked.mutex.Unlock()
	if meta := r.State.GetMeta(); !r.untracked.isScanned && meta.IsImported() {
		r.untracked.volumes, err = r.scanUntrackedVolumes(meta)
		r.untracked.isScanned = err == nil
	}
	return slices.Clone(r.untracked.volumes[:min(len(r.untracked.volumes), volumeScanPageSize)]), err
}

// scanUntrackedVolumes selects those of this site that were open when their writers created their last volumes, and
// all whose writer is unknown.
func (r *Recorder) scanUntrackedVolumes(meta state.Meta) (selected []state.UnsettledVolume, _ error) {
	type candidate struct {
		state.UnsettledVolume
		createdUnix, sealedUnix int64
		isRecorded              bool
	}
	candidates, lastCreatedUnix := map[cluster.ProcessID][]candidate{}, map[cluster.ProcessID]int64{}
	for start, hasMore := cluster.VolumeID(0), true; hasMore; {
		if err := r.State.View(func(view state.View) error {
			ids, err := view.ListVolumeIDs(start, volumeScanPageSize)
			hasMore = len(ids) == volumeScanPageSize
			for _, id := range ids {
				if start = id + 1; id.GetIncarnation().GetSite() != meta.Incarnation.GetSite() {
					continue
				}
				volume, err := view.GetVolume(id)
				if err != nil {
					return err
				}
				writer := volume.Volume.WriterProcess
				lastCreatedUnix[writer] = max(lastCreatedUnix[writer], volume.Volume.CreatedUnix)
				if volume.Sealed && !volume.TracksOutcomes && volume.FinalLength > 0 {
					candidates[writer] = append(candidates[writer], candidate{
						UnsettledVolume: state.UnsettledVolume{ID: id, WriterNode: volume.Volume.WriterNode, WriterProcess: writer},
						createdUnix:     volume.Volume.CreatedUnix, sealedUnix: meta.CorrectBackdating(volume.SealedUnix), isRecorded: volume.RecordedTailEnd >= volume.FinalLength,
					})
				}
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	for _, writer := range slices.Sorted(maps.Keys(candidates)) {
		final := candidates[writer]
		if writer != 0 {
			final = slices.DeleteFunc(final, func(c candidate) bool { return c.sealedUnix+clockMarginSeconds < lastCreatedUnix[writer] })
			slices.SortFunc(final, func(left, right candidate) int {
				return cmp.Or(cmp.Compare(right.createdUnix, left.createdUnix), cmp.Compare(right.ID, left.ID))
			})
			final = final[:min(len(final), maxFinalVolumes)]
		}
		for _, volume := range final {
			if !volume.isRecorded {
				selected = append(selected, volume.UnsettledVolume)
			}
		}
	}
	return selected, nil
}

// recordLastNeedles omits the parts of live manifests. A part names no declared size, so it delays the erasure of every large object.
func (r *Recorder) recordLastNeedles(ctx context.Context, id cluster.VolumeID) error {
	volume, request, err := r.newHeaderRequest(id)
	if err != nil || volume == nil || volume.Empty || volume.IsSummary || volume.IsExpired() {
		return err
	}
	request.IncludesAttributes, request.Holders = false, append(r.listLocalHolders(volume.Shards...), r.listRemoteHolders(ctx, volume)...)
	request.Start = max(volume.FinalLength-min(volume.FinalLength, maxRestoredTail), volume.MinLength-min(volume.MinLength, responseLagNeedleCount))
	report := protocol.OutcomeReport{Writer: volume.Volume.WriterProcess, Counts: []metadata.SettledCount{{Volume: id, NeedleCount: volume.FinalLength, IsTail: true}}}
	var parts []objectid.ID
	for hasMore := true; hasMore; {
		response, err := r.readHeaders(ctx, request)
		if err != nil {
			return err
		}
		for _, header := range response.Headers {
			if header.Kind == needle.KindPart {
				parts = append(parts, objectid.FromHeader(header))
			} else {
				report.Needles = append(report.Needles, metadata.UnacknowledgedNeedle{ID: objectid.FromHeader(header).FormatUnsigned()})
			}
		}
		request.Start, hasMore = response.Next, response.More
	}
	deletedParts, err := r.listDeletedParts(volume.Volume, parts)
	if report.Needles = append(report.Needles, deletedParts...); err != nil {
		return err
	}
	_, err = r.State.Propose(ctx, state.SettleNeedles(report)) // unlike settleNeedles, it adds no uncertainty: a recount covers these volumes
	return err
}

// listDeletedParts fails until the search for abandoned parts has deleted those that no live manifest names.
func (r *Recorder) listDeletedParts(volume cluster.Volume, parts []objectid.ID) (deleted []metadata.UnacknowledgedNeedle, _ error) {
	if len(parts) == 0 {
		return nil, nil
	} else if !r.HasSweptWriter(volume.WriterProcess) {
		return nil, fmt.Errorf("volume %s awaits the search for abandoned parts", volume.ID)
	}
	err := r.State.View(func(view state.View) error {
		garbage, origin := garbageCache{}, metadata.UploadOrigin{PartGroup: metadata.HashPartGroup(metadata.UnknownObjectSize)}
		for _, part := range parts {
			if isDeleted, err := garbage.isGarbage(view, part.Needle); err != nil {
				return err
			} else if isDeleted {
				deleted = append(deleted, metadata.UnacknowledgedNeedle{ID: part.FormatUnsigned(), Origin: origin})
			}
		}
		return nil
	})
	return deleted, err
}
