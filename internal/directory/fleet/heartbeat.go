package fleet

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// takeoverDelay is how long a node has to be silent before another may claim its disks, or it may be removed.
const takeoverDelay = 10 * time.Second

// HandleHeartbeat serves rpc.Heartbeat. It commits only a changed registration and acknowledged removals.
func (f *Fleet) HandleHeartbeat(ctx context.Context, request rpc.HeartbeatRequest) (response rpc.HeartbeatResponse, err error) {
	node := &request.Node
	if node.Name == "" || node.Process == 0 || node.Machine == "" || node.Endpoint.Site != f.options.Site {
		return response, rpc.Errorf(rpc.CodeInvalid, "node %+v needs a name, a process, a machine and site %s", *node, f.options.Site)
	}
	var isRegistered bool
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		if err = f.checkName(topology, *node, now); err != nil {
			return
		}
		node.Disks, response.ClonedDisks = f.separateClonedDisks(topology, *node, now)
		known := topology.Nodes[node.Name]
		isRegistered = !known.Removed && reflect.DeepEqual(known.Node, *node)
		f.recordHeartbeat(request, now)
	})
	if err != nil {
		return response, err
	}
	if !isRegistered {
		if _, err := f.options.State.Propose(ctx, state.RegisterNode{Node: *node}); err != nil {
			return response, err
		}
		f.options.Logger.Info("registered node", "node", node.Name, "process", node.Process,
			"address", node.Endpoint.Address, "disk_count", len(node.Disks), "cloned_disks", response.ClonedDisks)
	}
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, id := range node.Disks {
			if topology.Meta.IsImported() && topology.Disks[id].InventoryProcess != node.Process {
				response.InventoryNeeded = append(response.InventoryNeeded, id)
			}
		}
	})
	response.Remove, err = f.removals.exchangeOrders(ctx, node.Disks, request.Removed)
	return response, err
}

// checkName lets a new process take over a name at once at the same address, which its predecessor must have
// released, and at another address once the predecessor is silent.
func (f *Fleet) checkName(topology *replicated.Topology, node cluster.Node, now time.Time) error {
	known, exists := topology.Nodes[node.Name]
	isSameProcess := known.Node.Process == node.Process
	switch {
	case known.Removed && isSameProcess:
		return rpc.Errorf(rpc.CodeConflict, "node %q was removed from the site: restart it to register again", node.Name)
	case !exists || known.Removed || isSameProcess || f.getSilence(node.Name, now) >= responseTimeout:
		return nil
	case known.Node.Endpoint == node.Endpoint && known.PreviousProcess != node.Process:
		return nil
	}
	return rpc.Errorf(rpc.CodeConflict, "node name %q is in use by process %s at %s", node.Name, known.Node.Process, known.Node.Endpoint.Address)
}

// IsSilent reports whether a node has sent no heartbeat for so long that it may be removed.
func (f *Fleet) IsSilent(name string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getSilence(name, time.Now()) >= takeoverDelay
}

// separateClonedDisks divides a node's disks into its own and those that another live node has.
func (f *Fleet) separateClonedDisks(topology *replicated.Topology, node cluster.Node, now time.Time) (owned, cloned []cluster.DiskID) {
	for _, id := range node.Disks {
		owner, hasOwner := topology.FindOwner(id)
		if hasOwner && owner.Node.Name != node.Name && f.getSilence(owner.Node.Name, now) < takeoverDelay {
			cloned = append(cloned, id)
		} else if !slices.Contains(owned, id) {
			owned = append(owned, id)
		}
	}
	return owned, cloned
}

func (f *Fleet) recordHeartbeat(request rpc.HeartbeatRequest, now time.Time) {
	name := request.Node.Name
	request.Disks = slices.DeleteFunc(request.Disks, func(report rpc.DiskReport) bool { return !slices.Contains(request.Node.Disks, report.Disk) })
	f.detector.ObserveHeartbeat(request, now)
	f.heartbeats[name] = heartbeat{receivedAt: now, traffic: request.Traffic, jobs: request.Jobs}
	for _, report := range request.Disks {
		f.diskReports[report.Disk] = report
	}
	for _, reported := range request.HotVolumes[:min(len(request.HotVolumes), rpc.MaxHotVolumes)] {
		// Both replicas report, and the busier one counts until its report is half expired.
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
