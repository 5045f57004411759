// Package fleet is the leader's view of its site's nodes and disks: the committed records, joined with the
// heartbeats and the detector's health statuses of one term.
package fleet

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/detector"
	"github.com/mipic/haystore/internal/directory/peak"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// responseTimeout is the silence after which a node gets no new shards, whatever the detector says.
	responseTimeout = 3 * protocol.HeartbeatInterval
	// readRateLifetime is how long a report of a busy volume counts.
	readRateLifetime = time.Minute
)

// Options are the settings and dependencies of a Fleet.
type Options struct {
	Clock       clock.Clock
	Site        cluster.Site
	Detector    detector.Config
	VolumeBytes int64
	// WriteReplicasPerSite is that of the directory's Config.
	WriteReplicasPerSite int
	State                *replicated.State
	Client               *rpc.Client
	Peer                 *rpc.DirectoryClient
	Logger               *slog.Logger
}

// Fleet is safe for concurrent use.
type Fleet struct {
	options   Options
	startedAt time.Time

	// mutex is acquired before the topology's.
	mutex       sync.Mutex
	detector    *detector.Detector
	heartbeats  map[string]heartbeat
	diskReports map[cluster.DiskID]protocol.DiskReport
	ledger      space.Ledger
	readRates   map[cluster.VolumeID]readRate
	drains      map[drainSubject]*drain
	// restartUnixByNode has when a new process last replaced each gateway.
	restartUnixByNode map[string]int64
	// contenders has the time at which each process first asked for a name that is taken.
	contenders map[cluster.ProcessID]time.Time
	// derivedNames has the processes that are not registered under their own names.
	derivedNames map[cluster.ProcessID]string
	// peerReports holds reports about the other site's stores until they are forwarded.
	peerReports  map[string][]protocol.PeerReport
	machineCount int
	wideSupport  planner.WideSupport
	// rackMachines is replaced, never modified.
	rackMachines map[string][]planner.RackMachine
	candidates   candidates
	random       *rand.Rand
	imageVolumes imageVolumes
	diskChanges  diskChanges
	peak         peak.Detector
	// usedShare is the result of measureUsedShare at the latest snapshot.
	usedShare *float64
	// appendedBytes is space.Site.AppendedBytes.
	appendedBytes int64
	// inflowBytes has what each disk has stored for uploads between its last two heartbeats.
	inflowBytes map[cluster.DiskID]int64
	// unknownShards has the reports that wait for AdoptUnknownVolumes.
	unknownShards map[state.ShardKey]unknownShard
}

// heartbeat is what the leader keeps of a node's latest heartbeat.
type heartbeat struct {
	receivedAt   time.Time
	traffic      protocol.TrafficReport
	jobs         []protocol.JobProgress
	refusedDisks []protocol.RefusedDisk
	warnings     []protocol.Warning
	replayedUnix int64
	// disabledLogEndUnix is protocol.HeartbeatRequest.DisabledLogEndUnix.
	disabledLogEndUnix int64
	// cutOffSince is the start of the current run of heartbeats with IsCutOff, or zero.
	cutOffSince time.Time
	isIsolated  bool
	readLoad    readLoad
}

type readRate struct {
	readsPerSecond float64
	receivedAt     time.Time
}

// New returns the view for a term that begins now. Every node gets a fresh grace period.
func New(options Options) *Fleet {
	now := time.Now()
	f := &Fleet{
		options: options, startedAt: now,
		detector:          detector.New(options.Detector, options.Site, now),
		heartbeats:        map[string]heartbeat{},
		restartUnixByNode: map[string]int64{},
		drains:            map[drainSubject]*drain{},
		inflowBytes:       map[cluster.DiskID]int64{},
		diskReports:       map[cluster.DiskID]protocol.DiskReport{},
		ledger:            space.Ledger{},
		readRates:         map[cluster.VolumeID]readRate{},
		contenders:        map[cluster.ProcessID]time.Time{},
		derivedNames:      map[cluster.ProcessID]string{},
		peerReports:       map[string][]protocol.PeerReport{},
		unknownShards:     map[state.ShardKey]unknownShard{},
		diskChanges:       newDiskChanges(),
		random:            rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	options.State.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if !node.Removed {
				f.detector.RestoreNode(name, node.Health, now)
			}
		}
		for id, disk := range topology.Disks {
			if isWatched(disk) && !topology.Nodes[disk.Node].Removed {
				f.detector.RestoreDisk(disk.Node, id, disk.Health, now)
			}
		}
		f.countMachines(topology, now)
		f.rackMachines = f.takeSnapshot(topology, now).rackMachines
	})
	return f
}

