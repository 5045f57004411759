package fleet

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/protocol"
)

// MeasureSpace sums the accounts of the disks that may take new shards.
func (f *Fleet) MeasureSpace() (site space.Site) {
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		site = space.Site{MachineCount: f.machineCount, AllowsWideStripes: f.wideSupport == planner.WideAllowed, AppendedBytes: f.appendedBytes}
		var flash space.Site
		disks, hardDiskMachines := f.listCandidates(topology, now), map[string]bool{}
		for index := range disks {
			disk, total := &disks[index], &flash
			if !disk.IsFlash {
				total, hardDiskMachines[disk.Machine] = &site, true
			}
			total.CapacityBytes += disk.Space.GetCapacityBytes()
			total.FreeBytes += disk.Space.GetCapacityBytes() - disk.Space.GetUsedBytes()
		}
		if site.IncludesFlash = flash.CapacityBytes > site.CapacityBytes || len(hardDiskMachines) < cluster.ReplicasPerSite; site.IncludesFlash {
			site.CapacityBytes, site.FreeBytes = site.CapacityBytes+flash.CapacityBytes, site.FreeBytes+flash.FreeBytes
		}
	})
	return site
}

// countAppendedBytes compares a heartbeat with the node's previous one, so it must precede its recording.
func (f *Fleet) countAppendedBytes(request protocol.HeartbeatRequest) {
	for _, report := range request.Disks {
		if previous, hasReported := f.diskReports[report.Disk]; hasReported {
			f.inflowBytes[report.Disk] = max(report.AppendedBytes-previous.AppendedBytes, 0) // a restart resets the counter
			f.appendedBytes += f.inflowBytes[report.Disk]
		}
	}
}
