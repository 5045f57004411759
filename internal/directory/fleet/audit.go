package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/dustin/go-humanize/english"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/audit"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Audit is the evidence of one round. Its methods judge the current records by it: a shard that entered them since
// was reported or placed since, and counts if its disk answered. It is read-only once the Auditor has returned it.
type Audit struct {
	state   *replicated.State
	repairs map[cluster.VolumeID]string

	// mutex serializes addFindings.
	mutex sync.Mutex
	disks map[cluster.DiskID]audit.Evidence
	// findings has the disks that differ from their records.
	findings map[cluster.DiskID]diskFindings
	// suspects includes every volume that is not safe.
	suspects *roaring64.Bitmap
	// unknownVolumes had a shard and no record.
	unknownVolumes roaring64.Bitmap
}

func newAudit(local *replicated.State, known []protocol.UnderReplicatedVolume) *Audit {
	a := &Audit{
		state: local, repairs: map[cluster.VolumeID]string{},
		disks: map[cluster.DiskID]audit.Evidence{}, findings: map[cluster.DiskID]diskFindings{}, suspects: roaring64.New(),
	}
	for _, underReplication := range known {
		a.suspects.Add(uint64(underReplication.Volume))
		if underReplication.Repair != "" {
			a.repairs[underReplication.Volume] = underReplication.Repair
		}
	}
	return a
}

func (a *Audit) addFindings(disk cluster.DiskID, findings diskFindings) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	evidence := a.disks[disk]
	evidence.Problem = findings.problem
	a.disks[disk] = evidence
	if len(findings.shardProblems)+findings.unexplainedCount > 0 {
		a.findings[disk] = findings
	}
	for _, id := range findings.unknownVolumes {
		a.suspects.Add(uint64(id))
		a.unknownVolumes.Add(uint64(id))
	}
	for key := range findings.shardProblems {
		a.suspects.Add(uint64(key.Volume))
	}
}

// addSuspects adds the volumes of the disks that gave no evidence, and those whose records alone show a problem.
func (a *Audit) addSuspects(view state.View) error {
	for id, evidence := range a.disks {
		if evidence.Problem == "" {
			continue
		}
		err := view.ScanDiskShards(id, 0, func(key state.DiskShardKey, _ state.ShardSummary) bool {
			a.suspects.Add(uint64(key.Volume))
			return true
		})
		if err != nil {
			return err
		}
	}
	ids, err := view.ListPendingWorkIDs(0, math.MaxInt)
	for _, id := range ids {
		a.suspects.Add(uint64(id))
	}
	return err
}

func (a *Audit) getEvidence(id cluster.VolumeID, stored state.Shard, excluded map[cluster.DiskID]bool) audit.Evidence {
	evidence, wasAsked := a.disks[stored.Disk]
	if !wasAsked || excluded[stored.Disk] {
		evidence.Problem = "is not covered by this audit"
	}
	evidence.Problem = cmp.Or(evidence.Problem, a.findings[stored.Disk].shardProblems[state.DiskShardKey{Volume: id, Shard: stored.ID}])
	if stored.IsUnverified {
		evidence.Problem = cmp.Or(evidence.Problem, "has not been verified yet")
	}
	return evidence
}

// IsConfirmed reports whether a store has confirmed stored, a shard of volume id.
func (a *Audit) IsConfirmed(id cluster.VolumeID, stored state.Shard) bool {
	return a.getEvidence(id, stored, nil).Problem == ""
}

