package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// ambiguity says why the last search may have missed an acknowledged manifest, which a returning disk would restore.
	// Unless isForced is set, no part is deleted then.
	ambiguity error
	isForced  bool
	// needsPeer is set once this site's holders have lacked a live needle.
	needsPeer bool
	// manifestsByAbsentPart has the named parts that the last search did not find.
	manifestsByAbsentPart map[cluster.NeedleKey]cluster.NeedleKey
}

func (s *sweep) addVolumes(volumesByWriter map[cluster.ProcessID][]cluster.VolumeID) {
	writers := s.writers
	if slices.Contains(writers, 0) { // the unknown writer may be one that had no recorded volume before
		writers = slices.Sorted(maps.Keys(volumesByWriter))
	}
	for _, writer := range writers {
		s.volumes = append(s.volumes, volumesByWriter[writer]...)
	}
}

// deleteAbandonedParts deletes the parts that no manifest names after their uploads have ended or been fenced.
func (s *sweep) deleteAbandonedParts(ctx context.Context) ([]cluster.NeedleKey, error) {
	candidates, err := s.listUnnamedParts(ctx)
	if err == nil {
		err = s.reportIncompleteManifests(ctx)
	}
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
	if err := s.checkAmbiguity(len(abandoned)); err != nil {
		return nil, err
	}
	return abandoned, s.deleteParts(ctx, abandoned)
}

func (s *sweep) checkAmbiguity(partCount int) error {
	if partCount == 0 || s.ambiguity == nil || s.isForced {
		return nil
	}
	return fmt.Errorf("%d parts have no manifest, but %w; if no disk with it can return, run `admin compact --all --force`", partCount, s.ambiguity)
}

// findAmbiguity returns an error if the volume may have an acknowledged manifest that no recorded shard holds.
func (v Volume) findAmbiguity() error {
	lost := roaring.AndNot(v.Lost, v.Tombstones)
	if v.IsExact {
		removeNeedlesFrom(lost, v.Length)
	}
	if v.ManifestEnd != nil {
		removeNeedlesFrom(lost, *v.ManifestEnd)
	} else if v.IsLengthConfirmed && !v.IsExact {
		return fmt.Errorf("volume %s may have had one beyond its provisional length", v.ID)
	}
	if !lost.IsEmpty() {
		return fmt.Errorf("the lost needle %d of volume %s may be one", lost.Minimum(), v.ID)
	}
	return nil
}

func removeNeedlesFrom(needles *roaring.Bitmap, end cluster.Sequence) {
	needles.RemoveRange(uint64(end), uint64(cluster.SequenceLimit))
}

// partSet maps parts to their volumes.
type partSet map[cluster.NeedleKey]*cluster.Volume

// fenceUploads removes the parts of uploads in progress from candidates. Once it returns, no manifest that is appended
// later can be acknowledged with any of the remaining ones.
func (s *sweep) fenceUploads(ctx context.Context, candidates partSet) error {
	hasWriterExited := map[cluster.ProcessID]bool{}
	var fences []cluster.NeedleKey
	for part, volume := range candidates {
		if _, isKnown := hasWriterExited[volume.WriterProcess]; !isKnown {
			inUse, isGone, err := s.site.ListPartsInUse(ctx, *volume)
			if err != nil {
				return fmt.Errorf("ask node %s for its uploads: %w", volume.WriterNode, err)
			}
			hasWriterExited[volume.WriterProcess] = isGone
			for _, used := range inUse {
				delete(candidates, used)
			}
		}
		if hasWriterExited[volume.WriterProcess] {
			fences = append(fences, part.WithFlag(cluster.UploadFence))
		}
	}
	if err := s.checkAmbiguity(len(candidates)); err != nil || len(fences) == 0 {
		return err
	}
	if err := s.site.DeleteNeedles(ctx, fences, false); err != nil {
		return fmt.Errorf("fence uploads: %w", err)
	}
	wakeup.Sleep(ctx, fenceDelay)
	return ctx.Err()
}

