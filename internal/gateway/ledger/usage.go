package ledger

import (
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// unreportedUsage has the acknowledged objects of one volume that the directory may not have counted.
type unreportedUsage struct {
	// ranges have been sent, and never change, so that the directory can skip those that it has.
	ranges  []metadata.UsageRange
	objects []objectid.ID
}

// usageTable is guarded by the ledger's mutex.
type usageTable map[cluster.VolumeID]unreportedUsage

func (t usageTable) addObject(id objectid.ID) {
	usage := t[id.Needle.Volume]
	usage.objects = append(usage.objects, id)
	t[id.Needle.Volume] = usage
}

// listRanges returns the ranges for a report that settles the volume's needles before end.
func (t usageTable) listRanges(volume cluster.VolumeID, end cluster.Sequence) []metadata.UsageRange {
	usage, counters := t[volume], metadata.UsageCounters{}
	usage.objects = slices.DeleteFunc(usage.objects, func(id objectid.ID) bool {
		if id.Needle.Sequence < end {
			counters.AddObject(id.Tenant, id.ExpiresUnix, id.Size, 1)
		}
		return id.Needle.Sequence < end
	})
	if len(counters) > 0 {
		usage.ranges = append(usage.ranges, metadata.UsageRange{End: end, Counters: counters.ListCounters()})
		t[volume] = usage
	}
	return slices.DeleteFunc(slices.Clone(usage.ranges), func(sent metadata.UsageRange) bool { return sent.End > end })
}

// sumUnsentObjects covers the objects that are in no range.
func (t usageTable) sumUnsentObjects() (sums []protocol.UnsettledUsage) {
	for _, volume := range slices.Sorted(maps.Keys(t)) {
		start, counters := cluster.SequenceLimit, metadata.UsageCounters{}
		for _, id := range t[volume].objects {
			start = min(start, id.Needle.Sequence)
			counters.AddObject(id.Tenant, id.ExpiresUnix, id.Size, 1)
		}
		if len(counters) > 0 {
			sums = append(sums, protocol.UnsettledUsage{Start: cluster.NeedleKey{Volume: volume, Sequence: start}, Counters: counters.ListCounters()})
		}
	}
	return sums
}

// GetUnreportedBytes returns the size of the tenant's acknowledged objects that the directory has not heard of.
// It is zero while reports succeed, since the usage then includes those objects in time.
func (l *Ledger) GetUnreportedBytes(tenant cluster.TenantID) int64 {
	if !l.hasReportFailed.Load() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unreportedBytes[tenant]
}

// removeRanges follows the commit of such a report.
func (t usageTable) removeRanges(volume cluster.VolumeID, end cluster.Sequence) {
	usage := t[volume]
	usage.ranges = slices.DeleteFunc(usage.ranges, func(sent metadata.UsageRange) bool { return sent.End <= end })
	if t[volume] = usage; len(usage.ranges)+len(usage.objects) == 0 {
		delete(t, volume)
	}
}
