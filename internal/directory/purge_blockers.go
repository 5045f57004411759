package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// findPurgeBlocker describes a file of the volume that no store can be asked about, or returns "".
func (l *leader) findPurgeBlocker(view state.View, volume *state.Volume) (blocker string, _ error) {
	l.state.ReadTopology(func(topology *replicated.Topology) { blocker = l.findTopologyBlocker(topology, volume) })
	if blocker != "" {
		return blocker, nil
	}
	if l.HasUnknownShard(volume.Volume.ID) {
		return "a store has a copy that the directory has yet to adopt: wait, or see \"admin audit\"", nil
	}
	site := l.options.Endpoint.Site
	stores, err := view.ListSkippedStores()
	for _, store := range stores {
		if store.Site == site && !store.IsSettled && l.mayPredateDirectory(volume) {
			return fmt.Sprintf("the restore skipped node %s: start it, or run \"admin remove-node %[1]s --only-site %s\"", store.Name, site), nil
		}
	}
	former, formerErr := view.ListFormerDiskIDs(volume.Volume.ID)
	unregistered, unregisteredErr := l.listUnregisteredDisks(view, volume)
	departed, departedErr := view.SelectDepartedDisks(site, append(former, unregistered...))
	for _, disk := range departed {
		switch {
		case disk.IsDestroyed || disk.IsGatewayDisk() && l.isNodeKnown(disk.Node):
		case disk.IsGatewayDisk():
			return fmt.Sprintf("gateway %s may have yet to delete a duplicate: start it, or if it is gone, run \"admin confirm-destroyed %[1]s --only-site %s\"", disk.Node, site), nil
		default:
			return fmt.Sprintf("disk %s of node %s has left the cluster, and may have a copy: attach it again, or destroy it and run \"admin confirm-destroyed %[2]s --only-site %s\"",
				disk.ID, disk.Node, site), nil
		}
	}
	if l.mayPredateDirectory(volume) {
		blocker = l.findMissingDisk()
	}
	return blocker, errors.Join(err, formerErr, unregisteredErr, departedErr)
}

func (l *leader) isNodeKnown(name string) (isKnown bool) {
	l.state.ReadTopology(func(topology *replicated.Topology) { _, isKnown = topology.Nodes[name] })
	return isKnown
}

// findMissingDisk describes a disk that no node has, or returns "". It may never have reported its shards to this directory.
func (l *leader) findMissingDisk() (blocker string) {
	l.state.ReadTopology(func(topology *replicated.Topology) {
		for _, disk := range topology.Disks {
			if disk.Detached && !disk.Abandoned {
				blocker = fmt.Sprintf("disk %s of node %s may have a copy, and is missing: mount it, or run \"admin remove-disk\"", disk.ID, disk.Node)
				return
			}
		}
	})
	return blocker
}

func (l *leader) findTopologyBlocker(topology *replicated.Topology, volume *state.Volume) string {
	if volume.Job != nil {
		return "a job is rewriting the volume: wait for it"
	}
	for _, stored := range volume.Shards {
		if _, hasOwner := topology.FindOwner(stored.Disk); !hasOwner {
			return fmt.Sprintf("disk %s of node %s has a copy, and is missing: mount it, or run \"admin remove-disk\"", stored.Disk, topology.Disks[stored.Disk].Node)
		}
	}
	for name, node := range topology.Nodes {
		if !topology.IsInventoried(node.Node) {
			return fmt.Sprintf("node %s has yet to report its files: wait for it, or remove it", name)
		}
	}
	// Before cluster version 3, a rebuilt directory does not know the disks. A negative age would come from a wrong clock.
	if age := l.options.Clock.GetWallTime().Sub(time.Unix(topology.Meta.RebuiltUnix, 0)); age >= 0 && age < l.options.Config.getAdoptionDelay() {
		return "the directory was just rebuilt: wait for the nodes to report their files"
	}
	return ""
}

// mayPredateDirectory reports whether the volume may have had shards before the last rebuild, restore or rollback.
func (l *leader) mayPredateDirectory(volume *state.Volume) bool {
	meta := l.state.GetMeta()
	rebuiltUnix := meta.CorrectBackdating(meta.RebuiltUnix)
	if rebuiltUnix == 0 { // as after a restore without volumes, which leaves the earlier ones unknown or adopted
		return volume.Volume.ID != 0 && volume.Volume.WriterProcess == 0
	}
	return volume.Volume.CreatedUnix <= rebuiltUnix+concurrencyMarginSeconds
}

// listUnregisteredDisks returns the disks that an earlier directory may have given a shard of the volume, and that this
// one has never seen or has abandoned. After a rollback, a disk can be abandoned before it reports its newer shards.
func (l *leader) listUnregisteredDisks(view state.View, volume *state.Volume) ([]cluster.DiskID, error) {
	if !l.mayPredateDirectory(volume) {
		return nil, nil
	}
	ids, err := view.ListKnownDiskIDs(l.options.Endpoint.Site)
	l.state.ReadTopology(func(topology *replicated.Topology) {
		ids = slices.DeleteFunc(ids, func(id cluster.DiskID) bool { return topology.Disks[id].ID == id && !topology.Disks[id].Abandoned })
	})
	return ids, err
}

// confirmDestruction serves protocol.ConfirmDestruction.
func (l *leader) confirmDestruction(ctx context.Context, request protocol.NameRequest) (protocol.Empty, error) {
	_, err := l.state.Propose(ctx, state.ConfirmDestruction{Node: request.Name})
	if err == nil && !l.isNodeKnown(request.Name) {
		_, err = l.state.Propose(ctx, state.SettleSkippedStores{Names: []string{metadata.SkippedGatewayPrefix + request.Name}})
	}
	return protocol.Empty{}, err
}
