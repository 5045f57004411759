package trash

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// listPartGroups returns the groups that would have the parts of a failed upload of the same content.
func listPartGroups(id objectid.ID) []cluster.NeedleKey {
	if !id.IsManifest {
		return nil
	}
	return []cluster.NeedleKey{
		metadata.NewGroupKey(metadata.ContentGroupVolume, metadata.HashPartGroup(id.Size)),
		metadata.NewGroupKey(metadata.ContentGroupVolume, metadata.HashPartGroup(metadata.UnknownObjectSize)),
	}
}

// checkUnacknowledgedParts checks each part group of the erased owners once.
func (s *Service) checkUnacknowledgedParts(ctx context.Context, owners []verifiedID, members map[cluster.NeedleKey][]objectid.ID) (err error) {
	causes := map[cluster.NeedleKey]string{}
	for _, owner := range owners {
		for _, group := range listPartGroups(owner.ID) {
			if owner.outcome.State != protocol.ObjectErased {
				break
			}
			if _, isChecked := causes[group]; !isChecked {
				if causes[group], err = s.findAbandonedPart(ctx, members[group]); err != nil {
					return err
				}
			}
			if causes[group] != "" {
				owner.markPending("a failed upload of the same or an undeclared size may have left a part %s", causes[group])
			}
		}
	}
	return nil
}

// findAbandonedPart returns "" if each of ids is erased, or belongs to a live manifest.
func (s *Service) findAbandonedPart(ctx context.Context, ids []objectid.ID) (cause string, _ error) {
	parts := make([]verifiedID, len(ids))
	for index, id := range ids {
		parts[index] = verifiedID{id, &protocol.ObjectOutcome{}}
	}
	if cause, err := s.findPendingPart(ctx, parts); cause != "" || err != nil {
		return cause, err
	}
	parts = slices.DeleteFunc(parts, func(part verifiedID) bool { return part.outcome.State != protocol.ObjectLive })
	var liveVolumes [2][]cluster.VolumeID
	for _, part := range parts {
		volume := part.Needle.Volume
		if site := volume.GetIncarnation().GetSite(); !slices.Contains(liveVolumes[site], volume) {
			liveVolumes[site] = append(liveVolumes[site], volume)
		}
	}
	for _, volumes := range liveVolumes {
		if len(volumes) == 0 {
			continue
		}
		directory := s.getWriterDirectory(volumes[0])
		written, err := rpc.CallDirectory(ctx, directory, protocol.ListWriterVolumes, protocol.VolumeIDList{Volumes: volumes})
		if err != nil {
			return "", fmt.Errorf("directory of site %s: %w", directory.Site, err)
		}
		if written.ScanProblem != "" {
			return "whose search failed: " + written.ScanProblem, nil
		}
		if written.MayHaveUnnamedParts {
			return "that is not deleted yet: wait for the next search, or run \"admin compact --all\"", nil
		}
	}
	// The collector may have deleted a live part just before that search.
	return s.findPendingPart(ctx, parts)
}

// findPendingPart sets the outcomes of parts, and describes the first pending one.
func (s *Service) findPendingPart(ctx context.Context, parts []verifiedID) (cause string, _ error) {
	_, err := s.checkObjects(ctx, parts, true)
	for _, part := range parts {
		if part.outcome.State == protocol.ObjectPending {
			return fmt.Sprintf("in volume %s: %s", part.Needle.Volume, part.outcome.Detail), err
		}
	}
	return "", err
}
