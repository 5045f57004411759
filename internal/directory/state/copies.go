package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// ReportCopies records what a store found on one disk.
type ReportCopies struct {
	Process cluster.ProcessID     `cbor:"Process"`
	Disk    cluster.DiskID        `cbor:"Disk"`
	Copies  []metadata.CopyReport `cbor:"Copies"`
	// Lost lists committed copies that the disk's inventory lacks. They are adopted again if they reappear.
	Lost []CopyKey `cbor:"Lost"`
	// CompletesInventory is set on the last command for an inventory.
	CompletesInventory bool `cbor:"CompletesInventory"`
}

func (c ReportCopies) applyTo(t *transaction) error {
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
	for _, report := range c.Copies {
		report.Disk = c.Disk
		t.recordCopy(report)
	}
	// A repeated inventory is older than the copies that were placed after its first commit.
	if disk.InventoryProcess == c.Process {
		return nil
	}
	for _, key := range c.Lost {
		if volume := t.getVolume(key.Volume); volume != nil {
			t.updateVolume(volume, func(volume *Volume) { volume.ForgetShards(ShardKey{Copy: key.Copy, Disk: c.Disk}) })
		}
	}
	if c.CompletesInventory {
		t.editDisk(c.Disk).InventoryProcess = c.Process
		t.initializeHashSum(t.editDisk(c.Disk))
	}
	return nil
}

// recordCopy leaves a shard of an unknown volume alone.
func (t *transaction) recordCopy(report metadata.CopyReport) {
	if t.isVersion1() {
		t.recordVersion1Copy(report)
	} else if volume := t.getVolume(report.Info.Volume); volume != nil {
		t.editVolume(volume, volume.VolumeFact, func(volume *Volume) { volume.RecordShard(report) })
	}
}

// RecordShard updates a known shard and adopts any other, whatever became of it earlier. A longer one raises a
// provisional length.
func (v *Volume) RecordShard(report metadata.CopyReport) {
	info := report.Info
	if info.Fragment >= cluster.StripeFragments || newCopy(report).GetVolumeLength() > cluster.MaxNeedleCount || v.Job.hasTarget(info.Copy) {
		return
	}
	switch stored := v.FindShard(ShardKey{Copy: info.Copy, Disk: report.Disk}); {
	case stored != nil && stored.IsBlank() && !stored.Original:
		blank := *stored
		v.ForgetShards(blank.GetKey())
		added := v.addShard(report)
		added.Retired, added.Damaged = blank.Retired, blank.Damaged || report.Damaged
	case stored != nil:
		stored.mergeReport(report)
	case info.Salt == v.Volume.Salt || info.Salt == 0 && report.Damaged: // the latter is known only by its file name
		v.addShard(report)
	}
	v.setFact(v.VolumeFact)
}

func (v *Volume) addShard(report metadata.CopyReport) *Copy {
	v.Copies, v.Generation = append(v.Copies, newCopy(report)), max(v.Generation, report.Info.Generation)
	v.MissingCount = max(v.MissingCount, report.Info.MissingCount) // until the planner has counted
	return &v.Copies[len(v.Copies)-1]
}

// ForgetShards takes shards out of the record.
func (v *Volume) ForgetShards(keys ...ShardKey) {
	v.Copies = slices.DeleteFunc(v.Copies, func(stored Copy) bool { return slices.Contains(keys, stored.GetKey()) })
}

// mergeReport tolerates reordered reports: a copy never reopens, and a damage flag is never cleared.
func (c *Copy) mergeReport(report metadata.CopyReport) {
	isTruncatedFragment := c.Stripe != nil && report.End < c.End
	c.Damaged, c.HasUnreadTail = c.Damaged || report.Damaged || isTruncatedFragment, report.HasUnreadTail
	if !report.Open {
		c.Open, c.End, c.SizeBytes = false, report.End, report.SizeBytes
	}
}

// ShardKey identifies an element of Volume.Copies. A copy ID is on several disks after one of them was cloned.
type ShardKey struct {
	Copy cluster.CopyID `cbor:"Copy"`
	Disk cluster.DiskID `cbor:"Disk"`
}

// GetKey returns the shard's key.
func (c Copy) GetKey() ShardKey { return ShardKey{Copy: c.ID, Disk: c.Disk} }

// ListShardKeys returns the key of each shard.
func ListShardKeys(shards []Copy) (keys []ShardKey) {
	for _, stored := range shards {
		keys = append(keys, stored.GetKey())
	}
	return keys
}

// FindShard returns nil if the record lacks the shard.
func (v *Volume) FindShard(key ShardKey) *Copy {
	if index := slices.IndexFunc(v.Copies, func(stored Copy) bool { return stored.GetKey() == key }); index >= 0 {
		return &v.Copies[index]
	}
	return nil
}

// CompareInspection converts an inspection to a report, and tells whether the record contradicts it.
func (v *Volume) CompareInspection(stored Copy, inspection protocol.ShardInspection) (report metadata.CopyReport, isNews bool) {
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
	Volume    cluster.VolumeID     `cbor:"Volume"`
	Shard     ShardKey             `cbor:"Shard"`
	Process   cluster.ProcessID    `cbor:"Process"`
	Report    *metadata.CopyReport `cbor:"Report,omitempty"`
	IsRemoved bool                 `cbor:"IsRemoved,omitempty"`
}

func (c UpdateShard) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err != nil {
		return err
	}
	if !t.isDiskCurrent(c.Shard.Disk, c.Process) {
		return newConflict("process %s no longer runs disk %s", c.Process, c.Shard.Disk)
	}
	t.editVolume(volume, volume.VolumeFact, func(volume *Volume) {
		if c.IsRemoved {
			volume.ForgetShards(c.Shard)
		} else if c.Report != nil {
			volume.RecordShard(*c.Report)
		}
	})
	return nil
}
