package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Either of two processes that claim one name or disk ID may have the only intact shards, so neither displaces the
// other. The later one is registered under a derived name or ID, and keeps an inventory of its own.

func deriveName(node cluster.Node) string { return node.Name + "@" + node.Endpoint.Address }

// chooseName returns the name under which a process is registered.
func (f *Fleet) chooseName(topology *replicated.Topology, node cluster.Node, now time.Time) (string, error) {
	names := []string{node.Name, deriveName(node)}
	for _, name := range names {
		if known := topology.Nodes[name]; known.Node.Process == node.Process && known.Removed {
			return "", errcode.Errorf(errcode.Conflict, "node %q was removed from the site: restart it to register again", name)
		} else if known.Node.Process == node.Process {
			return name, nil
		}
	}
	isTaken := func(name string) bool {
		known, exists := topology.Nodes[name]
		return exists && !known.Removed
	}
	if isTaken(names[0]) && isTaken(names[1]) && topology.Nodes[node.Name].Node.Endpoint != node.Endpoint {
		names = names[1:] // a restart does not resolve a recorded name conflict
	}
	if _, isWaiting := f.contenders[node.Process]; !isWaiting {
		f.contenders[node.Process] = now
	}
	var holder state.Node
	for _, name := range names {
		holder = topology.Nodes[name]
		// A predecessor must have released the address, unless this is a late heartbeat of that predecessor.
		isSuccessor := holder.Node.Endpoint == node.Endpoint && holder.PreviousProcess != node.Process
		if !isTaken(name) || isSuccessor || f.getSilence(name, now) >= responseTimeout {
			delete(f.contenders, node.Process)
			return name, nil
		}
		if f.heartbeats[name].receivedAt.Sub(f.contenders[node.Process]) < responseTimeout {
			break // the holder may have ended, and its last heartbeat may have been late
		}
	}
	return "", errcode.Errorf(errcode.Conflict, "node name %q is in use by process %s at %s", node.Name, holder.Node.Process, holder.Node.Endpoint.Address)
}

// relabelHeartbeat replaces the request's name and disk IDs by those of the records, and returns its registration.
func (f *Fleet) relabelHeartbeat(topology *replicated.Topology, request *protocol.HeartbeatRequest, now time.Time) (registration state.RegisterNode, err error) {
	node := &request.Node
	name, err := f.chooseName(topology, *node, now)
	if err != nil {
		return registration, err
	}
	if name != node.Name {
		request.Problem = fmt.Sprintf("another process has registered the name %q: rename one of them, or remove the one that is gone", node.Name)
		f.derivedNames[node.Process], node.Name = name, name
	}
	node.Disks = nil
	for index := range request.Disks {
		report := &request.Disks[index]
		owner, hasOwner := topology.FindOwner(report.Disk)
		isRenamed := owner.Node.Endpoint == node.Endpoint && f.getSilence(owner.Node.Name, now) >= responseTimeout
		if hasOwner && owner.Node.Name != name && !isRenamed {
			report.Disk, report.ClaimedID = report.Disk.DeriveID(name), report.Disk
		}
		if report.Disk == 0 || slices.Contains(node.Disks, report.Disk) {
			return registration, errcode.Errorf(errcode.Invalid, "node %q reports disk ID %s, which is zero or repeated", name, report.Disk)
		}
		node.Disks = append(node.Disks, report.Disk)
		if report.ClaimedID != 0 {
			registration.Claims = append(registration.Claims, state.DiskClaim{Disk: report.Disk, ClaimedID: report.ClaimedID})
		}
	}
	known, isKnown := topology.Nodes[name]
	registration.Node, registration.HasMoved = *node, isKnown && known.Node.Endpoint != node.Endpoint
	return registration, nil
}

// describeDuplicateDiskID returns "" unless the disk shares its ID with another.
func describeDuplicateDiskID(topology *replicated.Topology, disk state.Disk) string {
	if !disk.IsContested() {
		return ""
	}
	id := cmp.Or(disk.ClaimedID, disk.ID)
	var names []string
	for _, claimant := range topology.ListClaimants(id) {
		names = append(names, claimant.Node.Name)
	}
	return fmt.Sprintf("several disks have ID %s, on %s: all are read and none is written until only one is left", id, strings.Join(names, " and "))
}

// findRecordedID returns the ID under which the disk that process knows as id is recorded.
func (f *Fleet) findRecordedID(id cluster.DiskID, process cluster.ProcessID) (recorded cluster.DiskID) {
	recorded = id
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, claim := range topology.Disks[id].Claims {
			if owner, _ := topology.FindOwner(claim); owner.Node.Process == process && getStoreID(topology.Disks[claim]) == id {
				recorded = claim
			}
		}
	})
	return recorded
}

// getStoreID returns the ID by which a disk's store knows it.
func getStoreID(disk state.Disk) cluster.DiskID {
	if disk.ClaimedID != 0 && disk.ID == disk.ClaimedID.DeriveID(disk.Node) {
		return disk.ClaimedID
	}
	return disk.ID
}
