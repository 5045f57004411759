package state

import (
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// UnsettledVolume is a volume of this site that is open, or longer than its SettledCount, or any volume with an unrecorded tail.
type UnsettledVolume struct {
	ID            cluster.VolumeID  `cbor:"ID"`
	WriterNode    string            `cbor:"WriterNode"`
	WriterProcess cluster.ProcessID `cbor:"WriterProcess"`
	// HasTail is set if Volume.HasUnrecordedTail holds for a shard. With HasOnlyTail nothing else is unsettled, and no writer is named.
	HasTail     bool `cbor:"HasTail,omitempty"`
	HasOnlyTail bool `cbor:"HasOnlyTail,omitempty"`
}

func (v *Volume) isUnsettled() bool {
	return v != nil && v.TracksOutcomes && !v.Empty && (!v.IsLengthConfirmed() || v.SettledCount < v.FinalLength)
}

// HasUnrecordedTail reports whether shard has unrecorded needles beyond the exact length: appends that reached only some stores.
func (v *Volume) HasUnrecordedTail(shard Shard) bool {
	return v.TracksOutcomes && v.IsExact && !v.IsSummary && !v.IsExpired() && shard.End > v.GetUnrecordedTailStart()
}

// GetUnrecordedTailStart returns the first sequence number for which HasUnrecordedTail can hold.
func (v *Volume) GetUnrecordedTailStart() cluster.Sequence {
	return max(v.FinalLength, v.SettledCount, v.RecordedTailEnd)
}

// describeUnsettled returns the zero value unless site has needles of v, which may be nil, to record.
func (v *Volume) describeUnsettled(site cluster.Site) (record UnsettledVolume) {
	if v.isUnsettled() && v.Volume.ID.GetIncarnation().GetSite() == site {
		record = UnsettledVolume{ID: v.Volume.ID, WriterNode: v.Volume.WriterNode, WriterProcess: v.Volume.WriterProcess}
	}
	if v != nil && slices.ContainsFunc(v.Shards, v.HasUnrecordedTail) {
		record.ID, record.HasTail, record.HasOnlyTail = v.Volume.ID, true, record.ID == 0
	}
	return record
}

// indexUnsettledVolume takes the arguments of putVolume.
func (t *transaction) indexUnsettledVolume(previous, volume *Volume) {
	t.dropSettledDeletes(previous, volume)
	site, key := t.meta.Incarnation.GetSite(), makeKey(prefixUnsettledVolume, uint64(volume.Volume.ID))
	switch record := volume.describeUnsettled(site); record {
	case previous.describeUnsettled(site):
	case UnsettledVolume{}:
		t.deleteKey(key)
	default:
		t.setRecord(key, record)
	}
}

// SettleNeedles records the unacknowledged needles of a report, and then raises its counts.
type SettleNeedles protocol.OutcomeReport

func (c SettleNeedles) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	for _, needle := range c.Needles {
		if id, err := objectid.Parse(needle.ID); err == nil && (needle.Origin != (metadata.UploadOrigin{}) || len(needle.Binding) > 0) && needle.Origin.PartGroup == 0 {
			t.setRecord(makeNeedleKey(prefixUndecidedNeedle, id.Needle), needle)
		}
	}
	if links := protocol.OutcomeReport(c).ListLinks(); len(links) > 0 {
		t.mergeCopyLinks(links)
		t.appendOutbox(metadata.SyncRecords{CopyLinks: links})
	}
	t.addUncertainty(c.Uncertainty)
	t.addTenantUncertainty(c.TenantUncertainty)
	uploads := listUnacknowledgedUploads(c.Needles)
	for _, count := range c.Counts {
		switch volume := t.getVolume(count.Volume); {
		case volume == nil || volume.IsSummary || volume.Volume.WriterProcess != c.Writer:
		case count.IsTail:
			t.updateVolume(volume, func(volume *Volume) { volume.RecordedTailEnd = max(volume.RecordedTailEnd, count.NeedleCount) })
		default:
			uploads = appendSettledUploads(uploads, volume.SettledCount, count)
			t.countUploads(volume, count.Usage)
			t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
				if volume.SettledCount = max(volume.SettledCount, count.NeedleCount); !count.IsFromHeaders {
					volume.ReportedCount = max(volume.ReportedCount, count.NeedleCount)
				}
			})
		}
	}
	t.recordUploads(uploads)
	return nil
}

