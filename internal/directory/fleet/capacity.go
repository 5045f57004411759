package fleet

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
)

// countOtherMachines counts the machines that have an eligible disk besides the excluded ones.
func (f *Fleet) countOtherMachines(excluded []cluster.DiskID, isEligible func(cluster.DiskID, Disk) bool) int {
	machines := map[string]bool{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for _, node := range topology.Nodes {
			if slices.ContainsFunc(node.Node.Disks, func(id cluster.DiskID) bool {
				return !slices.Contains(excluded, id) && isEligible(id, f.describeDisk(topology, id, now))
			}) {
				machines[node.Node.Machine] = true
			}
		}
	})
	return len(machines)
}

// CountMachinesWithout counts the machines that could take a new volume if the disks were drained.
func (f *Fleet) CountMachinesWithout(disks []cluster.DiskID) int {
	return f.countOtherMachines(disks, f.canTakeVolume)
}

func (f *Fleet) canTakeVolume(id cluster.DiskID, disk Disk) bool {
	return disk.isWritable && f.diskReports[id].FreeBytes >= min(f.options.VolumeBytes, maxRequiredBytes)
}

// CheckUploadsWithout returns why the other disks that answered the audit cannot take a new volume.
func (f *Fleet) CheckUploadsWithout(disks []cluster.DiskID, result *Audit) error {
	count := f.countOtherMachines(disks, func(id cluster.DiskID, disk Disk) bool {
		evidence, wasAsked := result.disks[id]
		return wasAsked && evidence.Problem == "" && f.canTakeVolume(id, disk)
	})
	if count < cluster.ReplicasPerSite {
		return errcode.Errorf(errcode.NoSpace, "site %s would have too few stores for uploads: %d machines, expected at least %d", f.options.Site, count, cluster.ReplicasPerSite)
	}
	return nil
}