// visitUnderReplicated calls visit, until it returns false, for each of the volumes from start on that is not safe without
// the excluded disks. An unknown volume has no readable shard.
func (a *Audit) visitUnderReplicated(ctx context.Context, volumes *roaring64.Bitmap, start cluster.VolumeID, excluded map[cluster.DiskID]bool, visit func(protocol.UnderReplicatedVolume) bool) error {
	return a.state.View(func(view state.View) error {
		iterator := volumes.Iterator()
		for iterator.AdvanceIfNeeded(uint64(start)); iterator.HasNext(); {
			id := cluster.VolumeID(iterator.Next())
			volume, err := view.GetVolume(id)
			if err := cmp.Or(err, context.Cause(ctx)); err != nil {
				return err
			}
			isUnknown := volume == nil
			if isUnknown {
				volume = &state.Volume{}
				volume.Volume.ID = id
			}
			underReplication := audit.AssessVolume(volume, func(stored state.Shard) audit.Evidence { return a.getEvidence(id, stored, excluded) })
			if underReplication == nil {
				continue
			}
			if isUnknown {
				underReplication.Reason = unknownVolumeReason
			}
			if underReplication.Repair = a.repairs[id]; !visit(*underReplication) {
				break
			}
		}
		return nil
	})
}

// VisitUnderReplicated calls visit, until it returns false, for each volume from start on that is not safe.
func (a *Audit) VisitUnderReplicated(ctx context.Context, start cluster.VolumeID, visit func(protocol.UnderReplicatedVolume) bool) error {
	return a.visitUnderReplicated(ctx, a.suspects, start, nil, visit)
}

// ListUnverifiedTails returns the first limit volumes whose length no process has vouched for, and the count of all.
func (a *Audit) ListUnverifiedTails(ctx context.Context, limit int) (ids []cluster.VolumeID, count int, err error) {
	err = a.state.View(func(view state.View) error {
		candidates, err := view.ListPendingWorkIDs(0, math.MaxInt)
		for _, id := range candidates {
			volume, err := view.GetVolume(id)
			if err := cmp.Or(err, context.Cause(ctx)); err != nil {
				return err
			}
			if volume.HasUnverifiedTail() {
				ids = append(ids, id)
			}
		}
		return err
	})
	return ids[:min(len(ids), limit)], len(ids), err
}

// VisitDependentVolumes calls visit with what would be left, without the disks, of the volumes that they hold. It may skip
// a safe volume that would lose only one shard.
func (a *Audit) VisitDependentVolumes(ctx context.Context, disks []cluster.DiskID, visit func(protocol.UnderReplicatedVolume) bool) error {
	held, candidates, excluded := roaring64.New(), roaring64.New(), map[cluster.DiskID]bool{}
	err := a.state.View(func(view state.View) error {
		for _, disk := range disks {
			excluded[disk] = true
			err := view.ScanDiskShards(disk, 0, func(key state.DiskShardKey, _ state.ShardSummary) bool {
				if id := uint64(key.Volume); !held.CheckedAdd(id) || a.suspects.Contains(id) {
					candidates.Add(id)
				}
				return true
			})
			if err := cmp.Or(err, context.Cause(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.visitUnderReplicated(ctx, candidates, 0, excluded, visit)
}

// ListWholeVolumes returns those of the volumes of which this site can read every needle.
func (a *Audit) ListWholeVolumes(ctx context.Context, ids []cluster.VolumeID) ([]cluster.VolumeID, error) {
	requested, incomplete := roaring64.New(), map[cluster.VolumeID]bool{}
	for _, id := range ids {
		requested.Add(uint64(id))
	}
	err := a.visitUnderReplicated(ctx, requested, 0, nil, func(underReplication protocol.UnderReplicatedVolume) bool {
		incomplete[underReplication.Volume] = underReplication.LacksNeedles()
		return true
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.VolumeID) bool { return incomplete[id] }), nil
}

// ListUnexplainedFiles returns a warning for each disk on which the audit found files that nothing accounts for.
func (f *Fleet) ListUnexplainedFiles(result *Audit) (warnings []protocol.Warning) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for id, findings := range result.findings {
		if findings.unexplainedCount > 0 {
			text := fmt.Sprintf("%s, never removed automatically: %q", english.Plural(findings.unexplainedCount, "unexplained file", ""), findings.unexplainedFiles)
			warnings = append(warnings, protocol.Warning{Node: result.disks[id].Node, Path: f.diskReports[id].Path, Text: text})
		}
	}
	return warnings
}