// RecordDuplicates ends the search for the needles' winners. It deletes the record of a duplicate without a winner.
type RecordDuplicates struct {
	Duplicates []metadata.Duplicate `cbor:"Duplicates"`
}

func (c RecordDuplicates) applyTo(t *transaction) error {
	for _, duplicate := range c.Duplicates {
		t.deleteKey(makeNeedleKey(prefixUndecidedNeedle, duplicate.Needle))
		if key := makeNeedleKey(prefixDuplicate, duplicate.Needle); duplicate.Winner == (cluster.NeedleKey{}) {
			t.deleteKey(key)
		} else {
			t.setRecord(key, duplicate)
		}
	}
	return nil
}

// ForgetLinks deletes links in this site only.
type ForgetLinks struct {
	Links []metadata.CopyLink `cbor:"Links"`
}

func (c ForgetLinks) applyTo(t *transaction) error {
	for _, link := range c.Links {
		if id, err := objectid.Parse(link.CopyID); err == nil {
			t.deleteKey(makeCopyLinkKey(prefixCopyLink, link.Object, id.Needle))
		}
	}
	return nil
}

// ListContentLinks returns up to limit links of metadata.ContentGroupVolume. start is nil for the first page, and next after the last.
func (v View) ListContentLinks(start []byte, limit int) (links []metadata.CopyLink, next []byte, err error) {
	prefix := makeKey(prefixCopyLink, uint64(metadata.ContentGroupVolume))
	err = v.scanKeys(prefix, []byte(max(string(start), string(prefix))), func(key, value []byte) (bool, error) {
		if len(links) == limit {
			next = slices.Clone(key)
			return false, nil
		}
		return true, appendDecoded(&links, value)
	})
	return links, next, err
}

func makeNeedleKey(prefix byte, needle cluster.NeedleKey) []byte {
	return makeKey(prefix, uint64(needle.Volume), uint64(needle.Sequence))
}

// ListUnsettledVolumes returns all of them.
func (v View) ListUnsettledVolumes() ([]UnsettledVolume, error) {
	return listRecords[UnsettledVolume](v, prefixUnsettledVolume)
}

// ListUndecidedNeedles returns up to limit needles from start on whose idempotency records may still choose a winner.
// next is zero after the last page.
func (v View) ListUndecidedNeedles(start cluster.NeedleKey, limit int) (_ []metadata.UnacknowledgedNeedle, next cluster.NeedleKey, _ error) {
	return listByNeedle[metadata.UnacknowledgedNeedle](v, prefixUndecidedNeedle, start, limit)
}

// ListDuplicates is ListUndecidedNeedles for those that await the delete of their winners.
func (v View) ListDuplicates(start cluster.NeedleKey, limit int) (_ []metadata.Duplicate, next cluster.NeedleKey, _ error) {
	return listByNeedle[metadata.Duplicate](v, prefixDuplicate, start, limit)
}

func listByNeedle[Record any](view View, prefix byte, start cluster.NeedleKey, limit int) (records []Record, next cluster.NeedleKey, err error) {
	err = scanRecords(view, makeNeedleKey(prefix, start), func(key []byte, record Record) bool {
		if len(records) == limit {
			next = cluster.NeedleKey{Volume: cluster.VolumeID(getKeyPart(key, 0)), Sequence: cluster.Sequence(getKeyPart(key, 1))}
			return false
		}
		records = append(records, record)
		return true
	})
	return records, next, err
}

// trackOpenVolumes runs at the commit of cluster version 4. The writers of these volumes report from then on.
func (t *transaction) trackOpenVolumes() {
	ids, err := t.view.ListPendingWorkIDs(0, math.MaxInt)
	t.recordError(err)
	for _, id := range ids {
		if volume := t.getVolume(id); volume != nil && !volume.Sealed && id.GetIncarnation().GetSite() == t.meta.Incarnation.GetSite() {
			t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) { volume.TracksOutcomes, volume.SettledCount = true, volume.MinLength })
		}
	}
}
