package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

func (f *Fleet) getNewVolumeBytes() int64 {
	return min(f.options.VolumeBytes, protocol.MaxNewVolumeBytes)
}

// getSpace returns the account on which every decision about a disk's space rests.
func (f *Fleet) getSpace(topology *replicated.Topology, id cluster.DiskID) space.Disk {
	report, hasReported := f.diskReports[id]
	account := f.ledger.GetAccount(report, topology.Disks[id].StoredBytes)
	account.IsUnknown, account.NewVolumeBytes = !hasReported, f.getNewVolumeBytes()
	return account
}

// refreshCandidateSpace keeps the accounts of a node's cached candidates current.
func (f *Fleet) refreshCandidateSpace(topology *replicated.Topology, node string) {
	disks := placement.FindNodeDisks(f.candidates.disks, node)
	for index := range disks {
		disks[index].Space = f.getSpace(topology, disks[index].ID)
	}
}

// GrantSpace charges shardBytes to each target of a job. Call endGrant once when the job has ended.
func (f *Fleet) GrantSpace(targets []Target, shardBytes int64) (endGrant func()) {
	updateLedger := func(update func(disk cluster.DiskID, now time.Time)) {
		f.readSite(func(topology *replicated.Topology, now time.Time) {
			for _, target := range targets {
				update(target.ID, now)
				f.refreshCandidateSpace(topology, target.Node)
			}
		})
	}
	updateLedger(func(disk cluster.DiskID, _ time.Time) { f.ledger.AddGrant(disk, shardBytes) })
	return func() {
		updateLedger(func(disk cluster.DiskID, now time.Time) { f.ledger.EndGrant(disk, shardBytes, now) })
	}
}

// isInService includes a disk whose store is restarting.
func isInService(disk planner.Disk) bool {
	return disk.Availability == planner.Available && !disk.Draining && !disk.IsContested
}

// CheckDrain returns why the other disks cannot take the shards of disks, with those of running drains, and uploads too.
func (f *Fleet) CheckDrain(ctx context.Context, disks []cluster.DiskID) error {
	isNewDrain := func(id cluster.DiskID) bool {
		disk := f.GetDisk(id)
		return !disk.Draining || disk.IsDrainForced
	}
	if !slices.ContainsFunc(disks, isNewDrain) {
		return nil
	}
	for f.AwaitsFirstReports() {
		if wakeup.Sleep(ctx, protocol.HeartbeatInterval/10); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if count := f.countUploadMachines(disks, func(cluster.DiskID) bool { return true }); count < cluster.ReplicasPerSite {
		return errcode.Errorf(errcode.Conflict, "the drain would leave site %s with %d of the %d machines that uploads and repairs need; --force starts it anyway",
			f.options.Site, count, cluster.ReplicasPerSite)
	}
	var requiredBytes, usableBytes int64
	sources, usable := map[cluster.DiskID]bool{}, machineSpace{}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		for id := range topology.Disks {
			switch disk, account := f.describeDisk(topology, id, now), f.getSpace(topology, id); {
			case disk.Availability == planner.Lost: // its shards are repaired with or without a drain
			case disk.Draining || slices.Contains(disks, id):
				requiredBytes += account.GetUsedBytes()
				if !disk.IsFlash { // whose shards may move to other flash disks
					sources[id] = true
				}
			case isInService(disk.Disk) && !disk.IsFlash && f.diskReports[id].Problem == "":
				diskBytes := max(account.GetUsableBytes(space.Background), 0)
				usableBytes, usable[disk.Machine] = usableBytes+diskBytes, usable[disk.Machine]+diskBytes
			}
		}
	})
	if requiredBytes > usableBytes {
		return errcode.Errorf(errcode.Conflict, "drains would move %s, and the other hard disks of site %s have space for %s; add disks, or use --force, which may take the space that uploads need",
			formatBytes(requiredBytes), f.options.Site, formatBytes(usableBytes))
	}
	return f.checkDrainTargets(ctx, sources, requiredBytes, usable)
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// measureUsedShare returns nil until a disk in service has reported.
func (f *Fleet) measureUsedShare(topology *replicated.Topology, now time.Time) *float64 {
	var hardDisks, flashDisks planner.DiskUsage
	total := &flashDisks // unless the site has a hard disk
	hasReport := false
	for id := range topology.Disks {
		if disk, account := f.describeDisk(topology, id, now), f.getSpace(topology, id); isInService(disk.Disk) && !account.IsUnknown {
			class := &flashDisks
			if hasReport = true; !disk.IsFlash {
				class, total = &hardDisks, &hardDisks
			}
			class.StoredBytes += account.GetUsedBytes()
			class.CapacityBytes += account.GetCapacityBytes()
		}
	}
	if !hasReport {
		return nil
	}
	return new(total.GetShare(0))
}

// fillSpaceStatus sets status.UsedShare, and warns from space.MaxPlannedShare on.
func (f *Fleet) fillSpaceStatus(topology *replicated.Topology, status *protocol.SiteStatus, now time.Time) {
	if status.UsedShare = f.measureUsedShare(topology, now); status.UsedShare != nil && *status.UsedShare > space.MaxPlannedShare {
		text := fmt.Sprintf("site %s is %.0f%% full, expected at most %.0f%%: add nodes or disks", f.options.Site, 100**status.UsedShare, 100*space.MaxPlannedShare)
		status.Warnings = append(status.Warnings, protocol.Warning{Node: status.Directory.Name, Text: text})
	}
}
