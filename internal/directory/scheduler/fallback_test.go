package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// assessDeletedVolume describes two replicas that are due for conversion, and of which 90% are deleted.
func assessDeletedVolume(edit func(*planner.Input)) *assessment {
	input := planner.Input{
		Policy: planner.Policy{CompactGarbageShare: 0.2, EraseDeadline: time.Hour}, Now: time.Unix(1e9, 0), MachineCount: planner.MinStripeMachines,
		Tombstones: metadata.NeedleSet{}.ToBitmap(), Disks: map[cluster.DiskID]planner.Disk{},
		Volume: &state.Volume{
			VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: 10},
			Garbage:          metadata.GarbageMeasurement{GarbageCount: 9, GarbageBytes: 900, TotalBytes: 1000},
		},
	}
	input.Tombstones.AddRange(0, 9)
	for disk := cluster.DiskID(1); disk <= cluster.ReplicasPerSite; disk++ {
		input.Volume.Shards = append(input.Volume.Shards, state.Shard{ID: cluster.ShardID(disk), Disk: disk, End: 10, SizeBytes: 1000})
		input.Disks[disk] = planner.Disk{Location: placement.Location{Machine: fmt.Sprint(disk)}, Node: fmt.Sprint(disk), IsSettled: true}
	}
	edit(&input)
	return &assessment{Input: input, Decision: planner.Decide(input)}
}

func TestFullSiteCompactsAVolumeThatItCannotConvert(t *testing.T) {
	for _, isOnFlash := range []bool{false, true} {
		for targetCount, expectedKind := range map[int]metadata.JobKind{cluster.ReplicasPerSite: metadata.BuildReplicas, cluster.NarrowFragments: metadata.BuildStripe} {
			assessed := assessDeletedVolume(func(input *planner.Input) {
				disk := input.Disks[1]
				disk.IsFlash = isOnFlash
				input.Disks[1], input.ForceCompact, input.DemotedShards = disk, isOnFlash, state.ListShardKeys(input.Volume.Shards)
			})
			s := &Scheduler{jobs: newJobTable(), options: Options{JobsPerNode: 1}}
			placed, _ := s.placeJob(0, assessed, func(request placement.Request) []fleet.Target {
				return make([]fleet.Target, min(request.Count, targetCount))
			})
			require.NotNil(t, placed)
			require.Equal(t, expectedKind, assessed.Job.Kind)
			require.Equal(t, isOnFlash, assessed.Job.MayUseFlash)
		}
	}
}

func TestRewriteStopsPreferringItsHoldersAfterFailures(t *testing.T) {
	require.NotEmpty(t, assessDeletedVolume(func(*planner.Input) {}).Job.Placement.Prefer)
	require.Empty(t, assessDeletedVolume(func(input *planner.Input) { input.FailureCount = 3 }).Job.Placement.Prefer)
}