// isWatched reports whether the detector has to evaluate a disk.
func isWatched(disk state.Disk) bool { return !disk.Detached || !disk.Abandoned && disk.ShardCount > 0 }

// Run evaluates the nodes and forwards peer reports until ctx ends. It tells listener what has changed.
func (f *Fleet) Run(ctx context.Context, listener Listener) {
	var loops sync.WaitGroup
	loops.Go(func() { f.forwardPeerReports(ctx) })
	loops.Go(func() { f.probeStores(ctx) })
	loops.Go(func() { f.watchHealth(ctx, listener) })
	loops.Wait()
}

// readSite calls read with both locks held.
func (f *Fleet) readSite(read func(topology *replicated.Topology, now time.Time)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.options.State.ReadTopology(func(topology *replicated.Topology) { read(topology, f.options.Clock.GetWallTime()) })
}

// getSilence counts from the start of the term for a node that has not reported since.
func (f *Fleet) getSilence(name string, now time.Time) time.Duration {
	if latest, exists := f.heartbeats[name]; exists {
		return now.Sub(latest.receivedAt)
	}
	return now.Sub(f.startedAt)
}

// AwaitsFirstReports reports whether a disk that may take shards has yet to tell this leader its class and space.
func (f *Fleet) AwaitsFirstReports() (awaits bool) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		if now.Sub(f.startedAt) >= responseTimeout { // a disk without a report is no longer settled
			return
		}
		for id := range topology.Disks {
			if _, hasReported := f.diskReports[id]; !hasReported && f.describeDisk(topology, id, now).IsSettled {
				awaits = true
				return
			}
		}
	})
	return awaits
}

// Disk is the condition of a disk and the process that runs it.
type Disk struct {
	planner.Disk
	// Endpoint and Process are zero if no node has the disk.
	Endpoint cluster.Endpoint
	Process  cluster.ProcessID
	// LabelID is the ID by which the store knows the disk.
	LabelID cluster.DiskID
	// isWritable is set if the disk may take new shards, and isHealthy if it should.
	isWritable, isHealthy bool
	isOnProbation         bool
}

func (f *Fleet) describeDisk(topology *replicated.Topology, id cluster.DiskID, now time.Time) Disk {
	record, exists := topology.Disks[id]
	node := topology.Nodes[record.Node]
	nodeHealthStatus, _ := f.detector.GetNodeHealthStatus(record.Node)
	diskHealthStatus, hasHealthStatus := f.detector.GetDiskHealthStatus(id)
	disk := Disk{Disk: planner.Disk{
		Location: placement.Location{Machine: node.Node.Machine, Rack: node.Node.Rack}, Node: record.Node, Draining: node.Draining || record.Draining,
		IsDrainForced: node.IsDrainForced || record.IsDrainForced, IsContested: record.IsContested(), IsAbandoned: record.Abandoned, IsFlash: f.diskReports[id].IsFlash,
	}}
	switch {
	case !exists || record.Detached && (record.Abandoned || !hasHealthStatus) || nodeHealthStatus.RepairDue || diskHealthStatus.RepairDue,
		disk.Draining && diskHealthStatus.Health == cluster.Down: // a drain does not wait for a hung disk
		disk.Availability = planner.Lost
	case record.Detached || nodeHealthStatus.Health == cluster.Down || diskHealthStatus.Health == cluster.Down,
		disk.IsContested && f.getSilence(record.Node, now) >= absenceTimeout: // so that the other claimant's shards are routed
		disk.Availability = planner.Unreachable
	}
	if !exists || record.Detached {
		return disk
	}
	disk.Endpoint, disk.Process, disk.LabelID = node.Node.Endpoint, node.Node.Process, getStoreID(record)
	disk.IsSettled = disk.Availability == planner.Available && record.InventoryProcess == disk.Process &&
		f.getSilence(record.Node, now) < responseTimeout
	disk.isWritable = disk.IsSettled && !disk.Draining && !disk.IsContested && !f.options.State.IsNodeReserved(node) &&
		!f.diskReports[id].Failed && f.diskReports[id].Problem == ""
	disk.isHealthy = nodeHealthStatus.Health == cluster.Healthy && diskHealthStatus.Health == cluster.Healthy
	isWorking := func(health cluster.Health) bool { return health == cluster.Healthy || health == cluster.Probation }
	disk.isOnProbation = !disk.isHealthy && isWorking(nodeHealthStatus.Health) && isWorking(diskHealthStatus.Health)
	return disk
}

