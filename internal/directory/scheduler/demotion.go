package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	demotionInterval = time.Second
	// maxDemotionLookups bounds the volume records that one pass reads to choose further volumes.
	maxDemotionLookups = 10_000
)

// demoter chooses the volumes that leave the flash disks: the oldest of each disk that has too little free space.
type demoter struct {
	nextAt time.Time
	// leaving holds the chosen volumes of each flash disk, until their shards have been removed from it.
	leaving map[cluster.DiskID][]cluster.VolumeID
}

func (d *demoter) isLeaving(volume *state.Volume) bool {
	return slices.ContainsFunc(volume.Shards, func(stored state.Shard) bool { return slices.Contains(d.leaving[stored.Disk], volume.Volume.ID) })
}

func (s *Scheduler) proposeDemotions(view state.View, now time.Time) error {
	d := &s.demoter
	if now.Before(d.nextAt) {
		return nil
	}
	d.nextAt = now.Add(demotionInterval)
	return s.chooseDemotions(view, s.options.Fleet.ListFlashExcess(s.options.FlashFreeShare), now)
}

// chooseDemotions adds volumes until those that are leaving each disk cover its excessBytes, which it consumes.
func (s *Scheduler) chooseDemotions(view state.View, excessBytes map[cluster.DiskID]int64, now time.Time) error {
	d, leaving := &s.demoter, map[cluster.DiskID][]cluster.VolumeID{}
	addLeaving := func(disk cluster.DiskID, volume *state.Volume) {
		id := volume.Volume.ID
		leaving[disk] = append(leaving[disk], id)
		// A volume that cannot move now frees no space, so the next one is chosen too.
		if _, isDegraded := s.underReplicated[id]; !isDegraded && (s.entries[id] == nil || s.entries[id].failureCount == 0) {
			excessBytes[disk] -= sumShardBytes(volume, disk)
		}
	}
	for disk, ids := range d.leaving {
		volumes, err := loadSealedVolumes(view, ids, disk)
		if err != nil {
			return err
		}
		for _, volume := range volumes {
			addLeaving(disk, volume)
		}
	}
	d.leaving = leaving
	lookupBudget := maxDemotionLookups
	for disk := range excessBytes {
		if excessBytes[disk] <= 0 || lookupBudget <= 0 {
			continue
		}
		ids, err := view.ListDiskVolumeIDs(disk, 0, maxDemotionLookups)
		if err != nil {
			return err
		}
		lookupBudget -= len(ids)
		volumes, err := loadSealedVolumes(view, slices.DeleteFunc(ids, func(id cluster.VolumeID) bool { return slices.Contains(leaving[disk], id) }), disk)
		if err != nil {
			return err
		}
		slices.SortFunc(volumes, func(left, right *state.Volume) int { return cmp.Compare(left.SealedUnix, right.SealedUnix) })
		for ; len(volumes) > 0 && excessBytes[disk] > 0; volumes = volumes[1:] {
			addLeaving(disk, volumes[0])
			s.scheduleEntry(s.getEntry(volumes[0].Volume.ID), now)
		}
	}
	return nil
}

// loadSealedVolumes returns those of the volumes that are sealed and have a shard on disk.
func loadSealedVolumes(view state.View, ids []cluster.VolumeID, disk cluster.DiskID) (volumes []*state.Volume, err error) {
	for _, id := range ids {
		volume, err := view.GetVolume(id)
		if err != nil {
			return nil, err
		}
		if volume != nil && volume.Sealed && slices.ContainsFunc(volume.Shards, func(stored state.Shard) bool { return stored.Disk == disk }) {
			volumes = append(volumes, volume)
		}
	}
	return volumes, nil
}

func sumShardBytes(volume *state.Volume, disk cluster.DiskID) (byteCount int64) {
	for _, stored := range volume.Shards {
		if stored.Disk == disk {
			byteCount += stored.SizeBytes
		}
	}
	return byteCount
}
