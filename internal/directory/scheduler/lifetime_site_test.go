package scheduler

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/fleet"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

const (
	hardDisksPerNode = 12
	hardDiskBytes    = 20e12
	flashDiskBytes   = 4e12
	// reserveBytes is in addition to a disk's size. Like a volume, it is not divided by the sample factor.
	reserveBytes = 2 * fullVolumeBytes
	// A rack is added whenever the hard disks are fuller than maxFill.
	maxFill            = space.MaxPlannedShare
	yearlyFailureShare = 0.02
	// lifetimeProcess stands for every process. Restarts act only by ending volumes and jobs.
	lifetimeProcess cluster.ProcessID = 1 << 62
	restartInterval                   = 7 * day
	// siteRestartDuration is the time in which all racks restart, one after another. The other site follows.
	siteRestartDuration = time.Hour
	nodeRestartDuration = 30 * time.Second
	// modelFollowUpDelay replaces followUpDelay, so that one computation of the balance covers several moves.
	modelFollowUpDelay = 10 * time.Minute
)

var lifetimeStart = time.Unix(1_800_000_000, 0)

type lifetimeSite struct {
	*Scheduler
	lifetimeConfig
	t       testing.TB
	random  *rand.Rand
	now     time.Time
	events  eventHeap
	machine *statetest.Machine
	totals  lifetimeTotals

	nodes        []cluster.Node
	rackMachines map[string][]planner.RackMachine
	disks        map[cluster.DiskID]*lifetimeDisk
	// candidates has the working disks, sorted by node.
	candidates       []placement.Disk
	nodeIndex        placement.NodeIndex
	volumes          map[cluster.VolumeID]*lifetimeVolume
	poolCount        int
	isGrowthPaused   bool
	isAtPeak         bool
	arePurgesStopped bool
	hasFollowUp      bool
	backlogs         [planner.UrgencyCount][]*lifetimeVolume
}

type lifetimeDisk struct {
	planner.Disk
	nodeIndex, candidateIndex int
	capacityBytes             int64
	failedAt                  time.Time
	isMoveSource              bool
	shardCounts               map[cluster.VolumeID]int64
}

func newLifetimeSite(t testing.TB, config lifetimeConfig) *lifetimeSite {
	s := &lifetimeSite{
		Scheduler: New(t.Context(), Options{
			Policy: planner.Policy{
				ConvertAfter: 7 * day, ConvertMinBytes: 64 << 20, CompactGarbageShare: 0.2, EraseDeadline: eraseDeadline, TrashRetention: trashRetention,
				WideStripesAfter: config.wideStripesAfter,
			},
			MaxOpenDuration: 7 * day, RebalanceTolerance: 0.1, FlashFreeShare: 0.25, JobsPerNode: config.jobsPerNode,
		}),
		lifetimeConfig: config, t: t, random: rand.New(rand.NewPCG(1, 1)), now: lifetimeStart,
		rackMachines: map[string][]planner.RackMachine{}, disks: map[cluster.DiskID]*lifetimeDisk{}, volumes: map[cluster.VolumeID]*lifetimeVolume{},
	}
	s.machine, _ = statetest.NewPair(t)
	s.addNodes(config.nodeCount)
	s.repeatEvent(func() time.Duration { return day }, s.growSite)
	s.repeatEvent(func() time.Duration { return time.Hour }, s.updateRackMachines)
	s.scheduleRollingRestart()
	s.repeatEvent(func() time.Duration { return 6 * time.Hour }, s.chooseMoves)
	s.repeatEvent(func() time.Duration {
		return time.Duration(s.random.ExpFloat64() * float64(year) / yearlyFailureShare / float64(len(s.candidates)))
	}, s.replaceRandomDisk)
	return s
}

func (s *lifetimeSite) getRackSize() int { return max(s.nodeCount/75, 2) }

func (s *lifetimeSite) addNodes(count int) {
	for range count {
		index := len(s.nodes)
		name, rack := fmt.Sprintf("a-node-%05d", index), fmt.Sprint("rack-", index/s.getRackSize())
		s.nodes = append(s.nodes, cluster.Node{Name: name, Machine: name, Rack: rack, Process: lifetimeProcess})
		s.rackMachines[rack] = append(s.rackMachines[rack], planner.RackMachine{Name: name, HardDiskBytes: hardDiskBytes, AnyDiskBytes: hardDiskBytes})
		for position := range 1 + hardDisksPerNode {
			s.candidates = append(s.candidates, placement.Disk{Node: name, Machine: name, Rack: rack, IsFlash: position == 0, NodeDiskCount: 1 + hardDisksPerNode})
			s.installDisk(index, len(s.candidates)-1)
		}
		s.registerNode(s.nodes[index])
	}
	s.nodeIndex = placement.NewNodeIndex(s.candidates)
	s.addGateways()
}

