package fleet

import (
	"context"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// machineSpace has the bytes that a drain may add to each machine.
type machineSpace map[string]int64

// allocateShards deducts shardBytes from the count machines outside excluded that have most space, unless there are too few.
func (m machineSpace) allocateShards(count int, shardBytes int64, excluded []string) (isAllocated bool) {
	var targets []string
	for range count {
		target, maxBytes := "", int64(-1)
		for machine, usableBytes := range m {
			if (usableBytes > maxBytes || usableBytes == maxBytes && machine < target) && !slices.Contains(excluded, machine) && !slices.Contains(targets, machine) {
				target, maxBytes = machine, usableBytes
			}
		}
		if maxBytes < shardBytes {
			return false
		}
		targets = append(targets, target)
	}
	for _, target := range targets {
		m[target] -= shardBytes
	}
	return true
}

// allocateDrain accounts for the move of the volume's shards on sources. Like the planner, it falls back from fragments to a narrow stripe or replicas.
func (m machineSpace) allocateDrain(input planner.Input, sources map[cluster.DiskID]bool) (isAllocated bool) {
	stripe := input.Volume.FindStripe()
	var staying []string
	var leavingCount int
	var shardBytes int64
	for _, stored := range input.Volume.Shards {
		switch disk := input.Disks[stored.Disk]; {
		case stored.Retired || !stored.IsInLayout(stripe) || disk.Availability == planner.Lost:
		case sources[stored.Disk]:
			leavingCount, shardBytes = leavingCount+1, max(shardBytes, stored.SizeBytes)
		default:
			staying = append(staying, disk.Machine)
		}
	}
	switch {
	case stripe == nil:
		return m.allocateShards(min(leavingCount, max(cluster.ReplicasPerSite-len(staying), 0)), shardBytes, staying)
	case m.allocateShards(leavingCount, shardBytes, staying):
		return true
	}
	volumeBytes := int64(stripe.GetWidth()) * shardBytes
	isAllocated = stripe.GetWidth() > cluster.NarrowWidth && m.allocateShards(cluster.NarrowFragments, volumeBytes/cluster.NarrowWidth, nil) ||
		m.allocateShards(cluster.ReplicasPerSite, volumeBytes, nil)
	for _, machine := range staying {
		if _, isTarget := m[machine]; isTarget {
			m[machine] += shardBytes
		}
	}
	return isAllocated
}

// checkDrainTargets fails if the shards on sources, which have at most requiredBytes, do not fit on machines that lack their volumes.
// It modifies usable.
func (f *Fleet) checkDrainTargets(ctx context.Context, sources map[cluster.DiskID]bool, requiredBytes int64, usable machineSpace) error {
	// A volume excludes at most eleven machines, so most sites need no scan.
	ascending := slices.Sorted(maps.Values(usable))
	for _, usableBytes := range ascending[:max(len(ascending)-(cluster.WideFragments-1), 0)] {
		requiredBytes -= usableBytes
	}
	if requiredBytes <= 0 {
		return nil
	}
	return f.options.State.View(func(view state.View) error {
		ids := map[cluster.VolumeID]bool{}
		for disk := range sources {
			err := view.ScanDiskShards(disk, 0, func(key state.DiskShardKey, _ state.ShardSummary) bool {
				ids[key.Volume] = true
				return true
			})
			if err != nil {
				return err
			}
		}
		for _, id := range slices.Sorted(maps.Keys(ids)) {
			switch volume, err := view.GetVolume(id); {
			case err != nil:
				return err
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case volume != nil && volume.Sealed && !usable.allocateDrain(f.NewPlannerInput(volume), sources):
				return errcode.Errorf(errcode.Conflict, "the drain would stall at volume %s: in site %s, only machines that already hold it have space; "+
					"add disks to other machines, or use --force, which may take the space that uploads need", id, f.options.Site)
			}
		}
		return nil
	})
}
