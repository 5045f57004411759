package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// BeginRecount starts to count the objects from their headers, unless a recount is in progress.
type BeginRecount struct{}

func (BeginRecount) applyTo(t *transaction) error {
	t.keepsVersion = true
	if status := t.getUsageStatus(); status.Incarnation != t.meta.Incarnation {
		return errcode.Errorf(errcode.Unavailable, "the directory has yet to fetch the usage from the other site")
	} else if !status.IsRecounting {
		t.deleteCounters(status.Generation + 1)
		if t.meta.ClusterVersion >= cluster.Version5 {
			t.deleteCounters(UncertaintyGeneration)
		}
		t.putUsageStatus(UsageStatus{Incarnation: status.Incarnation, Generation: status.Generation, IsRecounting: true})
	}
	return nil
}

func (t *transaction) deleteCounters(generation uint64) {
	t.recordError(t.batch.DeleteRange(makeKey(prefixUsageCounter, generation), makeKey(prefixUsageCounter, generation+1), nil))
}

// RecountUsage advances a recount by the next page of one volume, or completes it if End is zero. All deletes from before the end of
// the page's read must be counted, because the page lacks their objects.
type RecountUsage struct {
	// Generation and Cursor are those of the UsageStatus for which the page was read.
	Generation uint64            `cbor:"Generation"`
	Cursor     cluster.NeedleKey `cbor:"Cursor"`
	// IDs has the objects before End, in the format of objectid.AppendUnsigned.
	IDs []byte            `cbor:"IDs"`
	End cluster.NeedleKey `cbor:"End"`
	// IsVolumeEnd is set if the writer's reports will count any later objects of the volume.
	IsVolumeEnd bool `cbor:"IsVolumeEnd"`
}

func (c RecountUsage) applyTo(t *transaction) error {
	status := t.getUsageStatus()
	if !status.IsRecounting || status.Generation != c.Generation || status.RecountCursor != c.Cursor {
		return newConflict("the recount is not at %s of generation %d", c.Cursor, c.Generation)
	}
	if t.keepsVersion, status.RecountCursor = true, c.End; c.End == (cluster.NeedleKey{}) {
		t.deleteCounters(status.Generation)
		status.Generation, status.IsRecounting = status.Generation+1, false
		t.putUsageStatus(status)
		return nil
	}
	// For the usage, a delete happens at its CountDeletes.
	endVersion, err := t.view.GetFirstUncountedVersion()
	t.recordError(err)
	tombstones, err := t.view.getTombstonesBetween(c.End.Volume, 0, endVersion)
	t.recordError(err)
	ids, _ := objectid.ParseUnsignedList(c.IDs) // the leader has encoded them
	counters := metadata.UsageCounters{}
	for _, id := range ids {
		if !tombstones.Contains(uint32(id.Needle.Sequence)) {
			counters.AddObject(id.Tenant, id.ExpiresUnix, id.Size, 1)
		}
	}
	t.addToCounters(status.Generation+1, counters.ListCounters())
	// A report since the page was read leaves further needles to the next page.
	if volume := t.getVolume(c.End.Volume); c.IsVolumeEnd && (volume == nil || volume.SettledCount <= c.End.Sequence) {
		status.RecountCursor = cluster.NeedleKey{Volume: c.End.Volume + 1}
		// A later report may add an object whose delete the recount has passed.
		t.addToCounters(status.Generation+1, t.listUnsettledDeletes(c.End))
		if t.meta.ClusterVersion < cluster.Version5 || c.End.Volume.GetIncarnation() != t.meta.Incarnation { // such deletes may have no record
			status.Uncertainty.ObjectCount += int64(tombstones.CardinalityInRange(uint64(c.End.Sequence), uint64(cluster.SequenceLimit)))
		}
	}
	t.putUsageStatus(status)
	return nil
}
