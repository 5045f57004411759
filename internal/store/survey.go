package store

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// maxSurveyVolumes keeps a page's tombstones within a few megabytes.
const maxSurveyVolumes = 100

// surveyStore serves rpc.SurveyStore.
func (s *Store) surveyStore(ctx context.Context, request rpc.PageRequest) (response rpc.SurveyStoreResponse, err error) {
	for _, disk := range s.disks {
		if err := disk.AwaitMount(ctx); err != nil {
			return response, err
		}
	}
	var ids []cluster.VolumeID
	for key := range s.catalog.volumes.Range {
		if id := key.(cluster.VolumeID); id >= request.Start {
			ids = append(ids, id)
		}
	}
	if slices.Sort(ids); len(ids) > maxSurveyVolumes {
		ids, response.PageEnd = ids[:maxSurveyVolumes], rpc.PageEnd{Next: ids[maxSurveyVolumes], More: true}
	}
	for _, id := range ids {
		if held := s.catalog.findVolume(id); held != nil {
			response.Volumes = append(response.Volumes, s.surveyVolume(held))
		}
	}
	return response, nil
}

func (s *Store) surveyVolume(held *heldVolume) rpc.SurveyedVolume {
	surveyed := rpc.SurveyedVolume{ID: held.id}
	for _, stored := range *held.copies.Load() {
		info := stored.GetInfo()
		var needleCount cluster.Sequence
		switch {
		case info.Original:
			acknowledgedCount, _ := s.claims.revokeClaim(info.Copy, errFenced)
			needleCount = max(acknowledgedCount, stored.GetState().IntactEnd)
		case info.Form == cluster.Replica:
			needleCount = stored.GetState().End
		default:
			needleCount = info.Stripe.Bounds[cluster.DataFragments]
		}
		if !stored.IsDamaged() {
			surveyed.IsIntact, surveyed.Salt, surveyed.NeedleCount = true, info.Salt, max(surveyed.NeedleCount, needleCount)
		}
	}
	tombstones := roaring.New()
	for sequence := range surveyed.NeedleCount {
		if held.lease.IsDeleted(sequence) {
			tombstones.Add(uint32(sequence))
		}
	}
	if !tombstones.IsEmpty() {
		surveyed.Tombstones, _ = tombstones.ToBytes() // writes to memory
	}
	return surveyed
}
