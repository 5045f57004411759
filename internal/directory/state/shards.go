package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// ReportShards records what a store found on one disk.
type ReportShards struct {
	Process cluster.ProcessID      `cbor:"Process"`
	Disk    cluster.DiskID         `cbor:"Disk"`
	Shards  []metadata.ShardReport `cbor:"Copies"`
	// Lost lists committed shards that the disk's inventory lacks. They are adopted again if they reappear.
	Lost []DiskShardKey `cbor:"Lost"`
	// CompletesInventory is set on the last command for an inventory.
	CompletesInventory bool `cbor:"CompletesInventory"`
}

func (c ReportShards) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	disk := t.getDisk(c.Disk)
	if disk == nil || disk.Detached {
		return newConflict("disk %s is not registered", c.Disk)
	}
	if node := t.getNode(disk.Node); node == nil || node.Node.Process != c.Process {
		return newConflict("disk %s belongs to node %q, which does not run process %s", c.Disk, disk.Node, c.Process)
	}
	for _, report := range c.Shards {
		report.Disk = c.Disk
		t.recordShard(report)
	}
	// A repeated inventory is older than the shards that were placed after its first commit.
	if disk.InventoryProcess == c.Process {
		return nil
	}
	for _, key := range c.Lost {
		if volume := t.getVolume(key.Volume); volume != nil {
			t.updateVolume(volume, func(volume *Volume) { volume.ForgetShards(ShardKey{Shard: key.Shard, Disk: c.Disk}) })
		}
	}
	if c.CompletesInventory {
		t.editDisk(c.Disk).InventoryProcess = c.Process
		t.initializeHashSum(t.editDisk(c.Disk))
	}
	return nil
}

// recordShard leaves a shard alone if its volume is unknown and cannot be adopted.
func (t *transaction) recordShard(report metadata.ShardReport) {
	if t.isVersion1() {
		t.recordVersion1Shard(report)
		return
	}
	volume := t.getVolume(report.Info.Volume)
	if volume == nil {
		volume = t.adoptVolume(report)
	}
	if volume != nil {
		t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
			shardCount := len(volume.Shards)
			if volume.RecordShard(report); report.IsUnverified && len(volume.Shards) > shardCount {
				volume.ReusedUnix = t.nowUnix
			}
		})
	}
}

// RecordShard updates a known shard and adopts any other, whatever became of it earlier. A longer one raises a
// provisional length.
func (v *Volume) RecordShard(report metadata.ShardReport) {
	info := report.Info
	if int(info.Fragment) >= info.Stripe.CountFragments() || newShard(report).GetVolumeLength() > cluster.MaxNeedleCount || v.Job.hasTarget(info.Shard) {
		return
	}
	switch stored := v.FindShard(ShardKey{Shard: info.Shard, Disk: report.Disk}); {
	case stored != nil && stored.IsBlank() && !stored.WriteReplica:
		blank := *stored
		v.ForgetShards(blank.GetKey())
		added := v.addShard(report)
		added.Retired, added.Damaged = blank.Retired, blank.Damaged || report.Damaged
	case stored != nil:
		stored.mergeReport(report)
	case info.Salt == v.Volume.Salt || info.Salt == 0 && report.Damaged: // the latter is known only by its file name
		v.addShard(report)
	}
	v.setSyncRecord(v.VolumeSyncRecord)
}

func (v *Volume) addShard(report metadata.ShardReport) *Shard {
	v.Shards, v.Generation = append(v.Shards, newShard(report)), max(v.Generation, report.Info.Generation)
	v.MissingCount = max(v.MissingCount, report.Info.MissingCount) // until the planner has counted
	return &v.Shards[len(v.Shards)-1]
}

// ForgetShards takes shards out of the record.
func (v *Volume) ForgetShards(keys ...ShardKey) {
	v.Shards = slices.DeleteFunc(v.Shards, func(stored Shard) bool { return slices.Contains(keys, stored.GetKey()) })
}

// mergeReport tolerates reordered reports: a shard never reopens or becomes unverified, and a damage flag is never cleared.
func (s *Shard) mergeReport(report metadata.ShardReport) {
	isTruncatedFragment := s.Stripe != nil && report.End < s.End
	s.Damaged, s.HasUnreadTail = s.Damaged || report.Damaged || isTruncatedFragment, report.HasUnreadTail
	s.HasLostPurge, s.Purged = s.HasLostPurge || report.Purged.Lacks(s.Purged), report.Purged
	s.IsUnverified = s.IsUnverified && report.IsUnverified
	if !report.Open {
		s.Open, s.End, s.SizeBytes = false, report.End, report.SizeBytes
	}
}

// ShardKey identifies an element of Volume.Shards. A shard ID is on several disks after one of them was cloned.
type ShardKey struct {
	Shard cluster.ShardID `cbor:"Copy"`
	Disk  cluster.DiskID  `cbor:"Disk"`
}

// GetKey returns the shard's key.
func (s Shard) GetKey() ShardKey { return ShardKey{Shard: s.ID, Disk: s.Disk} }

// ListShardKeys returns the key of each shard.
func ListShardKeys(shards []Shard) (keys []ShardKey) {
	for _, stored := range shards {
		keys = append(keys, stored.GetKey())
	}
	return keys
}

// FindShard returns nil if the record lacks the shard.
func (v *Volume) FindShard(key ShardKey) *Shard {
	if index := slices.IndexFunc(v.Shards, func(stored Shard) bool { return stored.GetKey() == key }); index >= 0 {
		return &v.Shards[index]
	}
	return nil
}

// CompareInspection converts an inspection to a report, and tells whether the record contradicts it.
func (v *Volume) CompareInspection(stored Shard, inspection protocol.ShardInspection) (report metadata.ShardReport, isChanged bool) {
	if inspection.Report == nil {
		report = v.GetReport(stored)
		report.Open, report.Damaged, report.HasUnreadTail = false, true, inspection.Excluded.IsZero()
		return report, !stored.Damaged && !stored.IsBlank() || report.HasUnreadTail != stored.HasUnreadTail
	}
	report = *inspection.Report
	report.Disk = stored.Disk
	merged := stored
	merged.mergeReport(report)
	return report, merged != stored
}

// UpdateShard records what Process has answered to the inspection or removal of a shard.
type UpdateShard struct {
	Volume    cluster.VolumeID      `cbor:"Volume"`
	Shard     ShardKey              `cbor:"Shard"`
	Process   cluster.ProcessID     `cbor:"Process"`
	Report    *metadata.ShardReport `cbor:"Report,omitempty"`
	IsRemoved bool                  `cbor:"IsRemoved,omitempty"`
}

func (c UpdateShard) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err != nil {
		return err
	}
	if !t.isDiskCurrent(c.Shard.Disk, c.Process) {
		return newConflict("process %s no longer runs disk %s", c.Process, c.Shard.Disk)
	}
	t.editVolume(volume, volume.VolumeSyncRecord, func(volume *Volume) {
		if c.IsRemoved {
			volume.ForgetShards(c.Shard)
		} else if c.Report != nil {
			volume.RecordShard(*c.Report)
		}
	})
	return nil
}
