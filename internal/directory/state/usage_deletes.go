package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// maxTombstoneReadRate bounds the reads of a volume's tombstones in a second, before cluster version 5.
const maxTombstoneReadRate = 256

// DeleteSample describes the deletes of one second.
type DeleteSample struct {
	TimeUnix  int64 `cbor:"TimeUnix"`
	ReadCount int64 `cbor:"ReadCount"`
	// Of CheckedCount objects, RepeatCount had a tombstone already.
	CheckedCount int64 `cbor:"CheckedCount"`
	RepeatCount  int64 `cbor:"RepeatCount"`
	// Unchecked sums the later objects, which are assumed to be like most of the checked ones.
	Unchecked metadata.Usage `cbor:"Unchecked"`
}

func (s DeleteSample) estimateUncertainty() metadata.Usage {
	scaleUp := func(amount int64) int64 {
		return (amount + s.CheckedCount) / (s.CheckedCount + 1) * (s.RepeatCount + 1)
	}
	return metadata.Usage{ObjectCount: scaleUp(s.Unchecked.ObjectCount), ByteCount: scaleUp(s.Unchecked.ByteCount)}
}

// countDeletes has to precede the records' tombstones, which make a repeated delete count once.
func (t *transaction) countDeletes(records []metadata.DeleteRecord) {
	ids := t.listOwnObjects(records)
	if len(ids) == 0 {
		return
	}
	if t.meta.ClusterVersion >= cluster.Version6 {
		t.queueUncountedDeletes(ids)
		return
	}
	status := t.getUsageStatus()
	if status.Deletes.TimeUnix != t.nowUnix {
		status.Deletes = DeleteSample{TimeUnix: t.nowUnix}
	}
	before := status.Deletes.estimateUncertainty()
	ids = t.selectFirstDeletes(ids, &status.Deletes)
	t.recordUnsettledDeletes(ids)
	t.subtractObjects(status, ids)
	status.Uncertainty = status.Uncertainty.Add(status.Deletes.estimateUncertainty()).Add(metadata.Usage{ObjectCount: -before.ObjectCount, ByteCount: -before.ByteCount})
	t.putUsageStatus(status)
}

func (t *transaction) subtractObjects(status UsageStatus, ids []objectid.ID) {
	current, recounted := metadata.UsageCounters{}, metadata.UsageCounters{}
	for _, id := range ids {
		if current.AddObject(id.Tenant, id.ExpiresUnix, id.Size, -1); status.isRecounted(id.Needle) {
			recounted.AddObject(id.Tenant, id.ExpiresUnix, id.Size, -1)
		}
	}
	t.addToCounters(status.Generation, current.ListCounters())
	t.addToCounters(status.Generation+1, recounted.ListCounters())
}

func (t *transaction) listOwnObjects(records []metadata.DeleteRecord) (own []objectid.ID) {
	for _, record := range records {
		ids, _ := objectid.ParseUnsignedList(record.Request.IDs) // the proposer has validated them
		for _, id := range ids {
			if id.Needle.Volume.GetIncarnation().GetSite() == t.meta.Incarnation.GetSite() {
				own = append(own, id)
			}
		}
	}
	return own
}

func (t *transaction) selectFirstDeletes(ids []objectid.ID, sample *DeleteSample) (selected []objectid.ID) {
	tombstones := map[cluster.VolumeID]*roaring.Bitmap{}
	if t.meta.ClusterVersion >= cluster.Version5 {
		var err error
		tombstones, err = t.view.selectTombstones(ids)
		t.recordError(err)
		sample.ReadCount += int64(len(tombstones))
	}
	for _, id := range ids {
		volume := id.Needle.Volume
		if tombstones[volume] == nil && sample.ReadCount < maxTombstoneReadRate {
			read, err := t.view.GetTombstones(volume, 0)
			t.recordError(err)
			tombstones[volume], sample.ReadCount = read, sample.ReadCount+1
		}
		switch {
		case tombstones[volume] == nil:
			if sample.Unchecked = sample.Unchecked.Add(metadata.Usage{ObjectCount: 1, ByteCount: id.Size}); 2*sample.RepeatCount < sample.CheckedCount {
				selected = append(selected, id)
			}
		case tombstones[volume].CheckedAdd(uint32(id.Needle.Sequence)):
			selected, sample.CheckedCount = append(selected, id), sample.CheckedCount+1
		default:
			sample.CheckedCount, sample.RepeatCount = sample.CheckedCount+1, sample.RepeatCount+1
		}
	}
	return selected
}

// selectTombstones returns, for each volume of ids, the sequence numbers of those ids that have a tombstone.
func (v View) selectTombstones(ids []objectid.ID) (_ map[cluster.VolumeID]*roaring.Bitmap, err error) {
	sequences, tombstones := map[cluster.VolumeID][]uint32{}, map[cluster.VolumeID]*roaring.Bitmap{}
	for _, id := range ids {
		sequences[id.Needle.Volume] = append(sequences[id.Needle.Volume], uint32(id.Needle.Sequence))
	}
	reader, err := v.OpenTombstones(0)
	if err != nil {
		return tombstones, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	for _, volume := range slices.Sorted(maps.Keys(sequences)) {
		if tombstones[volume], err = reader.selectDeleted(volume, sequences[volume]); err != nil {
			break
		}
	}
	return tombstones, err
}
