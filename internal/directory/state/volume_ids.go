package state

import (
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

// A directory may be rolled back with nobody left to tell it. So the first allocation of each epoch skips the IDs that
// a lost history may have issued: up to a floor that grows with the time, and then by a random gap.
const (
	// The floor starts on 2026-01-01 and reaches maxCounterFloor after 68 years. The limit keeps IDs left after a wrong clock.
	counterFloorStartUnix = 1_767_225_600
	counterFloorPerSecond = 16
	maxCounterFloor       = cluster.VolumeCounterLimit / 2
	// The gap separates histories whose counters are above the floor. The other half of the IDs holds 200,000 gaps.
	minCounterGap, maxCounterGap = 1 << 16, 1 << 18
)

func (t *transaction) issueVolumeID() (cluster.VolumeID, error) {
	counter := t.meta.VolumeCounter
	if t.meta.ClusterVersion >= cluster.Version3 && t.meta.CounterEpoch != t.meta.EpochStart {
		floor := min(uint64(max(t.nowUnix-counterFloorStartUnix, 0))*counterFloorPerSecond, maxCounterFloor)
		counter = max(counter, floor) + minCounterGap + mixBits(t.meta.EpochStart)%(maxCounterGap-minCounterGap)
		t.meta.CounterEpoch = t.meta.EpochStart
	}
	if counter+1 >= cluster.VolumeCounterLimit {
		return 0, errcode.Errorf(errcode.NoSpace, "directory %#x has no volume IDs left: rebuild it", t.meta.Incarnation)
	}
	t.meta.VolumeCounter = counter + 1
	return cluster.NewVolumeID(t.meta.Incarnation, counter), nil
}

// CountVolumes returns the number of volumes that have a record.
func (m Meta) CountVolumes() (total int64) {
	for _, count := range m.VolumeCounts {
		total += count
	}
	return total
}

// DrawVolumeID returns a random start for a scan. It picks the IDs of one epoch, and then an offset into them.
func (v View) DrawVolumeID() (cluster.VolumeID, error) {
	meta, err := v.GetMeta()
	if err != nil || meta.CountVolumes() <= 0 {
		return 0, err
	}
	incarnation := meta.Keys[rand.N(len(meta.Keys))].GetIncarnation()
	ids, err := v.ListKnownVolumeIDs(cluster.NewVolumeID(incarnation, rand.N(meta.VolumeCounter+1)), 1)
	if len(ids) == 0 {
		return 0, err
	}
	return ids[0] + cluster.VolumeID(rand.N(meta.CountVolumes())/int64(len(meta.Keys))), err
}
