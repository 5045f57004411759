package sitesync

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
)

// gatewayAnnouncer tells the other site, once in a session, of each gateway process without a store. That site returns the
// records to a rebuilt directory, which then notices the absence of a delete log.
type gatewayAnnouncer struct {
	*Sender
	announcedProcesses map[string]cluster.ProcessID
}

// listNewDisks scans the nodes only at its first call under cluster version 3, and after one of them has changed.
func (a *gatewayAnnouncer) listNewDisks() (disks []metadata.KnownDisk, err error) {
	if a.local.GetMeta().ClusterVersion < cluster.Version3 || !a.hasNodeChanges.Swap(false) && a.announcedProcesses != nil {
		return nil, nil
	}
	if a.announcedProcesses == nil {
		a.announcedProcesses = map[string]cluster.ProcessID{}
	}
	var gateways []cluster.Node
	a.local.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if node.Node.URL != "" && len(node.Node.Disks) == 0 && !node.Removed && a.announcedProcesses[name] != node.Node.Process {
				gateways, a.announcedProcesses[name] = append(gateways, node.Node), node.Node.Process
			}
		}
	})
	err = a.local.View(func(view state.View) error {
		for _, gateway := range gateways {
			disk, err := view.FindGatewayDisk(gateway.Endpoint.Site, gateway.Name)
			if err != nil {
				return err
			}
			disks = append(disks, disk)
		}
		return nil
	})
	return disks, err
}
