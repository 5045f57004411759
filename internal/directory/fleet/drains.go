package fleet

import (
	"cmp"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
)

const drainRetention = 10 * time.Minute

// drainSubject is a node or, if disk is set, one of its disks.
type drainSubject struct {
	node string
	disk cluster.DiskID
}

type drain struct {
	progress protocol.Operation
	// endedAt is set once the subject is no longer draining.
	startedAt, endedAt time.Time
}

// UpdateDrains compares the drains with the topology, and returns their progress. The total of a drain is the most
// shards that a call has found, so a call must follow the start of each drain.
func (f *Fleet) UpdateDrains() (operations []protocol.Operation) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		shardCounts, draining := map[drainSubject]int{}, map[drainSubject]bool{}
		inService := map[drainSubject]bool{}
		for _, disk := range topology.Disks {
			node, nodeSubject, diskSubject := topology.Nodes[disk.Node], drainSubject{node: disk.Node}, drainSubject{node: disk.Node, disk: disk.ID}
			shardCounts[nodeSubject] += int(disk.ShardCount)
			shardCounts[diskSubject] = int(disk.ShardCount)
			draining[nodeSubject], draining[diskSubject] = node.Draining && !node.Removed, disk.Draining && !disk.Abandoned && !node.Removed
			inService[nodeSubject], inService[diskSubject] = !node.Removed, !disk.Abandoned && !disk.Detached && !node.Removed
		}
		for subject, isDraining := range draining {
			if known := f.drains[subject]; isDraining && (known == nil || !known.endedAt.IsZero()) {
				f.drains[subject] = &drain{progress: protocol.Operation{Kind: protocol.OperationDrain, Subject: f.formatSubject(subject)}, startedAt: now}
			}
		}
		for subject, d := range f.drains {
			if d.endedAt.IsZero() {
				d.updateProgress(shardCounts[subject], draining[subject], inService[subject], now)
			} else if now.Sub(d.endedAt) > drainRetention {
				delete(f.drains, subject)
				continue
			}
			d.progress.Age, d.progress.Problems = now.Sub(d.startedAt), nil
			if !d.progress.Finished {
				d.progress.Problems = f.listDrainProblems(subject)
			}
			operations = append(operations, d.progress)
		}
	})
	return operations
}

func (d *drain) updateProgress(shardCount int, isDraining, isInService bool, now time.Time) {
	progress := &d.progress
	progress.TotalCount = max(progress.TotalCount, shardCount)
	progress.DoneCount, progress.Finished = progress.TotalCount-shardCount, shardCount == 0 || !isDraining
	if !isDraining {
		d.endedAt, progress.Cancelled = now, shardCount > 0 || isInService
	}
}

// listDrainProblems explains a drain that waits because the planner moves no shard of an unreachable disk.
func (f *Fleet) listDrainProblems(subject drainSubject) []string {
	status, _ := f.detector.GetNodeHealthStatus(subject.node)
	if subject != (drainSubject{node: subject.node}) && status.Health == cluster.Healthy {
		status, _ = f.detector.GetDiskHealthStatus(subject.disk)
	}
	if status.RepairDue || status.Health != cluster.Suspect && status.Health != cluster.Down {
		return nil
	}
	return []string{fmt.Sprintf("%s is %s; while it does not answer, its shards move only once its repair starts", f.formatSubject(subject), status.Health)}
}

func (f *Fleet) formatSubject(subject drainSubject) string {
	if subject == (drainSubject{node: subject.node}) {
		return subject.node
	}
	return subject.node + " " + cmp.Or(f.diskReports[subject.disk].Path, subject.disk.String())
}
