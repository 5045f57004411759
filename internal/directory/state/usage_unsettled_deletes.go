package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// An object can be deleted before the report that adds it. A recount that passes its volume in between gets the report
// but not the delete, so from cluster version 5 such a delete has a record until the report.

func (t *transaction) recordUnsettledDeletes(ids []objectid.ID) {
	if t.meta.ClusterVersion < cluster.Version5 {
		return
	}
	volumes := map[cluster.VolumeID]*Volume{}
	for _, id := range ids {
		volume, isRead := volumes[id.Needle.Volume]
		if !isRead {
			volume = t.getVolume(id.Needle.Volume)
			volumes[id.Needle.Volume] = volume
		}
		if volume.isUnsettled() && id.Needle.Sequence >= volume.SettledCount {
			counters := metadata.UsageCounters{}
			counters.AddObject(id.Tenant, id.ExpiresUnix, id.Size, -1)
			t.setRecord(makeNeedleKey(prefixUnsettledDelete, id.Needle), counters.ListCounters()[0])
		}
	}
}

// listUnsettledDeletes returns the negative counters of one volume's needles from start on.
func (t *transaction) listUnsettledDeletes(start cluster.NeedleKey) (counters []metadata.UsageCounter) {
	t.recordError(t.view.scanKeys(makeKey(prefixUnsettledDelete, uint64(start.Volume)), makeNeedleKey(prefixUnsettledDelete, start), func(_, value []byte) (bool, error) {
		return true, appendDecoded(&counters, value)
	}))
	return counters
}

// dropSettledDeletes takes the arguments of putVolume.
func (t *transaction) dropSettledDeletes(previous, volume *Volume) {
	if !previous.isUnsettled() || volume.isUnsettled() && volume.SettledCount == previous.SettledCount {
		return
	}
	start := cluster.NeedleKey{Volume: volume.Volume.ID, Sequence: previous.SettledCount}
	t.recordError(t.view.scanKeys(makeKey(prefixUnsettledDelete, uint64(start.Volume)), makeNeedleKey(prefixUnsettledDelete, start), func(key, _ []byte) (bool, error) {
		isSettled := !volume.isUnsettled() || getKeyPart(key, 1) < uint64(volume.SettledCount)
		if isSettled {
			t.deleteKey(key)
		}
		return isSettled, nil
	}))
}