// GetDisk returns a disk's condition. An unknown disk is lost.
func (f *Fleet) GetDisk(id cluster.DiskID) (disk Disk) {
	f.readSite(func(topology *replicated.Topology, now time.Time) { disk = f.describeDisk(topology, id, now) })
	return disk
}

// NewPlannerInput returns an input with the volume and all that the fleet knows about it.
func (f *Fleet) NewPlannerInput(volume *state.Volume) planner.Input {
	input := planner.Input{Volume: volume, Disks: make(map[cluster.DiskID]planner.Disk, len(volume.Shards))}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for _, stored := range volume.Shards {
			input.Disks[stored.Disk] = f.describeDisk(topology, stored.Disk, now).Disk
		}
		f.diskChanges.observeDisks(input.Disks)
		// The last snapshot may precede a machine's registration, and a count that is too low makes a conversion be skipped.
		if f.machineCount < planner.MinStripeMachines {
			f.countMachines(topology, now)
		}
		input.RackMachines, input.WideSupport = f.rackMachines, f.wideSupport
		input.Now, input.MachineCount, input.ReadRate = now, f.machineCount, f.readRates[volume.Volume.ID].readsPerSecond
	})
	return input
}

// HasWriterExited reports whether a volume's writer was in this site and is replaced, removed, or down and silent.
func (f *Fleet) HasWriterExited(volume cluster.Volume) (isGone bool) {
	f.readSite(func(topology *replicated.Topology, _ time.Time) {
		node, exists := topology.Nodes[cmp.Or(f.derivedNames[volume.WriterProcess], volume.WriterNode)]
		isGone = volume.ID.GetIncarnation().GetSite() == f.options.Site && exists && f.getLiveProcess(node) != volume.WriterProcess
	})
	return isGone
}

// getLiveProcess returns zero for a node that is removed, or down and silent. One that only cannot be called still writes.
func (f *Fleet) getLiveProcess(node state.Node) cluster.ProcessID {
	isSilent := time.Since(f.heartbeats[node.Node.Name].receivedAt) >= responseTimeout
	if healthStatus, _ := f.detector.GetNodeHealthStatus(node.Node.Name); node.Removed || healthStatus.Health == cluster.Down && isSilent {
		return 0
	}
	return node.Node.Process
}

// countMachines counts the machines that have a disk which is not lost, draining or contested.
func (f *Fleet) countMachines(topology *replicated.Topology, now time.Time) {
	machines, rackCounts := map[string]bool{}, map[string]int{}
	for _, node := range topology.Nodes {
		for _, id := range node.Node.Disks {
			disk := topology.Disks[id]
			if !machines[node.Node.Machine] && !node.Draining && !disk.Draining && !disk.IsContested() && f.describeDisk(topology, id, now).Availability != planner.Lost {
				machines[node.Node.Machine] = true
				rackCounts[node.Node.Rack]++
			}
		}
	}
	if f.machineCount, f.wideSupport = len(machines), planner.WideUnsupported; topology.Meta.ClusterVersion >= cluster.Version6 {
		f.wideSupport = planner.GetWideSupport(rackCounts)
	}
}

// GetJobProgress returns what a coordinator last reported about a job.
func (f *Fleet) GetJobProgress(coordinator string, id cluster.JobID) protocol.JobProgress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, progress := range f.heartbeats[coordinator].jobs {
		if progress.ID == id {
			return progress
		}
	}
	return protocol.JobProgress{ID: id}
}
