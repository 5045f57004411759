package model_test

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// This file models the stores' side of each call.

func (m *machine) answerFence(writeReplica cluster.WriteReplica) protocol.FenceResponse {
	if m.isStopped {
		return protocol.FenceResponse{}
	}
	f := m.findFile(writeReplica.Shard)
	if f != nil && f.isOpen {
		f.isOpen, m.needsReport = false, true
	}
	switch {
	case !m.hasRestarted && !m.isContested:
		return protocol.FenceResponse{LengthSource: protocol.Authoritative, NeedleCount: m.syncedCount}
	case f == nil:
		return protocol.FenceResponse{LengthSource: protocol.Restarted}
	case f.isUnreadable:
		return protocol.FenceResponse{LengthSource: protocol.PartlyRead}
	}
	return protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: f.length}
}

func (s *site) sendReport(m *machine) {
	s.editRecord(func(volume *state.Volume) {
		for _, f := range m.listFiles() {
			volume.RecordShard(f.getReport(m.disk))
		}
		for _, key := range state.ListShardKeys(volume.Shards) {
			if m.needsInventory && key.Disk == m.disk && m.findFile(key.Shard) == nil {
				volume.ForgetShards(key)
			}
		}
	})
	m.needsInventory, m.needsReport = false, false
}

func (m *machine) inspectShard(id cluster.ShardID, isCandidate bool, check needleMask) (inspection protocol.ShardInspection) {
	var held, possible needleMask
	if f := m.findFile(id); f != nil {
		if f.isUnreadable {
			return inspection
		}
		f.isOpen = f.isOpen && !isCandidate
		held = f.listIndexed() &^ (f.corrupt & check)
		if possible = held; f.fragment >= cluster.NarrowWidth {
			possible = newPrefixMask(f.length)
		}
		inspection.Report = new(f.getReport(m.disk))
	}
	inspection.Held, inspection.Excluded = needleSets[held], complementSets[possible]
	return inspection
}

// needleSets and complementSets are indexed by needleMask.
var needleSets, complementSets = func() (sets, complements [1 << cluster.NarrowWidth]metadata.NeedleSet) {
	for mask := range needleMask(len(sets)) {
		sets[mask], complements[mask] = metadata.NewNeedleSet(mask.toBitmap()), metadata.NewNeedleSet(roaring.Flip(mask.toBitmap(), 0, cluster.MaxNeedleCount))
	}
	return sets, complements
}()

func convertToMask(set metadata.NeedleSet) (mask needleMask) {
	for sequence := range roaring.Values(set.ToBitmap()) {
		mask |= 1 << sequence
	}
	return mask
}

// sourceList is what a job gets from the holders that the directories name.
type sourceList struct {
	files           []file
	holderCount     int
	hasSilentHolder bool
}

func (w *world) listSources(from cluster.Site) (sources sourceList) {
	for id := range cluster.Site(2) {
		s := &w.sites[id]
		for _, m := range s.listMachines() {
			if m.isRemoved || w.isCut && id != from || !slices.ContainsFunc(s.shards[:s.shardCount], func(stored state.Shard) bool { return stored.Disk == m.disk }) {
				continue
			}
			if sources.holderCount++; m.isStopped {
				sources.hasSilentHolder = true
			} else {
				sources.files = append(sources.files, m.listFiles()...)
			}
		}
	}
	sources.files = slices.DeleteFunc(sources.files, func(f file) bool { return f.isUnreadable })
	return sources
}

// scrubFile patches what it can, and marks the file damaged if a needed needle stays bad.
func (w *world) scrubFile(id cluster.Site, m *machine, f *file) {
	if f.corrupt &^= listObtainable(w.listSources(id).files); f.corrupt&^w.deleted != 0 || f.corrupt != 0 && f.stripe != nil {
		f.isDamaged, m.needsReport = true, true
	}
}

// buildOutput returns the content of a job's targets, or the code with which it fails.
func (w *world) buildOutput(id cluster.Site, plan *planner.Job) (output file, suspectedTail needleMask, code errcode.Code) {
	sources := w.listSources(id)
	obtainable, failure := listObtainable(sources.files), errcode.Corrupt
	if sources.hasSilentHolder {
		failure = errcode.Unavailable
	}
	if plan.Kind == metadata.RebuildFragments {
		stripe := w.sites[id].loadRecord().FindStripe()
		index := slices.IndexFunc(sources.files, func(f file) bool { return f.stripe == stripe })
		if index < 0 || sources.files[index].written&^obtainable != 0 {
			return output, 0, failure
		}
		sibling := sources.files[index]
		return file{stripe: stripe, generation: sibling.generation, length: sibling.length, written: sibling.written, hasMissing: sibling.hasMissing}, 0, errcode.OK
	}
	live := newPrefixMask(plan.NeedleCount) &^ w.deleted
	missing := live &^ obtainable
	if missing != 0 && (!plan.MayOmit || w.isCut && sources.holderCount == 0 || missing == live && sources.hasSilentHolder) {
		return output, 0, failure
	}
	writeReplicas := slices.DeleteFunc(sources.files, func(f file) bool { return !f.isWriteReplica })
	if w.hasReadQuorum(writeReplicas) {
		suspectedTail = missing
	}
	for _, f := range writeReplicas {
		suspectedTail &^= newPrefixMask(f.length)
	}
	return file{generation: plan.Generation, length: plan.NeedleCount, written: live & obtainable, hasMissing: missing != 0}, suspectedTail, errcode.OK
}

func (w *world) hasReadQuorum(writeReplicas []file) bool {
	shards := [2]map[cluster.ShardID]bool{{}, {}}
	for _, f := range writeReplicas {
		site := cluster.Site((f.id - 1) / maxMachines)
		if shards[site][f.id] = true; len(shards[site]) > w.replicaCounts[site]-cluster.ReplicasPerSite {
			return true
		}
	}
	return false
}