// listUnnamedParts fails unless the kind of every live needle is known and every live manifest is readable.
func (s *sweep) listUnnamedParts(ctx context.Context) (partSet, error) {
	parts := partSet{}
	var named []cluster.NeedleKey
	s.ambiguity, s.manifestsByAbsentPart = nil, map[cluster.NeedleKey]cluster.NeedleKey{}
	for _, id := range s.volumes {
		volume, err := s.site.GetVolume(ctx, id)
		if err != nil {
			return nil, err
		}
		s.ambiguity = cmp.Or(s.ambiguity, volume.findAmbiguity())
		created := volume.Volume
		err = s.scanVolume(ctx, volume, func(page protocol.ScanPartsResponse) {
			for _, sequence := range page.Parts {
				parts[cluster.NeedleKey{Volume: id, Sequence: sequence}] = &created
			}
			named = append(named, page.NamedParts...)
			for index, sequence := range page.NamingManifests {
				if volume.ManifestEnd == nil || sequence < *volume.ManifestEnd {
					s.manifestsByAbsentPart[page.NamedParts[index]] = cluster.NeedleKey{Volume: id, Sequence: sequence}
				}
			}
		})
		if err != nil {
			return nil, fmt.Errorf("volume %s: %w", id, err)
		}
	}
	maps.DeleteFunc(s.manifestsByAbsentPart, func(part, _ cluster.NeedleKey) bool { return parts[part] != nil })
	for _, part := range named {
		delete(parts, part)
	}
	return parts, nil
}

// scanVolume visits every live needle. The other site supplies those that no holder here has, as in a lost data fragment.
func (s *sweep) scanVolume(ctx context.Context, volume Volume, visit func(protocol.ScanPartsResponse)) error {
	remaining, hasLength, failure := s.scanHolders(ctx, volume, visit)
	if !hasLength {
		return errors.Join(errors.New("its length is unconfirmed, so it may have further manifests"), failure)
	}
	s.needsPeer = s.needsPeer || !remaining.IsEmpty()
	if peerFailure := s.scanPeerHolders(ctx, volume, remaining, visit); !remaining.IsEmpty() {
		return errors.Join(fmt.Errorf("needle %d is unreadable, and may be a manifest", remaining.Minimum()), failure, peerFailure)
	}
	return nil
}

// scanHolders asks this site's holders in turn until each live needle has been examined by one of them, and returns the other needles.
// Without a confirmed length it asks them all, and takes the greatest end: a store may lag, or have been rolled back with its memory.
func (s *sweep) scanHolders(ctx context.Context, volume Volume, visit func(protocol.ScanPartsResponse)) (remaining *roaring.Bitmap, hasLength bool, failure error) {
	remaining = roaring.New()
	remaining.AddRange(0, uint64(cluster.SequenceLimit))
	length, hasLength := volume.Length, volume.IsLengthConfirmed
	if hasLength {
		removeNeedlesFrom(remaining, length)
	}
	remaining.AndNot(volume.Tombstones)
	endCount := 0
	for _, store := range volume.Holders {
		requested, hasEnd := remaining.Clone(), volume.IsLengthConfirmed
		err := s.scanStore(ctx, store, volume, requested, func(page protocol.ScanPartsResponse, examined *roaring.Bitmap) {
			if page.AcknowledgedEnd != nil && !hasEnd {
				endCount++
				length, hasLength, hasEnd = max(length, *page.AcknowledgedEnd), endCount >= volume.GetReadQuorum(store.Site), true
				removeNeedlesFrom(requested, length)
			}
			visit(page)
			remaining.AndNot(examined)
		})
		failure = cmp.Or(err, failure)
	}
	removeNeedlesFrom(remaining, length)
	remaining.AndNot(volume.Lost)
	return remaining, hasLength, failure
}

// scanPeerHolders removes from remaining the needles that a store of the other site has examined. It returns the last failure.
func (s *sweep) scanPeerHolders(ctx context.Context, volume Volume, remaining *roaring.Bitmap, visit func(protocol.ScanPartsResponse)) error {
	if remaining.IsEmpty() {
		return nil
	}
	holders, failure := s.site.ListPeerHolders(ctx, volume.Volume)
	for _, store := range holders {
		err := s.scanStore(ctx, store, volume, remaining, func(page protocol.ScanPartsResponse, _ *roaring.Bitmap) { visit(page) })
		failure = cmp.Or(err, failure)
	}
	return failure
}

// scanStore fetches pages while they have progress, and removes their examined needles from requested.
func (s *sweep) scanStore(ctx context.Context, store cluster.Endpoint, volume Volume, requested *roaring.Bitmap, visit func(_ protocol.ScanPartsResponse, examined *roaring.Bitmap)) error {
	writeReplicas := slices.Concat(volume.ListWriteReplicas(cluster.SiteA), volume.ListWriteReplicas(cluster.SiteB))
	for hasProgress := true; hasProgress && !requested.IsEmpty(); {
		page, err := s.site.ScanParts(ctx, store, protocol.ScanPartsRequest{Volume: volume.ID, WriteReplicas: writeReplicas, Needles: metadata.EncodeBitmap(requested)})
		examined, decodeErr := metadata.DecodeBitmap(page.Examined)
		if err = cmp.Or(err, decodeErr); err != nil {
			return err
		}
		visit(page, examined)
		hasProgress = requested.Intersects(examined)
		requested.AndNot(examined)
	}
	return nil
}
