package store

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// maxSurveyVolumes keeps a page's tombstones within a few megabytes.
const maxSurveyVolumes = 100

// surveyStore serves rpc.SurveyStore.
func (s *Store) surveyStore(ctx context.Context, request rpc.PageRequest) (response rpc.SurveyStoreResponse, err error) {
	for _, disk := range s.ListDisks() {
		if err := disk.AwaitMount(ctx); err != nil {
			return response, err
		}
	}
	ids := s.leases.ListVolumes()
	start, _ := slices.BinarySearch(ids, request.Start)
	if ids = ids[start:]; len(ids) > maxSurveyVolumes {
		ids, response.PageEnd = ids[:maxSurveyVolumes], rpc.PageEnd{Next: ids[maxSurveyVolumes], More: true}
	}
	for _, id := range ids {
		response.Volumes = append(response.Volumes, s.surveyVolume(id))
	}
	return response, nil
}

func (s *Store) surveyVolume(id cluster.VolumeID) rpc.SurveyedVolume {
	copies := s.ListCopies(id)
	surveyed := rpc.SurveyedVolume{ID: id, IsRemoved: len(copies) == 0}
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
		surveyed.Tombstones = rpc.EncodeBitmap(tombstones)
	}
	return surveyed
}
