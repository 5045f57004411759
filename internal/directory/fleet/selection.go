package fleet

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// This file finds the nodes and disks that an operator's request concerns.

// SelectNodes returns the names of the rack's nodes or, if rack is empty, the given name. It fails if there is no such node.
func (f *Fleet) SelectNodes(name, rack string) (names []string, err error) {
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			if !node.Removed && (rack != "" && node.Node.Rack == rack || rack == "" && node.Node.Name == name) {
				names = append(names, node.Node.Name)
			}
		}
	})
	switch slices.Sort(names); {
	case len(names) > 0:
		return names, nil
	case rack != "":
		return nil, errcode.Errorf(errcode.Invalid, "site %s has no node in rack %q", f.options.Site, rack)
	}
	return nil, errcode.Errorf(errcode.Invalid, "site %s has no node named %q", f.options.Site, name)
}

func (f *Fleet) listDisks(isSelected func(state.Node) bool) (disks []cluster.DiskID) {
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for id, disk := range topology.Disks {
			if node, exists := topology.Nodes[disk.Node]; exists && !node.Removed && isSelected(node) {
				disks = append(disks, id)
			}
		}
	})
	return disks
}

// ListNodeDisks returns the nodes' disks, with those that they have lost.
func (f *Fleet) ListNodeDisks(names ...string) []cluster.DiskID {
	return f.listDisks(func(node state.Node) bool { return slices.Contains(names, node.Node.Name) })
}

// ListReservedDisks returns the disks of the nodes that are reserved for a restart.
func (f *Fleet) ListReservedDisks() []cluster.DiskID {
	return f.listDisks(func(node state.Node) bool { return f.options.State.IsNodeReserved(node) })
}

// ListReservedNodes returns the names of the nodes that are reserved for a restart.
func (f *Fleet) ListReservedNodes() (names []string) {
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if f.options.State.IsNodeReserved(node) {
				names = append(names, name)
			}
		}
	})
	return names
}

// ListOtherGateways returns the gateways that send heartbeats, and are neither reserved nor among names.
func (f *Fleet) ListOtherGateways(names []string) (others []cluster.Endpoint, includesGateway bool) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for name, node := range topology.Nodes {
			switch {
			case node.Removed || node.Node.URL == "":
			case slices.Contains(names, name):
				includesGateway = true
			case !f.options.State.IsNodeReserved(node) && f.getSilence(name, now) < responseTimeout:
				others = append(others, node.Node.Endpoint)
			}
		}
	})
	return others, includesGateway
}

// OmitDetachedDisks reduces ids to the distinct disks that a node has.
func (f *Fleet) OmitDetachedDisks(ids []cluster.DiskID) []cluster.DiskID {
	slices.Sort(ids)
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		ids = slices.DeleteFunc(slices.Compact(ids), func(id cluster.DiskID) bool { return topology.Disks[id].Detached })
	})
	return ids
}

// FindNodeDisk returns a node's disk by its ID or, if the node still has it, by its path.
func (f *Fleet) FindNodeDisk(node, pathOrID string) (found cluster.DiskID, err error) {
	ids := f.ListNodeDisks(node)
	f.readSite(func(topology *replicated.Topology, _ time.Time) {
		for _, id := range ids {
			report, hasReport := f.diskReports[id]
			if id.String() == pathOrID || hasReport && !topology.Disks[id].Detached && filepath.Clean(report.Path) == filepath.Clean(pathOrID) {
				found = id
			}
		}
	})
	if found == 0 {
		return 0, errcode.Errorf(errcode.Invalid, "node %q reports no disk %q; name a missing disk by its ID", node, pathOrID)
	}
	return found, nil
}

// FindRefusingNode returns the node if its last heartbeat says that it could not open the disk at path.
func (f *Fleet) FindRefusingNode(name, path string) (node cluster.Node, isRefused bool) {
	f.readSite(func(topology *replicated.Topology, _ time.Time) {
		node = topology.Nodes[name].Node
		isRefused = slices.ContainsFunc(f.heartbeats[name].refusedDisks, func(refused protocol.RefusedDisk) bool { return refused.Path == path })
	})
	return node, isRefused
}

// IsDiskInUse reports whether a disk works and holds shards.
func (f *Fleet) IsDiskInUse(id cluster.DiskID) (isInUse bool) {
	f.options.State.ReadTopology(func(topology *replicated.Topology) {
		disk := topology.Disks[id]
		isInUse = !disk.Detached && disk.ShardCount > 0 && (disk.Health == cluster.Healthy || disk.Health == cluster.Probation)
	})
	return isInUse
}
