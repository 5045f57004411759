package planner

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/placement"
	"github.com/mipic/haystore/internal/directory/space"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// MinStripeMachines leaves one machine on which a lost fragment can be rebuilt.
	MinStripeMachines = cluster.NarrowFragments + 1
	// recheckDelay applies to work that waits for a condition whose change is not announced.
	recheckDelay = 2 * time.Second
	// hotRecheckDelay applies to a conversion that waits for the read rate to fall.
	hotRecheckDelay = time.Minute
	// clockChecksPerDeadline is how often a volume with garbage is examined while Input.ClockCorrection is negative.
	clockChecksPerDeadline = 20
)

// Policy holds the thresholds. They are explained in the directory's Config.
type Policy struct {
	ConvertAfter        time.Duration
	ConvertMaxReadRate  float64
	ConvertMinBytes     int64
	WideStripesAfter    time.Duration
	CompactGarbageShare float64
	EraseDeadline       time.Duration
	TrashRetention      time.Duration
}

// Availability says whether a disk's shards can be counted on.
type Availability uint8

// The availabilities, best first.
const (
	Available Availability = iota
	// Unreachable disks are expected back, so their shards are not rebuilt yet.
	Unreachable
	Lost
)

// Disk is the condition of a disk that holds a shard.
type Disk struct {
	placement.Location
	Node         string
	Availability Availability
	Draining     bool
	// IsDrainForced lets the drain take the space that uploads need.
	IsDrainForced bool
	IsFlash       bool
	// IsSettled is set if the disk responds now and its running process has reported its inventory.
	IsSettled bool
	// IsContested is set while another disk has the same ID. Neither gains or loses a shard then.
	IsContested bool
	// IsAbandoned is set if the disk is not expected back.
	IsAbandoned bool
}

// Input is everything that a decision depends on.
type Input struct {
	Policy     Policy
	Now        time.Time
	Volume     *state.Volume
	Tombstones *roaring.Bitmap
	// ClockCorrection is added to Now for the trash retention, which one wrong clock must not end.
	ClockCorrection time.Duration
	// ClockSpread is how far one of the sites' times is ahead of that sum.
	ClockSpread time.Duration
	// Trash has the tombstones whose needles must still be kept. It may be nil.
	Trash *roaring.Bitmap
	Disks map[cluster.DiskID]Disk
	// MachineCount counts the site's machines that are neither lost nor draining.
	MachineCount int
	// WideSupport is that of the same machines.
	WideSupport WideSupport
	// RackMachines lists the machines of each labelled rack that are in service. It is read-only.
	RackMachines map[string][]RackMachine
	ReadRate     float64
	History
	Resync ResyncInput
	// RepairsHeldUntil lets a rebuilt directory adopt the shards that exist before it builds new ones.
	RepairsHeldUntil time.Time
	// ImportedGarbageUnix, unless zero, is the time of a delete from before the directory's import whose needle a shard still holds.
	ImportedGarbageUnix int64
	// ForceConvert and ForceCompact override the thresholds. MoveFrom asks to move the shard on that disk.
	ForceConvert, ForceCompact bool
	// KeepsTrash keeps ForceCompact from ending the retention.
	KeepsTrash bool
	MoveFrom   cluster.DiskID
	// DemotedShards lists the shards whose space a flash disk needs. IsDemotionUrgent is set if that cannot wait.
	DemotedShards    []state.ShardKey
	IsDemotionUrgent bool
	// PurgesOnlyByRewrite is set by the model and the tests of rewrites, which have no purge in place.
	PurgesOnlyByRewrite bool
	// LostVolumesExceedSpace is set if the sum of all volumes' Decision.LostVolumeBytes exceeds the site's free space.
	LostVolumesExceedSpace bool
	// KeepsRecord prevents the drop of the volume.
	KeepsRecord bool
}

// Decision is what a volume needs next. Revise comes first, and calls for a new decision.
type Decision struct {
	Revise  *state.ReviseVolume
	Removal *Removal
	Purge   *Purge
	Job     *Job
	// Measure lists the shards whose garbage should be counted in bytes before a job starts.
	Measure []state.Shard
	// Missing has the live needles that the site lacks, whether or not they raise an alarm.
	Missing metadata.NeedleSet
	// LostVolumeBytes is the size of Job's targets if it is a repair and no responding disk of the site has a usable shard, or else zero.
	LostVolumeBytes int64
	// HasSurplus is set if an available disk has a shard that is not part of the volume's redundancy.
	HasSurplus bool
	// UnderReplicatedVolume is set if the volume has fewer readable shards than it should.
	UnderReplicatedVolume *protocol.UnderReplicatedVolume
	// IsCompact is set if the volume is sealed and no shard on an available disk holds a deleted needle, apart from kept trash.
	IsCompact bool
	// ViolatesRackSpread is set if the volume is open, and has to be sealed so that it can be spread over racks.
	ViolatesRackSpread bool
	// RecheckAt is when time alone may change the decision, or zero.
	RecheckAt time.Time
}

// Urgency orders jobs, most urgent first.
type Urgency uint8

// The urgencies. The first four are repairs.
const (
	UrgencyUnreadable Urgency = iota
	UrgencyAtRisk
	// UrgencyBeforePurge is a degraded stripe whose purge is due, and has to follow the repair.
	UrgencyBeforePurge
	UrgencyDegraded
	// UrgencyLatePurge is a purge that has waited so long that it may miss the erase deadline.
	UrgencyLatePurge
	// UrgencyRequested is work that an administrator, the rack spread or a nearly full flash disk waits for.
	UrgencyRequested
	// UrgencyScheduled is a purge or a demotion that is due. It and the later urgencies can wait for the end of a peak.
	UrgencyScheduled
	UrgencyRoutine
	UrgencyRebalance
	// UrgencyWiden is last, because most volumes of a site may be due at once.
	UrgencyWiden
	UrgencyCount
)

