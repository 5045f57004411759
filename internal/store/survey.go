package store

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// maxSurveyVolumes keeps a page's tombstones within a few megabytes.
const maxSurveyVolumes = 100

// surveyStore serves protocol.SurveyStore.
func (s *Store) surveyStore(ctx context.Context, request protocol.PageRequest) (response protocol.SurveyStoreResponse, err error) {
	for _, disk := range s.ListDisks() {
		if err := disk.AwaitMount(ctx); err != nil {
			return response, err
		}
	}
	ids := s.leases.ListVolumes()
	start, _ := slices.BinarySearch(ids, request.Start)
	if ids = ids[start:]; len(ids) > maxSurveyVolumes {
		ids, response.PageEnd = ids[:maxSurveyVolumes], protocol.PageEnd{Next: ids[maxSurveyVolumes], More: true}
	}
	for _, id := range ids {
		response.Volumes = append(response.Volumes, s.surveyVolume(id))
	}
	return response, nil
}

func (s *Store) surveyVolume(id cluster.VolumeID) protocol.SurveyedVolume {
	copies := s.ListCopies(id)
	surveyed := protocol.SurveyedVolume{ID: id, IsRemoved: len(copies) == 0}
	for _, stored := range copies {
		info := stored.GetInfo()
		surveyed.ExpiresUnix = max(surveyed.ExpiresUnix, info.ExpiresUnix)
		var needleCount cluster.Sequence
		switch {
		case info.Original:
			needleCount = max(s.claims.revokeClaim(stored.getName(), errFenced).acknowledgedCount, stored.GetState().IntactEnd)
		case info.Form == cluster.Replica:
			needleCount = stored.GetState().End
		default:
			needleCount = info.Stripe.Bounds[cluster.DataFragments]
		}
		if !stored.IsDamaged() {
			surveyed.IsIntact, surveyed.Salt, surveyed.NeedleCount = true, info.Salt, max(surveyed.NeedleCount, needleCount)
		} else if surveyed.Salt == 0 {
			surveyed.Salt = info.Salt
		}
	}
	if tombstones := s.leases.GetTombstones(id); !tombstones.IsEmpty() {
		surveyed.Tombstones = metadata.EncodeBitmap(tombstones)
	}
	return surveyed
}
