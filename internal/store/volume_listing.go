package store

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// maxListedVolumes keeps a page's tombstones within a few megabytes.
const maxListedVolumes = 100

// listStoreVolumes serves protocol.ListStoreVolumes.
func (s *Store) listStoreVolumes(ctx context.Context, request protocol.PageRequest) (response protocol.ListStoreVolumesResponse, err error) {
	s.diskMutex.RLock()
	response.Node, response.RefusedDisks = s.node.Name, s.refusedDisks
	s.diskMutex.RUnlock()
	for _, disk := range s.ListDisks() {
		if err := disk.AwaitMount(ctx); err != nil {
			return response, err
		}
	}
	ids := s.leases.ListVolumes()
	start, _ := slices.BinarySearch(ids, request.Start)
	if ids = ids[start:]; len(ids) > maxListedVolumes {
		ids, response.PageEnd = ids[:maxListedVolumes], protocol.PageEnd{Next: ids[maxListedVolumes], More: true}
	}
	for _, id := range ids {
		response.Volumes = append(response.Volumes, s.describeVolume(id))
	}
	return response, nil
}

func (s *Store) describeVolume(id cluster.VolumeID) protocol.ListedVolume {
	shards := s.ListShards(id)
	listed := protocol.ListedVolume{ID: id, IsRemoved: len(shards) == 0}
	for _, stored := range shards {
		info := stored.GetInfo()
		listed.ExpiresUnix = max(listed.ExpiresUnix, info.ExpiresUnix)
		listed.StoredWriter = max(listed.StoredWriter, info.StoredWriter)
		var needleCount cluster.Sequence
		switch {
		case info.WriteReplica:
			needleCount = max(s.claims.revokeClaim(stored.getName(), errFenced).acknowledgedCount, stored.GetState().IntactEnd)
		case info.Form == cluster.Replica:
			needleCount = stored.GetState().End
		default:
			needleCount = info.Stripe.GetLength()
		}
		if !stored.IsDamaged() {
			listed.IsIntact, listed.Salt, listed.NeedleCount = true, info.Salt, max(listed.NeedleCount, needleCount)
		} else if listed.Salt == 0 {
			listed.Salt = info.Salt
		}
	}
	if tombstones := s.leases.GetTombstones(id); !tombstones.IsEmpty() {
		listed.Tombstones = metadata.EncodeBitmap(tombstones)
	}
	return listed
}
