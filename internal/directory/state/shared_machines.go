package state

import (
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// HasShardsOnOneMachine reports whether two shards that are not retired are on one machine. getMachine returns "" for
// an unknown disk.
func (v *Volume) HasShardsOnOneMachine(getMachine func(cluster.DiskID) string) bool {
	machines := make([]string, 0, cluster.WideFragments)
	for _, stored := range v.Shards {
		if stored.Retired {
			continue
		}
		machine := getMachine(stored.Disk)
		if machine != "" && slices.Contains(machines, machine) {
			return true
		}
		machines = append(machines, machine)
	}
	return false
}

// updateSharesMachine derives volume.SharesMachine from the nodes' records.
func (t *transaction) updateSharesMachine(volume *Volume) {
	volume.SharesMachine = t.meta.ClusterVersion >= cluster.Version5 && volume.HasShardsOnOneMachine(t.getMachine)
}

func (t *transaction) getMachine(id cluster.DiskID) string {
	disk := t.getDisk(id)
	if disk == nil {
		return ""
	}
	if _, isCached := t.machines[disk.Node]; !isCached {
		if t.machines == nil {
			t.machines = map[string]string{}
		}
		t.machines[disk.Node] = ""
		if node := t.getNode(disk.Node); node != nil {
			t.machines[disk.Node] = node.Node.Machine
		}
	}
	return t.machines[disk.Node]
}

// recheckMovedDisks updates the volumes on the disks of current that previous did not have on the same machine.
func (t *transaction) recheckMovedDisks(previous, current cluster.Node) {
	if t.meta.ClusterVersion < cluster.Version5 {
		return
	}
	for _, disk := range current.Disks {
		if previous.Machine == current.Machine && slices.Contains(previous.Disks, disk) {
			continue
		}
		ids, err := t.view.ListDiskVolumeIDs(disk, 0, math.MaxInt)
		t.recordError(err)
		for _, id := range ids {
			if volume := t.getVolume(id); volume != nil {
				t.updateVolume(volume, t.updateSharesMachine)
			}
		}
	}
}
