package fleet

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/replicated"
)

// maxFlashLoad, in active volumes, is about three times the load of a flash disk in a site where every node has one.
// It keeps a few flash disks from taking all the uploads of a large site.
const maxFlashLoad = 32

// preferFlash directs a request for write replicas to the flash tier, if the site has one.
func (f *Fleet) preferFlash(request *placement.Request, topology *replicated.Topology, now time.Time) {
	f.listCandidates(topology, now)
	request.PrefersFlash = f.candidates.flashNodeCount > 0
	request.IsEligible = func(disk *placement.Disk) bool { return !disk.IsFlash || disk.Load < maxFlashLoad }
}

// isFallback reports whether target may be a hard disk in a site where most stores have flash. A new leader learns the
// class of a disk from its first heartbeat.
func (f *Fleet) isFallback(target Target) bool {
	_, hasReported := f.diskReports[target.ID]
	return !hasReported || !target.IsFlash && 2*f.candidates.flashNodeCount > f.candidates.storeCount
}

// ListFlashExcess returns how many bytes have to leave each flash disk for it to have freeShare of its capacity free,
// and room for new volumes. It omits disks without excess.
func (f *Fleet) ListFlashExcess(freeShare float64) map[cluster.DiskID]int64 {
	excessBytes := map[cluster.DiskID]int64{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for id, report := range f.diskReports {
			expectedBytes := max(int64(freeShare*float64(report.CapacityBytes)), 2*min(f.options.VolumeBytes, maxRequiredBytes))
			if report.IsFlash && report.FreeBytes < expectedBytes && f.describeDisk(topology, id, now).IsSettled {
				excessBytes[id] = expectedBytes - report.FreeBytes
			}
		}
	})
	return excessBytes
}
