package space

import "math"

// The headrooms are shares of Disk.GetCapacityBytes. See journal/decisions/directory/full-site.md.
const (
	// criticalHeadroomShare is left to Critical work.
	criticalHeadroomShare = 0.01
	// uploadHeadroomShare, in addition, is not available to Background work.
	uploadHeadroomShare = 0.04
	// MaxPlannedShare is the used share from which a site needs more disks.
	MaxPlannedShare = 0.9
)

// Priority is a kind of work's claim on free space. From first to last: Critical, Upload, Reclaim, Background.
type Priority uint8

// The priorities.
const (
	// Upload is a new write replica.
	Upload Priority = iota
	// Critical is a compaction, the repair of a volume without redundancy in the site, or a forced drain.
	Critical
	// Reclaim is a conversion or a demotion from flash, which frees space for uploads on other disks.
	Reclaim
	// Background is any other repair, drain or move.
	Background
	// Unlimited ignores space. It shows whether space is what a request lacks.
	Unlimited
)

// Disk is the account of one disk, or the sum of several.
type Disk struct {
	// IsUnknown is set until the disk has reported to this leader.
	IsUnknown bool
	// StoredBytes covers the closed shards, and those that running jobs build.
	StoredBytes int64
	// OpenBytes covers the open write replicas, which no job can move.
	OpenBytes int64
	// FreeBytes and ReserveBytes are those of the latest protocol.DiskReport, and TotalBytes is its CapacityBytes.
	FreeBytes, ReserveBytes, TotalBytes int64
	// PendingBytes is what jobs have been granted, and that report still counts as free.
	PendingBytes int64
	// NewVolumeBytes is the space that a new write replica needs.
	NewVolumeBytes int64
}

// GetUsedBytes returns what the shards occupy.
func (d *Disk) GetUsedBytes() int64 { return d.StoredBytes + d.OpenBytes }

// GetCapacityBytes returns what the shards can occupy. That excludes the reserve and other data on the file system.
func (d *Disk) GetCapacityBytes() int64 { return d.GetUsedBytes() + max(d.FreeBytes-d.PendingBytes, 0) }

// GetUsableBytes returns the size of the largest shard that work of priority may add. It is negative within the
// headroom of a higher priority.
func (d *Disk) GetUsableBytes(priority Priority) int64 {
	switch {
	case d.IsUnknown && priority == Background:
		return -1
	case d.IsUnknown || priority == Unlimited:
		return math.MaxInt64
	}
	capacityBytes, unclaimedBytes := float64(d.GetCapacityBytes()), d.FreeBytes-d.PendingBytes
	criticalBytes := int64(criticalHeadroomShare * capacityBytes)
	switch priority {
	case Critical:
		return unclaimedBytes
	case Upload: // PendingBytes may count a job twice for one heartbeat, which must not refuse an upload
		return d.FreeBytes - criticalBytes
	case Reclaim:
		return unclaimedBytes - criticalBytes - d.NewVolumeBytes
	default:
		return unclaimedBytes - criticalBytes - max(int64(uploadHeadroomShare*capacityBytes), 2*d.NewVolumeBytes)
	}
}

// GetReplacementBytes returns the size of the largest shard that may replace one on the disk. It frees as much as it
// takes, so it may use every headroom and the reserve.
func (d *Disk) GetReplacementBytes() int64 { return d.FreeBytes + d.ReserveBytes - d.PendingBytes }
