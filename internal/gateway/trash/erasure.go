package trash

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxConcurrentVolumes = 64
	storeTimeout         = 3 * time.Second
)

// remains is what both sites still have of one volume.
type remains struct {
	deleted, stored *roaring.Bitmap
	hasDeletedParts bool
	contents        []protocol.ContentKey
	// obstacle describes a file that could not be examined, and so may have any needle.
	obstacle string
}

// CheckErasure calls an object erased only if every recorded shard of both sites has just been found without it.
func (s *Service) CheckErasure(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, verified, err := s.verifyIDs(texts)
	if err != nil {
		return nil, err
	}
	idsByVolume := map[cluster.VolumeID][]verifiedID{}
	for _, id := range verified {
		idsByVolume[id.Needle.Volume] = append(idsByVolume[id.Needle.Volume], id)
	}
	var volumes errgroup.Group
	volumes.SetLimit(maxConcurrentVolumes)
	for volume, ids := range idsByVolume {
		volumes.Go(func() error { return s.checkVolume(ctx, volume, ids) })
	}
	if err := volumes.Wait(); err != nil {
		return nil, err
	}
	erasedManifests := slices.DeleteFunc(verified, func(id verifiedID) bool { return !id.IsManifest || id.outcome.State != protocol.ObjectErased })
	return outcomes, s.checkParts(ctx, erasedManifests)
}

func (s *Service) checkVolume(ctx context.Context, volume cluster.VolumeID, ids []verifiedID) error {
	sequences := roaring.New()
	for _, id := range ids {
		sequences.Add(uint32(id.Needle.Sequence))
	}
	found, err := s.findRemains(ctx, volume, sequences)
	if err != nil {
		return err
	}
	for _, id := range ids {
		switch sequence, outcome := uint32(id.Needle.Sequence), id.outcome; {
		case !found.deleted.Contains(sequence) && !s.Objects.ExpiryClock.IsExpired(id.ID):
			outcome.State = protocol.ObjectLive
		case found.stored.Contains(sequence):
			outcome.State, outcome.Detail = protocol.ObjectPending, "deleted, but its bytes are still on a disk"
		case found.obstacle != "":
			outcome.State, outcome.Detail = protocol.ObjectPending, found.obstacle
		default:
			outcome.State = protocol.ObjectErased
		}
	}
	return s.checkDuplicates(ctx, volume, slices.DeleteFunc(ids, func(id verifiedID) bool { return id.IsManifest || id.outcome.State != protocol.ObjectErased }))
}

// checkDuplicates looks for the losing attempts of hedged or repeated appends. They are deleted at once, but erased only
// with their own volumes.
func (s *Service) checkDuplicates(ctx context.Context, volume cluster.VolumeID, erased []verifiedID) error {
	if len(erased) == 0 {
		return nil
	}
	directory := s.Directory
	if volume.GetIncarnation().GetSite() != directory.Site {
		directory = s.PeerDirectory
	}
	concurrent, err := rpc.CallDirectory(ctx, directory, protocol.ListConcurrentVolumes, volume)
	if err != nil {
		return fmt.Errorf("directory of site %s: %w", directory.Site, err)
	}
	contents := make([]protocol.ContentKey, len(erased))
	for index, id := range erased {
		contents[index] = protocol.ContentKey{RecordLength: int64(objects.NewProbe(id.ID).Layout.GetRecordLength()), Checksum: id.Checksum}
		if concurrent.PendingNode != "" {
			id.outcome.State, id.outcome.Detail = protocol.ObjectPending, fmt.Sprintf("gateway %s may have yet to delete a duplicate of it", concurrent.PendingNode)
		}
	}
	for _, other := range concurrent.Volumes {
		found, err := s.findRemains(ctx, other, roaring.New(), contents...)
		if err != nil {
			return err
		}
		for index, id := range erased {
			if slices.Contains(found.contents, contents[index]) {
				id.outcome.State, id.outcome.Detail = protocol.ObjectPending, fmt.Sprintf("volume %s has a deleted duplicate of it", other)
			} else if found.obstacle != "" {
				id.outcome.State, id.outcome.Detail = protocol.ObjectPending, fmt.Sprintf("volume %s may have a duplicate of it: %s", other, found.obstacle)
			}
		}
	}
	return nil
}

// checkParts handles large objects whose manifests are erased, so that nothing names their parts any more. The same
// process wrote those, so they are erased if no volume of that process has a deleted or abandoned part.
func (s *Service) checkParts(ctx context.Context, manifests []verifiedID) error {
	if len(manifests) == 0 {
		return nil
	}
	var request protocol.VolumeIDList
	for _, id := range manifests {
		request.Volumes = append(request.Volumes, id.Needle.Volume)
	}
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		written, err := rpc.CallDirectory(ctx, directory, protocol.ListWriterVolumes, request)
		if err != nil {
			return fmt.Errorf("directory of site %s: %w", directory.Site, err)
		}
		mayRemain := written.MayHaveUnnamedParts
		for index := 0; index < len(written.Volumes) && !mayRemain; index++ {
			found, err := s.findRemains(ctx, written.Volumes[index], roaring.New())
			if err != nil {
				return err
			}
			mayRemain = found.hasDeletedParts || found.obstacle != ""
		}
		for _, id := range manifests {
			if mayRemain && slices.Contains(written.Volumes, id.Needle.Volume) {
				id.outcome.State, id.outcome.Detail = protocol.ObjectPending, "a volume of its gateway may still have one of its parts"
			}
		}
	}
	return nil
}

func (s *Service) findRemains(ctx context.Context, volume cluster.VolumeID, sequences *roaring.Bitmap, contents ...protocol.ContentKey) (remains, error) {
	located, err := s.locateDeleted(ctx, volume, sequences)
	found := remains{deleted: located.Deleted.ToBitmap(), stored: roaring.New()}
	if located.HasOtherFiles {
		found.obstacle = "a job is rewriting its volume, a disk with a copy is detached, or a disk has yet to report its files"
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	request := protocol.FindStoredNeedlesRequest{Volume: volume, Needles: metadata.NewNeedleSet(sequences), Contents: contents}
	for _, shard := range located.Shards {
		stored, _ := rpc.Call(ctx, s.Directory.Client, shard.Endpoint, protocol.FindStoredNeedles, request)
		if !slices.Contains(stored.Shards, shard.Report.Info.Shard) {
			found.obstacle = fmt.Sprintf("store %s in site %s did not confirm copy %s", shard.Endpoint.Address, shard.Endpoint.Site, shard.Report.Info.Shard)
			break
		}
		found.stored.Or(stored.Needles.ToBitmap())
		found.contents = append(found.contents, stored.Contents...)
		found.hasDeletedParts = found.hasDeletedParts || stored.HasDeletedParts
	}
	return found, err
}
