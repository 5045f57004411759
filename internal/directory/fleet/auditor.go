package fleet

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/audit"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Auditor asks every store to confirm the shards that the records place on it. It compares one hash per disk, so
// the work grows with the disks and with what is wrong, not with the volumes. It is safe for concurrent use.
type Auditor struct {
	fleet *Fleet
	// listUnderReplicated returns the under-replicated volumes that the scheduler knows, with the state of their repairs.
	listUnderReplicated func() []protocol.UnderReplicatedVolume
	signal              wakeup.Signal
	scanPermits         chan struct{}

	mutex sync.Mutex
	// next has not begun, so all callers until then can share it.
	next   *auditRound
	latest *Audit
}

type auditRound struct {
	finished chan struct{}
	result   *Audit
	err      error
}

// NewAuditor returns an auditor for the fleet's term.
func NewAuditor(fleet *Fleet, listUnderReplicated func() []protocol.UnderReplicatedVolume) *Auditor {
	return &Auditor{
		fleet: fleet, listUnderReplicated: listUnderReplicated, signal: wakeup.NewSignal(), scanPermits: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
}

// RunAudit returns evidence that was all gathered after the call began.
func (a *Auditor) RunAudit(ctx context.Context) (*Audit, error) {
	a.mutex.Lock()
	if a.next == nil {
		a.next = &auditRound{finished: make(chan struct{})}
		a.signal.Notify()
	}
	round := a.next
	a.mutex.Unlock()
	select {
	case <-round.finished:
		return round.result, round.err
	case <-ctx.Done():
		return nil, fmt.Errorf("the stores are still confirming their copies: %w", context.Cause(ctx))
	}
}

// ContinueAudit returns the latest evidence, for the later pages of an audit.
func (a *Auditor) ContinueAudit(ctx context.Context) (*Audit, error) {
	a.mutex.Lock()
	latest := a.latest
	a.mutex.Unlock()
	if latest == nil {
		return a.RunAudit(ctx)
	}
	return latest, nil
}

// Run serves RunAudit until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	for ; ctx.Err() == nil; a.signal.WaitIndefinitely(ctx) {
		a.mutex.Lock()
		round := a.next
		a.next = nil
		a.mutex.Unlock()
		if round == nil {
			continue
		}
		round.result, round.err = a.gatherEvidence(ctx)
		a.mutex.Lock()
		a.latest = round.result
		a.mutex.Unlock()
		close(round.finished)
	}
}