// GetPriority returns the priority of the job's disk I/O.
func (u Urgency) GetPriority() metadata.JobPriority {
	switch u {
	case UrgencyUnreadable, UrgencyAtRisk:
		return metadata.PriorityCritical
	case UrgencyBeforePurge, UrgencyDegraded:
		return metadata.PriorityRepair
	}
	return metadata.PriorityRewrite
}

// Purpose labels a job for operators.
type Purpose string

// The purposes.
const (
	Repair    Purpose = "repair"
	Resync    Purpose = "resync"
	Drain     Purpose = "drain"
	Convert   Purpose = "convert"
	Compact   Purpose = "compact"
	Rebalance Purpose = "rebalance"
	Spread    Purpose = "spread"
	Demote    Purpose = "demote"
	Widen     Purpose = "widen"
)

// Purposes lists all purposes.
var Purposes = []Purpose{Repair, Resync, Drain, Convert, Compact, Rebalance, Demote, Spread, Widen}

// RestoresRedundancy reports whether the volume lacks shards until the job has completed.
func (p Purpose) RestoresRedundancy() bool { return p == Repair || p == Resync }

// Job is a job whose targets have no disks yet.
type Job struct {
	Kind        metadata.JobKind
	Purpose     Purpose
	Urgency     Urgency
	Generation  uint32
	NeedleCount cluster.Sequence
	// Width is that of the stripe whose fragments the targets are, or zero for replicas.
	Width int
	// Any prefix of Targets with at least MinTargetCount elements is a valid job.
	Targets        []Target
	MinTargetCount int
	// Compacts is set if the job leaves no shard with deleted needles.
	Compacts bool
	// MayUseFlash permits any flash disk with space as a target if no other disk qualifies.
	MayUseFlash bool
	// MayOmit is that of protocol.Job.
	MayOmit bool
	// Placement lacks Count and IsEligible, which depend on the running jobs.
	Placement placement.Request
	// Fallback, unless nil, runs instead if the site has no room for this job. It may have a Fallback too.
	Fallback *Job
	// RequiresLackOfSpace restricts a Fallback to sites in which the first job lacks nothing but space.
	RequiresLackOfSpace bool
}

// Target is one shard to build.
type Target struct {
	Fragment uint8
	// Replaces lists the shards that this one, together with the earlier targets, makes redundant.
	Replaces []cluster.ShardID
}

// Decide returns the next step for a volume that has no job.
func Decide(input Input) Decision {
	l := newLayout(&input)
	decision := Decision{Revise: l.planRevision(), Missing: l.missing, UnderReplicatedVolume: l.describeUnderReplication()}
	if !input.Volume.Sealed {
		decision.ViolatesRackSpread = l.violatesRackSpread()
		return decision
	}
	decision.HasSurplus = slices.ContainsFunc(l.surplus, func(stored state.Shard) bool { return isAvailable(l.Disks[stored.Disk]) })
	decision.IsCompact = l.isFull() && l.countGarbage(l.kept, l.listCompactable()) == 0 && !decision.HasSurplus
	if l.needsResync() {
		decision.Job = l.planResync()
	} else {
		decision.Job, decision.RecheckAt = l.planJob()
	}
	decision.Job = l.addNarrowFallback(decision.Job)
	if job := decision.Job; job != nil && job.Purpose == Repair && l.countShards(func(disk Disk) bool { return disk.IsSettled }) == 0 {
		decision.LostVolumeBytes = int64(len(job.Targets)) * job.Placement.SizeBytes
		// Filling the disks would stop uploads in both sites, and still leave volumes in one site. A single replica's repair would fill them too.
		if input.LostVolumesExceedSpace {
			job.Placement.Priority, job.MinTargetCount = space.Background, min(len(job.Targets), max(l.MachineCount, job.MinTargetCount))
		}
	}
	l.assignTiers(decision.Job)
	if lateAt := l.getLatePurgeTime(); decision.Job != nil && lateAt.After(input.Now) { // the job may still be queued then
		decision.RecheckAt = GetEarliest(decision.RecheckAt, lateAt)
	}
	decision.Measure = l.listShardsToMeasure()
	var purgeAt time.Time
	decision.Purge, purgeAt = l.planPurge()
	if decision.RecheckAt = GetEarliest(decision.RecheckAt, purgeAt); input.HasTrash() {
		decision.RecheckAt = GetEarliest(decision.RecheckAt, input.Now.Add(max(input.Policy.GetRetention()/trashChecksPerRetention, time.Second)))
	}
	if input.ClockCorrection < 0 && input.Volume.GarbageSinceUnix != 0 { // the correction postpones the erasure, and may end unannounced
		decision.RecheckAt = GetEarliest(decision.RecheckAt, input.Now.Add(max(input.Policy.EraseDeadline/clockChecksPerDeadline, recheckDelay)))
	}
	var isPostponed bool
	if decision.Removal, isPostponed = l.planRemoval(); isPostponed {
		decision.RecheckAt = GetEarliest(decision.RecheckAt, input.Now.Add(recheckDelay))
	}
	return decision
}

// countBelow returns the number of tombstones with sequence numbers below end.
func countBelow(tombstones *roaring.Bitmap, end cluster.Sequence) uint64 {
	if end == 0 {
		return 0
	}
	return tombstones.Rank(uint32(end - 1))
}

func listIDs(shards []state.Shard) (ids []cluster.ShardID) {
	for _, stored := range shards {
		ids = append(ids, stored.ID)
	}
	return ids
}
