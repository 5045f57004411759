package sitesync

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
)

// gatewayAnnouncer tells the other site, once in a session, of each gateway without a store. That site returns the
// records to a rebuilt directory, which then notices the absence of a delete log.
type gatewayAnnouncer struct {
	*Sender
	isAnnounced map[string]bool
}

// listNewDisks scans the nodes only at its first call under cluster version 3, and after one of them has changed.
func (a *gatewayAnnouncer) listNewDisks() (disks []metadata.KnownDisk) {
	if a.local.GetMeta().ClusterVersion < cluster.Version3 || !a.hasNodeChanges.Swap(false) && a.isAnnounced != nil {
		return nil
	}
	if a.isAnnounced == nil {
		a.isAnnounced = map[string]bool{}
	}
	a.local.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if node.Node.URL != "" && len(node.Node.Disks) == 0 && !node.Removed && !a.isAnnounced[name] {
				disks, a.isAnnounced[name] = append(disks, metadata.NewGatewayDisk(node.Node.Endpoint.Site, name)), true
			}
		}
	})
	return disks
}