func (a *Auditor) gatherEvidence(ctx context.Context) (*Audit, error) {
	local := a.fleet.options.State
	if _, err := local.AwaitImportedBarrier(ctx); err != nil {
		return nil, err
	}
	result := newAudit(local, a.listUnderReplicated())
	var stores []cluster.Node
	disksByNode := map[string][]state.Disk{}
	a.fleet.readSite(func(topology *replicated.Topology, now time.Time) {
		stores = a.fleet.listRespondingStores(topology, now)
		for id, disk := range topology.Disks {
			node := topology.Nodes[disk.Node]
			evidence := audit.Evidence{Node: disk.Node, Machine: node.Node.Machine, Process: node.Node.Process, Problem: "is unreachable"}
			if disk.Detached {
				evidence.Problem = "is on a missing disk"
			} else if node.Health != cluster.Down { // a call would only wait for its timeout
				disksByNode[disk.Node] = append(disksByNode[disk.Node], disk)
			}
			result.disks[id] = evidence
		}
	})
	err := local.View(func(view state.View) error {
		err := visitStores(stores, func(node cluster.Node) error { return a.auditStore(ctx, view, node, disksByNode[node.Name], result) })
		if err != nil {
			return err
		}
		return result.addSuspects(view)
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (a *Auditor) digestDisk(view state.View, id cluster.DiskID) (*metadata.InventoryDigest, error) {
	// Scans on all cores would delay heartbeats and commits.
	a.scanPermits <- struct{}{}
	defer func() { <-a.scanPermits }()
	digest, err := view.DigestDisk(id)
	return &digest, err
}

// auditStore calls the store again, with digests, for the disks whose hash sums differ. It returns only errors of the state's storage.
func (a *Auditor) auditStore(ctx context.Context, view state.View, node cluster.Node, disks []state.Disk, result *Audit) (err error) {
	if len(disks) == 0 {
		return nil
	}
	recorded := make([]protocol.RecordedDisk, len(disks))
	for index, disk := range disks {
		recorded[index] = protocol.RecordedDisk{Disk: getStoreID(disk), HashSum: disk.HashSum}
		if !disk.HasHashSum {
			if recorded[index].Digest, err = a.digestDisk(view, disk.ID); err != nil {
				return err
			}
		}
	}
	var differing []state.Disk
	confirmations, callErr := a.fleet.confirmShards(ctx, node, recorded)
	for index, disk := range disks {
		var findings diskFindings
		switch {
		case callErr != nil:
			findings.problem = fmt.Sprintf("is unreachable: %v", callErr)
		case confirmations[index].NeedsDigest && disk.HasHashSum:
			disk.HasHashSum = false
			differing = append(differing, disk)
			continue
		case confirmations[index].Problem != "":
			findings.problem = "is unconfirmed: " + confirmations[index].Problem
		default:
			if findings, err = a.compareInventory(view, disk.ID, disk.InventoryProcess == node.Process, confirmations[index]); err != nil {
				return err
			}
			if len(findings.unrecordedShards) > 0 {
				if findings.unknownVolumes, err = a.fleet.queueUnknownShards(disk.ID, node.Process, findings.unrecordedShards); err != nil {
					return err
				}
			}
			if disk.InventoryProcess == node.Process {
				a.fleet.dequeueAbsentShards(disk.ID, findings.unknownVolumes)
			}
		}
		result.addFindings(disk.ID, findings)
	}
	return a.auditStore(ctx, view, node, differing, result)
}

// diskFindings is how one disk differs from its records.
type diskFindings struct {
	// problem applies to all its shards.
	problem       string
	shardProblems map[state.DiskShardKey]string
	// unexplainedFiles names the first few of unexplainedCount files.
	unexplainedFiles []string
	unexplainedCount int
	// unrecordedShards are those of the unexplained files that the store has mounted.
	unrecordedShards []metadata.ShardReport
	unknownVolumes   []cluster.VolumeID
}

func (a *Auditor) compareInventory(view state.View, disk cluster.DiskID, isInventoried bool, confirmation protocol.DiskConfirmation) (diskFindings, error) {
	findings := diskFindings{unexplainedFiles: confirmation.OtherFiles, unexplainedCount: confirmation.OtherFileCount}
	if confirmation.Unchanged == math.MaxUint64 {
		return findings, nil
	}
	changed, absent, err := view.DiffInventory(disk, confirmation.Shards, confirmation.Unchanged)
	if err != nil {
		return findings, err
	}
	findings.shardProblems = map[state.DiskShardKey]string{}
	reports := map[state.DiskShardKey]*metadata.ShardReport{}
	for _, key := range absent {
		reports[key] = nil
	}
	for _, report := range changed {
		reports[state.DiskShardKey{Volume: report.Info.Volume, Shard: report.Info.Shard}] = &report
	}
	var unrecorded []state.DiskShardKey
	for key, report := range reports {
		record, stored, err := findShard(view, disk, key)
		if err != nil {
			return findings, err
		}
		if stored != nil {
			if problem := audit.CompareReport(record, *stored, report, isInventoried); problem != "" {
				findings.shardProblems[key] = problem
			}
		} else if isInventoried {
			unrecorded = append(unrecorded, key)
		}
	}
	// The store answered at some time between the two views.
	if unrecorded, err = omitExpectedFiles(view, disk, unrecorded); err == nil && len(unrecorded) > 0 {
		err = a.fleet.options.State.View(func(current state.View) (err error) {
			unrecorded, err = omitExpectedFiles(current, disk, unrecorded)
			return err
		})
	}
	for _, key := range unrecorded {
		if report := reports[key]; report != nil {
			findings.unrecordedShards = append(findings.unrecordedShards, *report)
		}
		if findings.unexplainedCount++; len(findings.unexplainedFiles) < protocol.MaxNamedFiles {
			findings.unexplainedFiles = append(findings.unexplainedFiles, volume.Name{Volume: key.Volume, Shard: key.Shard}.String()+volume.DataSuffix)
		}
	}
	return findings, err
}

// findShard returns a nil volume or shard if there is no record of it.
func findShard(view state.View, disk cluster.DiskID, key state.DiskShardKey) (*state.Volume, *state.Shard, error) {
	record, err := view.GetVolume(key.Volume)
	if record == nil || err != nil {
		return nil, nil, err
	}
	for _, stored := range record.Shards {
		if stored.ID == key.Shard && stored.Disk == disk {
			return record, &stored, nil
		}
	}
	return record, nil, nil
}

// omitExpectedFiles drops the shards that are recorded, or that a job is building.
func omitExpectedFiles(view state.View, disk cluster.DiskID, keys []state.DiskShardKey) (unexplained []state.DiskShardKey, err error) {
	for _, key := range keys {
		record, stored, err := findShard(view, disk, key)
		if err != nil {
			return nil, err
		}
		isTarget := record != nil && record.Job != nil && slices.ContainsFunc(record.Job.Targets, func(target metadata.JobTarget) bool { return target.Shard == key.Shard })
		if stored == nil && !isTarget {
			unexplained = append(unexplained, key)
		}
	}
	return unexplained, nil
}
