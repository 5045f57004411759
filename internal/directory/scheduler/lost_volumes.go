package scheduler

import "github.com/mipic/haystore/internal/cluster"

// lostVolumeTable has the volumes whose repair finds no usable shard in this site.
type lostVolumeTable struct {
	// repairBytes has the size of each repair's targets, and totalBytes their sum.
	repairBytes map[cluster.VolumeID]int64
	totalBytes  int64
	// freeBytes is the site's free space at the latest dispatch with such a volume.
	freeBytes int64
}

// setRepairBytes removes the volume if byteCount is zero.
func (t *lostVolumeTable) setRepairBytes(id cluster.VolumeID, byteCount int64) {
	difference := byteCount - t.repairBytes[id]
	addToCounter(t.repairBytes, id, difference)
	t.totalBytes += difference
}

func (t *lostVolumeTable) exceedsFreeSpace() bool { return t.totalBytes > t.freeBytes }
