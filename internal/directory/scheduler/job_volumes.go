package scheduler

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// ListJobVolumes returns the volumes whose running jobs build a shard on one of disks.
func (s *Scheduler) ListJobVolumes(disks []cluster.DiskID) (ids []cluster.VolumeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, job := range s.jobs.running {
		if slices.ContainsFunc(job.record.Targets, func(target metadata.JobTarget) bool { return slices.Contains(disks, target.Disk) }) {
			ids = append(ids, job.volume)
		}
	}
	slices.Sort(ids)
	return ids
}

// CountJobTargets returns the number of shards that running jobs build on each disk.
func (s *Scheduler) CountJobTargets() map[cluster.DiskID]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := map[cluster.DiskID]int64{}
	for _, job := range s.jobs.running {
		for _, target := range job.record.Targets {
			counts[target.Disk]++
		}
	}
	return counts
}
