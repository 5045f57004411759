package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// fenceDelay outlasts every lease that was granted without a fence, on a store whose clock is slower too.
const fenceDelay = protocol.LeaseDuration + protocol.LeaseDuration/20

// sweep collects the parts of writers.
type sweep struct {
	site    Site
	writers []cluster.ProcessID
	// volumes lists the writers' volumes up to nextVolume.
	volumes    []cluster.VolumeID
	nextVolume cluster.VolumeID
}

func (s *sweep) addVolumes(volumesByWriter map[cluster.ProcessID][]cluster.VolumeID) {
	for _, writer := range s.writers {
		s.volumes = append(s.volumes, volumesByWriter[writer]...)
	}
}

// deleteAbandonedParts deletes the parts that no manifest names after their uploads have ended or been fenced.
func (s *sweep) deleteAbandonedParts(ctx context.Context) ([]cluster.NeedleKey, error) {
	candidates, err := s.listUnnamedParts(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.fenceUploads(ctx, candidates); err != nil || len(candidates) == 0 {
		return nil, err
	}
	// An upload may have been acknowledged since the first search, with its manifest in a new volume.
	added, _, err := s.site.ListVolumes(ctx, s.nextVolume)
	if err != nil {
		return nil, err
	}
	s.addVolumes(added)
	unnamed, err := s.listUnnamedParts(ctx)
	if err != nil {
		return nil, err
	}
	var abandoned []cluster.NeedleKey
	for part := range candidates {
		if unnamed[part] != nil {
			abandoned = append(abandoned, part)
		}
	}
	return abandoned, s.site.DeleteNeedles(ctx, abandoned)
}

// partSet maps parts to their volumes.
type partSet map[cluster.NeedleKey]*cluster.Volume

// fenceUploads removes the parts of uploads in progress from candidates. Once it returns, no manifest that is appended
// later can be acknowledged with any of the remaining ones.
func (s *sweep) fenceUploads(ctx context.Context, candidates partSet) error {
	isWriterGone := map[cluster.ProcessID]bool{}
	var fences []cluster.NeedleKey
	for part, volume := range candidates {
		if _, isKnown := isWriterGone[volume.WriterProcess]; !isKnown {
			inUse, isGone, err := s.site.ListPartsInUse(ctx, *volume)
			if err != nil {
				return fmt.Errorf("ask node %s for its uploads: %w", volume.WriterNode, err)
			}
			isWriterGone[volume.WriterProcess] = isGone
			for _, used := range inUse {
				delete(candidates, used)
			}
		}
		if isWriterGone[volume.WriterProcess] {
			fences = append(fences, part.GetUploadFence())
		}
	}
	if len(fences) == 0 {
		return nil
	}
	if err := s.site.DeleteNeedles(ctx, fences); err != nil {
		return fmt.Errorf("fence uploads: %w", err)
	}
	wakeup.Sleep(ctx, fenceDelay)
	return ctx.Err()
}

// listUnnamedParts fails unless the kind of every live needle is known and every live manifest is readable.
func (s *sweep) listUnnamedParts(ctx context.Context) (partSet, error) {
	parts := partSet{}
	var named []cluster.NeedleKey
	for _, id := range s.volumes {
		volume, err := s.site.GetVolume(ctx, id)
		if err != nil {
			return nil, err
		}
		created := volume.Volume
		err = s.scanVolume(ctx, volume, func(page protocol.ScanPartsResponse) {
			for _, sequence := range page.Parts {
				parts[cluster.NeedleKey{Volume: id, Sequence: sequence}] = &created
			}
			named = append(named, page.NamedParts...)
		})
		if err != nil {
			return nil, fmt.Errorf("volume %s: %w", id, err)
		}
	}
	for _, part := range named {
		delete(parts, part)
	}
	return parts, nil
}

// scanVolume asks the holders in turn until each live needle has been examined by one of them.
func (s *sweep) scanVolume(ctx context.Context, volume Volume, visit func(protocol.ScanPartsResponse)) error {
	remaining := roaring.New()
	remaining.AddRange(0, uint64(cluster.FirstUploadFence))
	removeFrom := func(end cluster.Sequence) { remaining.RemoveRange(uint64(end), uint64(cluster.FirstUploadFence)) }
	hasLength := volume.IsLengthConfirmed
	if hasLength {
		removeFrom(volume.Length)
	}
	remaining.AndNot(volume.Tombstones)
	writeReplicas := slices.Concat(volume.WriteReplicas[0][:], volume.WriteReplicas[1][:])
	var failure error
	for _, store := range volume.Holders {
		for hasProgress := true; hasProgress && !remaining.IsEmpty(); {
			page, err := s.site.ScanParts(ctx, store, protocol.ScanPartsRequest{Volume: volume.ID, WriteReplicas: writeReplicas, Needles: metadata.EncodeBitmap(remaining)})
			examined, decodeErr := metadata.DecodeBitmap(page.Examined)
			if err = cmp.Or(err, decodeErr); err != nil {
				failure = err
				break
			}
			if page.AcknowledgedEnd != nil {
				hasLength = true
				removeFrom(*page.AcknowledgedEnd)
			}
			visit(page)
			hasProgress = remaining.Intersects(examined)
			remaining.AndNot(examined)
		}
	}
	remaining.AndNot(volume.Lost)
	switch {
	case !hasLength:
		return errors.Join(errors.New("its length is unconfirmed, so it may have further manifests"), failure)
	case !remaining.IsEmpty():
		return errors.Join(fmt.Errorf("needle %d is unreadable, and may be a manifest", remaining.Minimum()), failure)
	}
	return nil
}
