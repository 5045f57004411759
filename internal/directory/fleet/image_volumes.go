package fleet

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
)

// imageVolumeLoad exceeds the load of the spare volumes and the volumes for clips that a disk usually has.
const imageVolumeLoad = 2

// imageVolumes remembers the disks of each gateway's primary volume for images, which takes most of its appends.
// A hard disk seeks between two such volumes, so placement separates them. A new leader starts with no entries.
type imageVolumes struct {
	targetsByWriter map[string][]Target
	countsByDisk    map[cluster.DiskID]int
}

// replaceVolume records the disks of a writer's new volume, and forgets those of its previous one.
func (v *imageVolumes) replaceVolume(writer string, targets []Target) {
	if v.targetsByWriter == nil {
		v.targetsByWriter, v.countsByDisk = map[string][]Target{}, map[cluster.DiskID]int{}
	}
	for _, target := range v.targetsByWriter[writer] {
		v.countsByDisk[target.ID]--
	}
	for _, target := range targets {
		v.countsByDisk[target.ID]++
	}
	v.targetsByWriter[writer] = targets
}

// getLoad is the placement.Request.GetLoad of a volume for images.
func (v *imageVolumes) getLoad(disk *placement.Disk) float64 {
	if disk.IsFlash {
		return disk.Load
	}
	return disk.Load + imageVolumeLoad*float64(v.countsByDisk[disk.ID])
}