func (s *lifetimeSite) installDisk(nodeIndex, candidateIndex int) {
	candidate := &s.candidates[candidateIndex]
	capacityBytes := hardDiskBytes / s.sampleFactor
	if candidate.IsFlash {
		capacityBytes = max(flashDiskBytes/s.sampleFactor, 4*fullVolumeBytes)
	} else if s.hasMixedDisks && nodeIndex/s.getRackSize()%2 == 1 {
		capacityBytes /= 2
	}
	candidate.ID, candidate.Space = cluster.DiskID(s.random.Uint64()), space.Disk{TotalBytes: capacityBytes, FreeBytes: capacityBytes, ReserveBytes: reserveBytes, NewVolumeBytes: 1 << 30}
	s.nodes[nodeIndex].Disks = append(s.nodes[nodeIndex].Disks, candidate.ID)
	s.disks[candidate.ID] = &lifetimeDisk{
		Disk: planner.Disk{
			Location: placement.Location{Machine: candidate.Machine, Rack: candidate.Rack}, Node: candidate.Node, IsFlash: candidate.IsFlash, IsSettled: true,
		},
		nodeIndex: nodeIndex, candidateIndex: candidateIndex, capacityBytes: capacityBytes, shardCounts: map[cluster.VolumeID]int64{},
	}
}

func (s *lifetimeSite) registerNode(node cluster.Node) {
	s.machine.MustApply(state.RegisterNode{Node: node, HasMoved: true}) // which spares a scan of all disks
	for _, disk := range node.Disks {
		s.machine.MustApply(state.ReportShards{Process: lifetimeProcess, Disk: disk, CompletesInventory: true})
	}
}

func (s *lifetimeSite) replaceRandomDisk() {
	if id := s.candidates[s.random.IntN(len(s.candidates))].ID; s.disks[id].Availability == planner.Available {
		s.replaceDisk(id)
	}
}

func (s *lifetimeSite) replaceDisk(id cluster.DiskID) {
	failed := s.disks[id]
	failed.Availability, failed.IsAbandoned, failed.IsSettled, failed.failedAt = planner.Lost, true, false, s.now
	node := &s.nodes[failed.nodeIndex]
	node.Disks = slices.DeleteFunc(node.Disks, func(other cluster.DiskID) bool { return other == id })
	s.installDisk(failed.nodeIndex, failed.candidateIndex)
	s.registerNode(*node)
	s.totals.failedDisks++
	for _, v := range s.listDiskVolumes(id) {
		s.replaceOpenVolume(v, "failure")
		s.examineRecord(v)
	}
}

// listDiskVolumes returns the oldest first.
func (s *lifetimeSite) listDiskVolumes(disk cluster.DiskID) (volumes []*lifetimeVolume) {
	for id := range maps.Keys(s.disks[disk].shardCounts) {
		volumes = append(volumes, s.volumes[id])
	}
	slices.SortFunc(volumes, func(left, right *lifetimeVolume) int { return left.index - right.index })
	return volumes
}

func (s *lifetimeSite) addUsage(id cluster.DiskID, byteCount int64, load float64) {
	if disk := s.disks[id]; disk.Availability == planner.Available {
		s.candidates[disk.candidateIndex].Space.FreeBytes -= byteCount
		s.candidates[disk.candidateIndex].Space.StoredBytes += byteCount
		s.candidates[disk.candidateIndex].Load += load
	}
}

func (s *lifetimeSite) chooseTargets(request placement.Request) (targets []fleet.Target) {
	request.Nodes = s.nodeIndex
	for _, chosen := range placement.ChooseDisks(s.candidates, request, s.random) {
		targets = append(targets, fleet.Target{ID: chosen.ID, Disk: fleet.Disk{Disk: s.disks[chosen.ID].Disk, Process: lifetimeProcess}})
	}
	return targets
}

// getRestartTime returns the next restart of a node of this site or, with a siteIndex of 1, of the other.
func (s *lifetimeSite) getRestartTime(siteIndex, nodeIndex int) time.Time {
	rackOffset := siteRestartDuration * time.Duration(nodeIndex/s.getRackSize()) / time.Duration(len(s.rackMachines))
	offset := time.Duration(siteIndex)*siteRestartDuration + rackOffset
	return s.now.Add(-offset).Truncate(restartInterval).Add(restartInterval + offset)
}

// scheduleRollingRestart stands for the fleet's record of planned restarts.
func (s *lifetimeSite) scheduleRollingRestart() {
	startAt := s.getRestartTime(0, 0)
	s.scheduleEvent(startAt.Add(-time.Second), func() {
		for index, node := range s.nodes {
			s.scheduleEvent(s.getRestartTime(0, index).Add(nodeRestartDuration), func() { s.setRestarted(node.Name, true) })
		}
	})
	s.scheduleEvent(startAt.Add(2*siteRestartDuration), func() {
		for _, node := range s.nodes {
			s.setRestarted(node.Name, false)
		}
		s.scheduleRollingRestart()
	})
}

