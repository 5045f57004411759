package fleet

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
)

// maxFlashLoad, in active volumes, is about three times the load of a flash disk in a site where every node has one.
// It keeps a few flash disks from taking all the uploads of a large site.
const maxFlashLoad = 32

// inflowHeartbeatCount is the number of heartbeat intervals for which a flash disk's uploads are deducted from its free
// space: one for the age of the report, and one for the store's request of a seal.
const inflowHeartbeatCount = 2

// preferFlash directs a request for write replicas to the flash tier, if the site has one.
func (f *Fleet) preferFlash(request *placement.Request, topology *replicated.Topology, now time.Time) {
	f.listCandidates(topology, now)
	if f.candidates.flashNodeCount > 0 {
		request.FlashCount = request.Count
	}
	sizeBytes := request.SizeBytes
	request.IsEligible = func(disk *placement.Disk) bool {
		return !disk.IsFlash || disk.Load < maxFlashLoad && disk.Space.FreeBytes-inflowHeartbeatCount*f.inflowBytes[disk.ID] >= sizeBytes
	}
}

// isFallback reports whether target may be a hard disk in a site where most stores have flash. A new leader learns the
// class of a disk from its first heartbeat.
func (f *Fleet) isFallback(target Target) bool {
	_, hasReported := f.diskReports[target.ID]
	return !hasReported || !target.IsFlash && 2*f.candidates.flashNodeCount > f.candidates.storeCount
}

// urgentExcessFactor covers the uploads that arrive while the jobs run. Images take two jobs in a row to leave flash, so
// without it the excess grows until it equals the uploads of that time. See journal/decisions/store/background-seeks.md.
const urgentExcessFactor = 2

// FlashExcess is what has to leave a flash disk.
type FlashExcess struct {
	Bytes    int64
	IsUrgent bool
}

// ComputeFlashExcess compares the accounts of a site's flash disks with their thresholds. Bytes is negative for a disk with
// space to spare. urgentExcessFactor applies only if the disks lack space in sum. Otherwise uploads go to other disks, and
// it would only demote old images, which never return.
func ComputeFlashExcess(accounts map[cluster.DiskID]space.Disk, freeShare float64) map[cluster.DiskID]FlashExcess {
	var siteSpareBytes int64
	for _, account := range accounts {
		siteSpareBytes += account.FreeBytes - account.GetFlashThresholds(freeShare).UrgentBytes
	}
	excessByDisk := make(map[cluster.DiskID]FlashExcess, len(accounts))
	for id, account := range accounts {
		thresholds := account.GetFlashThresholds(freeShare)
		excess := FlashExcess{Bytes: thresholds.DemotionBytes - account.FreeBytes, IsUrgent: account.FreeBytes < thresholds.UrgentBytes}
		if excess.IsUrgent && siteSpareBytes < 0 {
			excess.Bytes *= urgentExcessFactor
		}
		excessByDisk[id] = excess
	}
	return excessByDisk
}

// ListFlashExcess returns the excess of each settled flash disk, and planner.Input.MachineCount.
func (f *Fleet) ListFlashExcess(freeShare float64) (excessByDisk map[cluster.DiskID]FlashExcess, machineCount int) {
	accounts := map[cluster.DiskID]space.Disk{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		machineCount = f.machineCount
		for id, report := range f.diskReports {
			if report.IsFlash && f.describeDisk(topology, id, now).IsSettled {
				accounts[id] = f.getSpace(topology, id)
			}
		}
	})
	return ComputeFlashExcess(accounts, freeShare), machineCount
}

// SumImageReads returns the flash disks' total of protocol.DiskReport.ImageReadCounts. The reads of hard disks, such as
// an export's, say nothing about the images that are still on flash.
func (f *Fleet) SumImageReads() (counts [2]int64) {
	f.readSite(func(*replicated.Topology, time.Time) {
		for _, report := range f.diskReports {
			if report.IsFlash {
				counts[0], counts[1] = counts[0]+report.ImageReadCounts[0], counts[1]+report.ImageReadCounts[1]
			}
		}
	})
	return counts
}
