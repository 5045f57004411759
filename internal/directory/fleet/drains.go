package fleet

import (
	"cmp"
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
		for _, disk := range topology.Disks {
			node, nodeSubject, diskSubject := topology.Nodes[disk.Node], drainSubject{node: disk.Node}, drainSubject{node: disk.Node, disk: disk.ID}
			shardCounts[nodeSubject] += int(disk.ShardCount)
			shardCounts[diskSubject] = int(disk.ShardCount)
			draining[nodeSubject], draining[diskSubject] = node.Draining && !node.Removed, disk.Draining && !disk.Abandoned && !node.Removed
		}
		for subject, isDraining := range draining {
			if known := f.drains[subject]; isDraining && (known == nil || !known.endedAt.IsZero()) {
				f.drains[subject] = &drain{progress: protocol.Operation{Kind: protocol.OperationDrain, Subject: f.formatSubject(subject)}, startedAt: now}
			}
		}
		for subject, d := range f.drains {
			if d.endedAt.IsZero() {
				d.updateProgress(shardCounts[subject], draining[subject], now)
			} else if now.Sub(d.endedAt) > drainRetention {
				delete(f.drains, subject)
				continue
			}
			d.progress.Age = now.Sub(d.startedAt)
			operations = append(operations, d.progress)
		}
	})
	return operations
}

func (d *drain) updateProgress(shardCount int, isDraining bool, now time.Time) {
	progress := &d.progress
	progress.TotalCount = max(progress.TotalCount, shardCount)
	progress.DoneCount, progress.Finished = progress.TotalCount-shardCount, shardCount == 0 || !isDraining
	if !isDraining {
		d.endedAt, progress.Cancelled = now, shardCount > 0
	}
}

func (f *Fleet) formatSubject(subject drainSubject) string {
	if subject == (drainSubject{node: subject.node}) {
		return subject.node
	}
	return subject.node + " " + cmp.Or(f.diskReports[subject.disk].Path, subject.disk.String())
}
