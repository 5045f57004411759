package fleet

import (
	"context"
	"maps"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/detector"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxForwardedReportsPerNode = 256
	forwardInterval            = protocol.HeartbeatInterval / 2
	// snapshotIntervalPerDisk spaces the passes over all disks, which delay heartbeats, while no health status changes.
	snapshotIntervalPerDisk = 100 * time.Microsecond
	// forwardTimeout drops reports that are too old to describe the present.
	forwardTimeout = 2 * time.Second
)

// Listener is told which volumes may need another decision.
type Listener interface {
	// HandleDiskChange follows a change of a disk's availability, machine or draining.
	HandleDiskChange(disk cluster.DiskID)
	// HandleProcessChange follows the restart, failure or removal of a node.
	HandleProcessChange(node string)
	// HandleSiteGrowth follows the arrival of a machine that makes conversion, or a better spread over racks, possible.
	// It also follows each change of planner.WideSupport.
	HandleSiteGrowth()
}

// snapshot is the state that was last reported to the listener.
type snapshot struct {
	disks        map[cluster.DiskID]planner.Disk
	changedDisks []cluster.DiskID
	processes    map[string]cluster.ProcessID
	machineCount int
	wideSupport  planner.WideSupport
	rackMachines map[string][]planner.RackMachine
}

// watchHealth runs the detector, commits its health statuses so that gateways and the next leader learn them, and
// announces changes.
func (f *Fleet) watchHealth(ctx context.Context, listener Listener) {
	var previous snapshot
	var snapshotAt time.Time
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, detector.EvaluationInterval) {
		var changes []detector.Change
		var current snapshot
		var hasSnapshot bool
		var command state.SetHealth
		f.readSite(func(topology *replicated.Topology, now time.Time) {
			f.observeReadLoad(now)
			if changes = f.detector.Evaluate(now); len(changes) > 0 {
				f.candidates.listedAt = time.Time{}
			} else if now.Before(snapshotAt) {
				return
			}
			hasSnapshot, snapshotAt = true, now.Add(time.Duration(len(topology.Disks))*snapshotIntervalPerDisk)
			f.forgetRemoved(topology, now)
			command = f.listUncommittedHealthStatuses(topology)
			f.countMachines(topology, now)
			f.usedShare = f.measureUsedShare(topology, now)
			current = f.takeSnapshot(topology, now)
			current.changedDisks = f.diskChanges.takeChangedDisks(current)
			f.rackMachines = current.rackMachines
		})
		for _, change := range changes {
			f.options.Logger.Info("health changed", "node", change.Node, "disk", change.Disk, "health", change.Health,
				"repair_due", change.RepairDue, "evidence", change.Evidence)
		}
		if hasSnapshot {
			current.announceChanges(previous, listener)
			previous = current
		}
		if len(command.Nodes)+len(command.Disks) > 0 {
			if _, err := f.options.State.Propose(ctx, command); err != nil && ctx.Err() == nil {
				f.options.Logger.Warn("health statuses were not committed", "error", err)
			}
		}
	}
}

func (f *Fleet) forgetRemoved(topology *replicated.Topology, now time.Time) {
	// A recent heartbeat may be registering the node or disk again.
	for name, node := range topology.Nodes {
		if node.Removed && f.getSilence(name, now) >= responseTimeout {
			f.detector.RemoveNode(name)
			delete(f.heartbeats, name)
		}
	}
	for id, disk := range topology.Disks {
		if !isWatched(disk) {
			f.detector.RemoveDisk(id)
			delete(f.diskReports, id)
			delete(f.inflowBytes, id)
			f.ledger.RemoveEndedGrants(id, now)
		}
	}
	maps.DeleteFunc(f.contenders, func(_ cluster.ProcessID, since time.Time) bool { return now.Sub(since) > absenceTimeout })
	maps.DeleteFunc(f.derivedNames, func(_ cluster.ProcessID, name string) bool { return topology.Nodes[name].Removed })
	maps.DeleteFunc(f.readRates, func(_ cluster.VolumeID, rate readRate) bool { return now.Sub(rate.receivedAt) > readRateLifetime })
}

func (f *Fleet) listUncommittedHealthStatuses(topology *replicated.Topology) state.SetHealth {
	command := state.SetHealth{Nodes: map[string]cluster.Health{}, Disks: map[cluster.DiskID]cluster.Health{}}
	for name, node := range topology.Nodes {
		if healthStatus, hasHealthStatus := f.detector.GetNodeHealthStatus(name); hasHealthStatus && !node.Removed && healthStatus.Health != node.Health {
			command.Nodes[name] = healthStatus.Health
		}
	}
	for id, disk := range topology.Disks {
		if healthStatus, hasHealthStatus := f.detector.GetDiskHealthStatus(id); hasHealthStatus && healthStatus.Health != disk.Health {
			command.Disks[id] = healthStatus.Health
		}
	}
	return command
}

func (f *Fleet) takeSnapshot(topology *replicated.Topology, now time.Time) snapshot {
	current := snapshot{
		disks:        make(map[cluster.DiskID]planner.Disk, len(topology.Disks)),
		processes:    make(map[string]cluster.ProcessID, len(topology.Nodes)),
		machineCount: f.machineCount,
		wideSupport:  f.wideSupport,
	}
	for id := range topology.Disks {
		current.disks[id] = f.describeDisk(topology, id, now).Disk
	}
	for name, node := range topology.Nodes {
		current.processes[name] = f.getLiveProcess(node)
	}
	current.rackMachines = f.listRackMachines(topology, current.disks)
	return current
}

func (s snapshot) announceChanges(previous snapshot, listener Listener) {
	for _, id := range s.changedDisks {
		listener.HandleDiskChange(id)
	}
	for name, process := range s.processes {
		if known, isKnown := previous.processes[name]; !isKnown || known != process {
			listener.HandleProcessChange(name)
		}
	}
	enablesStripes := previous.machineCount < planner.MinStripeMachines && s.machineCount >= planner.MinStripeMachines
	if previous.disks != nil && (enablesStripes || s.wideSupport != previous.wideSupport || s.hasRackGrown(previous)) {
		listener.HandleSiteGrowth()
	}
}

func (f *Fleet) forwardPeerReports(ctx context.Context) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, forwardInterval) {
		f.mutex.Lock()
		reports := f.peerReports
		f.peerReports = map[string][]protocol.PeerReport{}
		f.mutex.Unlock()
		if len(reports) == 0 {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, forwardTimeout)
		_, err := rpc.CallDirectory(callCtx, f.options.Peer, protocol.ForwardPeerReports, protocol.ForwardPeerReportsRequest{Reports: reports})
		cancel()
		if err != nil {
			f.options.Logger.Debug("peer reports were not forwarded", "error", err)
		}
	}
}

// HandlePeerReports serves protocol.ForwardPeerReports.
func (f *Fleet) HandlePeerReports(_ context.Context, request protocol.ForwardPeerReportsRequest) (protocol.Empty, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for reporter, reports := range request.Reports {
		f.detector.ObservePeerReports(f.options.Site.GetPeer(), reporter, reports, now)
	}
	return protocol.Empty{}, nil
}
