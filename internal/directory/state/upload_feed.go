package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// The feed of uploads is derived from the reports of outcomes. See journal/decisions/directory/upload-feed.md.

// maxUploadRangeLength bounds what one range adds to a page.
const maxUploadRangeLength = 1000

// listUnacknowledgedUploads covers the objects whose IDs a client may have, although no report counts them: those of a
// crashed gateway, and those that a repeated upload returns.
func listUnacknowledgedUploads(needles []metadata.UnacknowledgedNeedle) (uploads []metadata.UploadRange) {
	for _, needle := range needles {
		id, err := objectid.Parse(needle.ID)
		if err != nil || id.IsNamed() || !needle.Origin.IsObject() {
			continue
		}
		start := id.Needle
		if last := len(uploads) - 1; last < 0 || uploads[last].Volume != start.Volume || uploads[last].End != start.Sequence || start.Sequence-uploads[last].Start == maxUploadRangeLength {
			uploads = append(uploads, metadata.UploadRange{Volume: start.Volume, Start: start.Sequence})
		}
		last := &uploads[len(uploads)-1]
		if last.End = start.Sequence + 1; !slices.Contains(last.Tenants, id.Tenant) {
			last.Tenants = append(last.Tenants, id.Tenant)
		}
	}
	return uploads
}

// appendSettledUploads covers the acknowledged objects of count. start is the volume's previous count.
func appendSettledUploads(uploads []metadata.UploadRange, start cluster.Sequence, count metadata.SettledCount) []metadata.UploadRange {
	var tenants []cluster.TenantID
	for _, usage := range count.Usage {
		for _, counter := range usage.Counters {
			if usage.End > start && !count.IsFromHeaders {
				tenants = append(tenants, counter.Key.Tenant)
			}
		}
	}
	slices.Sort(tenants)
	for tenants = slices.Compact(tenants); len(tenants) > 0 && start < count.NeedleCount; start += maxUploadRangeLength {
		uploads = append(uploads, metadata.UploadRange{Volume: count.Volume, Start: start, End: min(start+maxUploadRangeLength, count.NeedleCount), Tenants: tenants})
	}
	return uploads
}

func (t *transaction) recordUploads(uploads []metadata.UploadRange) {
	if len(uploads) == 0 || t.meta.ClusterVersion < cluster.Version6 {
		return
	}
	added := metadata.SyncRecords{DeleteRecords: []metadata.DeleteRecord{
		{Request: metadata.DeleteRequest{Uploads: uploads}, Site: t.meta.Incarnation.GetSite(), LatestUnixMilli: t.nowUnix * 1000},
	}}
	t.numberHistoryRecords(&added)
	t.mergeHistory(added)
	t.appendOutbox(added)
}
