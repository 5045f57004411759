package fleet

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
)

// countUploadMachines counts the machines with an eligible disk, besides the excluded ones, that can take a new volume.
func (f *Fleet) countUploadMachines(excluded []cluster.DiskID, isEligible func(cluster.DiskID) bool) int {
	machines := map[string]bool{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for _, node := range topology.Nodes {
			if slices.ContainsFunc(node.Node.Disks, func(id cluster.DiskID) bool {
				account := f.getSpace(topology, id)
				return !slices.Contains(excluded, id) && isEligible(id) && f.describeDisk(topology, id, now).isWritable &&
					!account.IsUnknown && account.GetUsableBytes(space.Upload) >= account.NewVolumeBytes
			}) {
				machines[node.Node.Machine] = true
			}
		}
	})
	return len(machines)
}

// CheckUploadsWithout returns why the other disks that answered the audit cannot take a new volume.
func (f *Fleet) CheckUploadsWithout(disks []cluster.DiskID, result *Audit) error {
	count := f.countUploadMachines(disks, func(id cluster.DiskID) bool {
		evidence, wasAsked := result.disks[id]
		return wasAsked && evidence.Problem == ""
	})
	if count < cluster.ReplicasPerSite {
		return errcode.Errorf(errcode.NoSpace, "site %s would have too few stores for uploads: %d machines, expected at least %d", f.options.Site, count, cluster.ReplicasPerSite)
	}
	return nil
}
