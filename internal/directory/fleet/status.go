package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/detector"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// FillStatus sets the fields of status that concern nodes.
func (f *Fleet) FillStatus(request protocol.SiteStatusRequest, status *protocol.SiteStatus) {
	status.Operations = append(status.Operations, f.UpdateDrains()...)
	if err := f.checkSkippedStores(); err != nil {
		status.Warnings = append(status.Warnings, protocol.Warning{Node: status.Directory.Name, Text: err.Error()})
	}
	f.readSite(func(topology *replicated.Topology, now time.Time) {
		status.MassFailure, status.LeaderAge = f.detector.IsMassFailure(), now.Sub(f.startedAt)
		if request.Node == "" {
			f.fillSpaceStatus(topology, status, now)
		}
		disksByNode := map[string][]state.Disk{}
		for _, disk := range topology.Disks {
			if !disk.Abandoned || disk.ShardCount > 0 { // a missing disk without shards can still keep volumes unconfirmed
				disksByNode[disk.Node] = append(disksByNode[disk.Node], disk)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(topology.Nodes)) {
			if node := topology.Nodes[name]; !node.Removed && (request.Node == "" || request.Node == name) {
				status.Nodes = append(status.Nodes, f.describeNode(node, disksByNode[name], request.OmitHealthyDisks, now))
				for _, warning := range f.heartbeats[name].warnings {
					warning.Node = name
					status.Warnings = append(status.Warnings, warning)
				}
			}
		}
	})
}

func (f *Fleet) describeNode(node state.Node, disks []state.Disk, omitHealthyDisks bool, now time.Time) protocol.NodeStatus {
	name := node.Node.Name
	healthStatus, _ := f.detector.GetNodeHealthStatus(name)
	status := protocol.NodeStatus{
		Node: node.Node, HealthStatus: convertHealthStatus(healthStatus, now), Draining: node.Draining, Reserved: f.options.State.IsNodeReserved(node),
		HeartbeatAge: f.getSilence(name, now), Traffic: f.heartbeats[name].traffic, IsCutOff: f.heartbeats[name].isCutOff(now),
	}
	for _, disk := range disks {
		report := f.diskReports[disk.ID]
		healthStatus, _ := f.detector.GetDiskHealthStatus(disk.ID)
		if disk.Abandoned {
			healthStatus = detector.HealthStatus{Health: cluster.Down, RepairDue: true, Evidence: "the disk was replaced"}
		}
		usage := protocol.Usage{ShardCount: disk.ShardCount, StoredBytes: disk.StoredBytes}
		if !disk.Detached {
			usage.CapacityBytes, usage.FreeBytes = report.CapacityBytes, report.FreeBytes
		}
		status.ShardCount += usage.ShardCount
		status.StoredBytes += usage.StoredBytes
		status.CapacityBytes += usage.CapacityBytes
		status.FreeBytes += usage.FreeBytes
		isInventoried := disk.InventoryProcess == node.Node.Process
		if !omitHealthyDisks || healthStatus.Health != cluster.Healthy || !isInventoried {
			status.Disks = append(status.Disks, protocol.DiskStatus{
				Disk: disk.ID, Path: report.Path, IsFlash: report.IsFlash, HealthStatus: convertHealthStatus(healthStatus, now), Usage: usage,
				Missing: disk.Detached, Draining: disk.Draining, Inventoried: isInventoried, SyncLatency: report.SyncLatency,
			})
		}
	}
	status.Disks = addRefusedDisks(status.Disks, f.heartbeats[name].refusedDisks)
	slices.SortFunc(status.Disks, func(left, right protocol.DiskStatus) int {
		return cmp.Or(cmp.Compare(left.Path, right.Path), cmp.Compare(left.Disk, right.Disk))
	})
	return status
}

// addRefusedDisks merges each refused path with the missing disk that was mounted there. The path of a missing disk may be
// unknown to this leader, and is then inferred if both are the only ones.
func addRefusedDisks(disks []protocol.DiskStatus, refusedDisks []protocol.RefusedDisk) []protocol.DiskStatus {
	missingCount := 0
	for _, disk := range disks {
		if disk.Missing {
			missingCount++
		}
	}
	for _, refused := range refusedDisks {
		index := slices.IndexFunc(disks, func(disk protocol.DiskStatus) bool {
			return disk.Missing && (disk.Path == refused.Path || disk.Path == "" && missingCount == 1 && len(refusedDisks) == 1)
		})
		if index < 0 {
			index, disks = len(disks), append(disks, protocol.DiskStatus{Missing: true})
		}
		disks[index].Path, disks[index].Health, disks[index].Evidence = refused.Path, cluster.Down, "the store refuses this disk: "+refused.Reason
	}
	return disks
}

func convertHealthStatus(healthStatus detector.HealthStatus, now time.Time) protocol.HealthStatus {
	converted := protocol.HealthStatus{Health: healthStatus.Health, Evidence: healthStatus.Evidence, RepairDue: healthStatus.RepairDue, RepairDelay: healthStatus.RepairDelay}
	if !healthStatus.Since.IsZero() {
		converted.HealthAge = now.Sub(healthStatus.Since)
	}
	return converted
}
