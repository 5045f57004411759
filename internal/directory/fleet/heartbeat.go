package fleet

import (
	"cmp"
	"context"
	"reflect"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// absenceTimeout is the silence after which a node counts as absent, even while a mass failure keeps it from going down.
const absenceTimeout = 10 * time.Second

// HandleHeartbeat serves protocol.Heartbeat. It commits only a changed registration.
func (f *Fleet) HandleHeartbeat(ctx context.Context, request protocol.HeartbeatRequest) (response protocol.HeartbeatResponse, err error) {
	node := &request.Node
	if node.Name == "" || node.Process == 0 || node.Machine == "" || node.Endpoint.Site != f.options.Site {
		return response, errcode.Errorf(errcode.Invalid, "node %+v needs a name, a process, a machine and site %s", *node, f.options.Site)
	}
	var registration state.RegisterNode
	var isRegistered bool
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		if registration, err = f.relabelHeartbeat(topology, &request, now); err != nil {
			return
		}
		known := topology.Nodes[node.Name]
		isRegistered = !known.Removed && reflect.DeepEqual(known.Node, *node)
		if f.options.State.IsNodeReserved(known) && known.Node.Process != node.Process {
			f.candidates.restarts.recordRestart(node.Name, now)
		}
		for index, report := range request.Disks {
			isRegistered = isRegistered && topology.Disks[report.Disk].ClaimedID == report.ClaimedID
			request.Disks[index].Problem = cmp.Or(describeDuplicateDiskID(topology, topology.Disks[report.Disk]), report.Problem)
		}
		// An earlier leader may have registered a replacement without answering it.
		_, hasSentHeartbeat := f.heartbeats[node.Name]
		hasReplacedProcess := known.Node.Process != node.Process || !hasSentHeartbeat && known.PreviousProcess != 0
		if known.Node.URL != "" && !known.Removed && hasReplacedProcess {
			f.restartUnixByNode[node.Name] = now.Unix()
		}
		if known.Removed {
			delete(f.restartUnixByNode, node.Name)
		}
		if endUnix := max(f.restartUnixByNode[node.Name], topology.Meta.RebuiltUnix); topology.Meta.IsImported() {
			response.PredecessorUnix = &endUnix
			isFirstProcess := known.Node.Name == "" || known.Removed || known.Node.Process == node.Process && known.PreviousProcess == 0
			if endUnix != 0 && f.restartUnixByNode[node.Name] == 0 && isFirstProcess { // only an earlier directory can have had one
				response.PredecessorMark = metadata.Cursor{Incarnation: topology.Meta.Incarnation}
			}
		}
		f.recordHeartbeat(request, now)
		f.refreshCandidateSpace(topology, node.Name)
		response.IsAtPeak = f.peak.IsAtPeak()
	})
	if err != nil {
		return response, err
	}
	if !isRegistered {
		registration.HasRefusedDisks = len(request.RefusedDisks) > 0
		if _, err := f.options.State.Propose(ctx, registration); err != nil {
			return response, err
		}
		f.options.Logger.Info("registered node", "node", node.Name, "process", node.Process,
			"address", node.Endpoint.Address, "disk_count", len(node.Disks), "claims", registration.Claims)
	}
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, id := range node.Disks {
			disk := topology.Disks[id]
			if topology.Meta.IsImported() && disk.InventoryProcess != node.Process {
				response.InventoryNeeded = append(response.InventoryNeeded, getStoreID(disk))
			}
			if disk.IsContested() {
				response.ClonedDisks = append(response.ClonedDisks, getStoreID(disk))
			}
		}
	})
	interval, err := f.findReplayInterval(node.Name)
	response.ReplayStartUnix, response.SkippedRestoreUnix = interval.StartUnix, interval.EndUnix
	if err == nil && interval.EndUnix == 0 && len(response.InventoryNeeded) > 0 { // the restore of an older build records no interval
		response.SkippedRestoreUnix, err = f.findSkippedRestoreUnix(node.Name)
	}
	return response, err
}

// IsSilent reports whether a node has sent no heartbeat for so long that it may be removed.
func (f *Fleet) IsSilent(name string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getSilence(name, time.Now()) >= absenceTimeout
}

// isCutOff needs several failed probes, because each asks only one node.
func (h heartbeat) isCutOff(now time.Time) bool {
	return !h.cutOffSince.IsZero() && h.receivedAt.Sub(h.cutOffSince) >= absenceTimeout && now.Sub(h.receivedAt) < absenceTimeout
}

func (f *Fleet) recordHeartbeat(request protocol.HeartbeatRequest, now time.Time) {
	name := request.Node.Name
	f.detector.ObserveHeartbeat(request, now)
	var cutOffSince time.Time
	if request.IsCutOff {
		cutOffSince = cmp.Or(f.heartbeats[name].cutOffSince, now)
	}
	f.heartbeats[name] = heartbeat{
		receivedAt: now, traffic: request.Traffic, jobs: request.Jobs, refusedDisks: request.RefusedDisks, warnings: request.Warnings,
		replayedUnix: request.ReplayedRestoreUnix, disabledLogEndUnix: request.DisabledLogEndUnix, cutOffSince: cutOffSince, isIsolated: request.IsIsolated,
		readLoad: f.measureReadLoad(request, now),
	}
	f.countAppendedBytes(request)
	for _, report := range request.Disks {
		f.diskReports[report.Disk] = report
		f.ledger.RemoveEndedGrants(report.Disk, now)
	}
	for _, reported := range request.HotVolumes[:min(len(request.HotVolumes), protocol.MaxHotVolumes)] {
		// Both replicas report, and the higher rate is kept for half of readRateLifetime.
		rate := float64(reported.ReadsPerSecond)
		if known := f.readRates[reported.Volume]; rate >= known.readsPerSecond || now.Sub(known.receivedAt) > readRateLifetime/2 {
			f.readRates[reported.Volume] = readRate{readsPerSecond: rate, receivedAt: now}
		}
	}
	for _, report := range request.Peers {
		if report.Site != f.options.Site && len(f.peerReports[name]) < maxForwardedReportsPerNode {
			f.peerReports[name] = append(f.peerReports[name], report)
		}
	}
}
