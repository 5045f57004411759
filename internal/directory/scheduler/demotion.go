package scheduler

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

const (
	demotionInterval = time.Second
	// maxDemotionLookups bounds the volume records that one pass reads to choose further shards.
	maxDemotionLookups = 10_000
)

// demoter chooses the shards that leave each flash disk that has too little free space.
type demoter struct {
	nextAt time.Time
	// chosen holds each volume's chosen shards until they have been removed, or their space is no longer needed.
	chosen map[cluster.VolumeID][]planner.DemotionCandidate
	// excess is that of the latest pass.
	excess map[cluster.DiskID]fleet.FlashExcess
	// imageReadCounts is that of the pass at passUnix.
	imageReadCounts [2]int64
	passUnix        int64
}

// fillInput adds the volume's chosen shards to input, and forgets those that no longer exist.
func (d *demoter) fillInput(input *planner.Input) {
	id := input.Volume.Volume.ID
	chosen := slices.DeleteFunc(d.chosen[id], func(candidate planner.DemotionCandidate) bool {
		return !slices.Contains(state.ListShardKeys(input.Volume.Shards), candidate.Shard)
	})
	if len(chosen) == 0 {
		delete(d.chosen, id)
		return
	}
	d.chosen[id] = chosen
	for _, candidate := range chosen {
		input.DemotedShards = append(input.DemotedShards, candidate.Shard)
		input.IsDemotionUrgent = input.IsDemotionUrgent || d.excess[candidate.Shard.Disk].IsUrgent
	}
}

func (s *Scheduler) proposeDemotions(view state.View, now time.Time) error {
	d := &s.demoter
	if now.Before(d.nextAt) {
		return nil
	}
	d.nextAt = now.Add(demotionInterval)
	d.imageReadCounts, d.passUnix = s.options.Fleet.SumImageReads(), now.Unix()
	excess, machineCount := s.options.Fleet.ListFlashExcess(s.options.FlashFreeShare)
	changed, err := s.chooseDemotions(view, excess, machineCount)
	for _, id := range changed {
		s.scheduleEntry(s.getEntry(id), now)
	}
	return err
}

// volumeReader is the part of state.View that the demoter needs.
type volumeReader interface {
	ListDiskVolumeIDs(disk cluster.DiskID, start cluster.VolumeID, limit int) ([]cluster.VolumeID, error)
	GetVolume(id cluster.VolumeID) (*state.Volume, error)
}

// chooseDemotions adds and drops shards so that those chosen on each disk just cover its excess. It returns the volumes to examine.
func (s *Scheduler) chooseDemotions(view volumeReader, excess map[cluster.DiskID]fleet.FlashExcess, machineCount int) (changed []cluster.VolumeID, err error) {
	d, coveredBytes := &s.demoter, map[cluster.DiskID]int64{}
	var movable, blocked []planner.DemotionCandidate
	for id, chosen := range d.chosen {
		if s.canMoveVolume(id) {
			movable = append(movable, chosen...)
		} else {
			blocked = append(blocked, chosen...)
		}
	}
	slices.SortFunc(movable, planner.CompareDemotionCandidates)
	d.chosen = map[cluster.VolumeID][]planner.DemotionCandidate{}
	for index, candidate := range slices.Concat(movable, blocked) {
		id, disk := candidate.Volume, candidate.Shard.Disk
		_, isKnown := excess[disk]
		isNeeded := !isKnown || coveredBytes[disk] < excess[disk].Bytes
		if isNeeded {
			d.chosen[id] = append(d.chosen[id], candidate)
		}
		if index < len(movable) { // a blocked shard frees no space, so the next one is chosen too
			coveredBytes[disk] += candidate.FreedBytes
		}
		if !isNeeded || excess[disk].IsUrgent && !d.excess[disk].IsUrgent {
			changed = append(changed, id)
		}
	}
	d.excess = excess
	lookupBudget := maxDemotionLookups
	for disk := range excess {
		if coveredBytes[disk] >= excess[disk].Bytes || lookupBudget <= 0 {
			continue
		}
		ids, err := view.ListDiskVolumeIDs(disk, 0, maxDemotionLookups)
		if err != nil {
			return changed, err
		}
		lookupBudget -= len(ids)
		candidates, err := s.listDemotionCandidates(view, ids, disk, machineCount)
		if err != nil {
			return changed, err
		}
		for ; len(candidates) > 0 && coveredBytes[disk] < excess[disk].Bytes; candidates = candidates[1:] {
			id := candidates[0].Volume
			d.chosen[id], changed = append(d.chosen[id], candidates[0]), append(changed, id)
			coveredBytes[disk] += candidates[0].FreedBytes
		}
	}
	return changed, nil
}

func (s *Scheduler) canMoveVolume(id cluster.VolumeID) bool {
	underReplication, e := s.underReplicated[id], s.entries[id]
	return underReplication.ReadableCount >= underReplication.NominalCount && (e == nil || e.failureCount+e.history.NoSpaceCount == 0)
}

// listDemotionCandidates returns the sealed volumes' shards on disk that can move and are not chosen yet, in the order of demotion.
func (s *Scheduler) listDemotionCandidates(view volumeReader, ids []cluster.VolumeID, disk cluster.DiskID, machineCount int) (candidates []planner.DemotionCandidate, err error) {
	for _, id := range ids {
		volume, err := view.GetVolume(id)
		if err != nil {
			return nil, err
		}
		if volume == nil || !volume.Sealed || !s.canMoveVolume(id) {
			continue
		}
		for _, stored := range volume.Shards {
			isSameShard := func(chosen planner.DemotionCandidate) bool { return chosen.Shard == stored.GetKey() }
			if stored.Disk == disk && !slices.ContainsFunc(s.demoter.chosen[id], isSameShard) {
				candidate := s.options.Policy.NewDemotionCandidate(volume, stored, machineCount)
				candidates = append(candidates, candidate.WeightAge(s.demoter.imageReadCounts, s.demoter.passUnix))
			}
		}
	}
	slices.SortFunc(candidates, planner.CompareDemotionCandidates)
	return candidates, nil
}