func (s *lifetimeSite) setRestarted(node string, hasRestarted bool) {
	disks := placement.FindNodeDisks(s.candidates, node)
	for index := range disks {
		disks[index].HasRestarted = hasRestarted
	}
}

// drawRemoteNode stands for the other site's placement, which chooses among its restarted racks once there are two.
func (s *lifetimeSite) drawRemoteNode() (nodeIndex int) {
	restartedCount := sort.Search(len(s.nodes), func(index int) bool {
		return s.getRestartTime(1, index).Sub(s.now) < restartInterval-2*siteRestartDuration
	}) - s.getRackSize()
	if restartedCount < 2*s.getRackSize() {
		restartedCount = len(s.nodes)
	}
	return s.random.IntN(restartedCount)
}

func (s *lifetimeSite) listHardDiskUsage() map[cluster.DiskID]planner.DiskUsage {
	usage := make(map[cluster.DiskID]planner.DiskUsage, len(s.candidates))
	for _, candidate := range s.candidates {
		if disk := s.disks[candidate.ID]; !disk.IsFlash && disk.Availability == planner.Available {
			usage[candidate.ID] = planner.DiskUsage{StoredBytes: candidate.Space.StoredBytes, CapacityBytes: candidate.Space.GetCapacityBytes()}
		}
	}
	return usage
}

func (s *lifetimeSite) growSite() {
	var storedBytes, capacityBytes float64
	for _, usage := range s.listHardDiskUsage() {
		storedBytes, capacityBytes = storedBytes+float64(usage.StoredBytes), capacityBytes+float64(usage.CapacityBytes)
		s.totals.maxDiskShare = max(s.totals.maxDiskShare, usage.GetShare(0))
	}
	s.totals.capacityByteDays += capacityBytes
	s.totals.nodeDays += float64(len(s.nodes))
	if s.totals.hardDiskByteDays += storedBytes; storedBytes > maxFill*capacityBytes && !s.isGrowthPaused {
		s.addNodes(s.getRackSize())
	}
}

// updateRackMachines stands for the fleet's snapshots.
func (s *lifetimeSite) updateRackMachines() {
	for _, machines := range s.rackMachines {
		for index := range machines {
			machines[index].HardDiskBytes = 0
			for _, disk := range placement.FindNodeDisks(s.candidates, machines[index].Name)[1:] { // the first is flash
				machines[index].HardDiskBytes = max(machines[index].HardDiskBytes, disk.Space.GetUsableBytes(space.Background))
			}
		}
	}
}

// chooseMoves stands for Scheduler.proposeMoves.
func (s *lifetimeSite) chooseMoves() {
	s.rebalancer.balance = planner.NewBalance(s.listHardDiskUsage(), s.options.RebalanceTolerance)
	sources := slices.DeleteFunc(s.rebalancer.balance.ListSources(), func(disk cluster.DiskID) bool { return s.disks[disk].isMoveSource })
	for _, disk := range sources[:min(len(sources), maxProposedMoves)] {
		if volumes := s.listDiskVolumes(disk); len(volumes) > 0 {
			v := volumes[s.random.IntN(len(volumes))]
			v.moveFrom = disk
			s.examineRecord(v)
			v.moveFrom = 0
		}
	}
}

// completeMove stands for rebalancer.recordCompletion.
func (s *lifetimeSite) completeMove(source cluster.DiskID) {
	if s.disks[source].isMoveSource = false; !s.hasFollowUp {
		s.hasFollowUp = true
		s.scheduleEvent(s.now.Add(modelFollowUpDelay), func() {
			s.hasFollowUp = false
			s.chooseMoves()
		})
	}
}

type event struct {
	at  time.Time
	run func()
}

func (s *lifetimeSite) scheduleEvent(at time.Time, run func()) { heap.Push(&s.events, event{at, run}) }

func (s *lifetimeSite) repeatEvent(drawDelay func() time.Duration, run func()) {
	s.scheduleEvent(s.now.Add(drawDelay()), func() {
		run()
		s.repeatEvent(drawDelay, run)
	})
}

func (s *lifetimeSite) runEvents(end time.Time) {
	for !s.events[0].at.After(end) {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
	s.now = end
}

// eventHeap implements heap.Interface, earliest first.
type eventHeap []event

func (h eventHeap) Len() int                  { return len(h) }
func (h eventHeap) Less(left, right int) bool { return h[left].at.Before(h[right].at) }
func (h eventHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *eventHeap) Push(element any)         { *h = append(*h, element.(event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
