package planner

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
)

// IsImageVolume derives a sealed volume's class from the mean size of its stored needles. Writers separate the classes
// at needle.MaxImageLength, and every shard reports both numbers, so no record has to keep the class.
func IsImageVolume(volume *state.Volume) bool {
	var sizeBytes, needleCount int64
	for _, stored := range volume.Shards {
		if start, end := stored.GetRange(); start < end {
			sizeBytes, needleCount = sizeBytes+stored.SizeBytes, needleCount+int64(end-start)-int64(stored.DroppedCount)
		}
	}
	return sizeBytes <= needleCount*needle.MaxImageLength
}

// maxFillSeconds is about the time that a gateway takes to fill a volume.
const maxFillSeconds = 24 * 60 * 60

// getSealedUnix bounds the time of sealing by that of creation, because a rebuilt directory dates all sealings by its import.
func getSealedUnix(volume *state.Volume) int64 {
	return min(volume.SealedUnix, volume.Volume.CreatedUnix+maxFillSeconds)
}

// demotionStage orders the ways to free flash, by the reads that they add to hard disks for each byte.
type demotionStage uint8

const (
	// demoteClips also covers the shards that serve no reads.
	demoteClips demotionStage = iota
	convertImages
	demoteImages
)

// DemotionCandidate is a shard of a sealed volume on a flash disk.
type DemotionCandidate struct {
	Volume cluster.VolumeID
	Shard  state.ShardKey
	// FreedBytes is what the disk gains. The fragments of a converted replica count once they are built.
	FreedBytes              int64
	stage                   demotionStage
	sealedUnix, createdUnix int64
}

// NewDemotionCandidate ranks a shard of volume. machineCount is that of Input.
func (p Policy) NewDemotionCandidate(volume *state.Volume, stored state.Shard, machineCount int) DemotionCandidate {
	candidate := DemotionCandidate{Volume: volume.Volume.ID, Shard: stored.GetKey(), FreedBytes: stored.SizeBytes, stage: demoteImages, createdUnix: volume.Volume.CreatedUnix}
	candidate.sealedUnix = getSealedUnix(volume)
	switch {
	case stored.Retired || stored.IsParity() || !IsImageVolume(volume):
		candidate.stage = demoteClips
	case stored.Stripe == nil && machineCount >= MinStripeMachines && stored.SizeBytes >= p.ConvertMinBytes && volume.Volume.ExpiresUnix == 0:
		candidate.stage = convertImages
	}
	return candidate
}

const (
	// maxAgeWeight keeps the youngest images of both halves on flash, for a dark site.
	maxAgeWeight = 8
	// priorReadCount keeps the first few reads of a site from deciding its order of demotion.
	priorReadCount = 100
)

// WeightAge makes images leave flash sooner if the site gets under a third of its reads for their half of the volumes,
// as when reads are routed by ID. readCounts is indexed by cluster.VolumeID.GetReadSite.
// See journal/decisions/store/routing-by-id.md.
func (c DemotionCandidate) WeightAge(readCounts [2]int64, nowUnix int64) DemotionCandidate {
	half := c.Volume.GetReadSite()
	ratio := float64(readCounts[half.GetPeer()]+priorReadCount) / float64(readCounts[half]+priorReadCount)
	if weight := min(ratio/2, maxAgeWeight); weight > 1 && c.stage == demoteImages {
		c.sealedUnix = nowUnix - int64(weight*float64(nowUnix-c.sealedUnix))
	}
	return c
}

// CompareDemotionCandidates sorts the shard to demote first to the front.
func CompareDemotionCandidates(left, right DemotionCandidate) int {
	return cmp.Or(cmp.Compare(left.stage, right.stage), cmp.Compare(left.sealedUnix, right.sealedUnix), cmp.Compare(left.createdUnix, right.createdUnix), cmp.Compare(left.Volume, right.Volume))
}

func (l *layout) listFlashShards() []state.Shard {
	return l.filterKept(func(stored state.Shard) bool { return l.Disks[stored.Disk].IsFlash })
}

func (l *layout) listDemotedShards() []state.Shard {
	return l.filterKept(func(stored state.Shard) bool {
		return l.Disks[stored.Disk].IsFlash && slices.Contains(l.DemotedShards, stored.GetKey())
	})
}

// isInFlashTier reports whether at least half of the kept shards that serve reads are on flash.
func (l *layout) isInFlashTier() bool {
	var dataCount, flashCount int
	for _, stored := range l.kept {
		if stored.IsParity() {
			continue
		}
		if dataCount++; l.Disks[stored.Disk].IsFlash {
			flashCount++
		}
	}
	return flashCount > 0 && 2*flashCount >= dataCount
}

// assignTiers keeps a volume in the flash tier through job and its fallbacks. Only a demotion takes it out.
func (l *layout) assignTiers(job *Job) {
	for ; job != nil && l.isInFlashTier(); job = job.Fallback {
		convertsImages := job.Kind == metadata.BuildStripe && l.stripe == nil && IsImageVolume(l.Volume)
		isDemoted := len(l.listDemotedShards()) > 0 && job.Purpose != Drain && job.Purpose != Spread
		if job.Purpose == Rebalance || isDemoted && !convertsImages {
			continue
		}
		for _, target := range job.Targets { // data fragments precede parity
			if job.Kind == metadata.BuildReplicas || int(target.Fragment) < job.Width {
				job.Placement.FlashCount++
			}
		}
	}
}

// planDemotion frees the space of the demoted shards. Replicas become a stripe if they ever can, whatever their age and
// read rate: that halves an image volume's flash, and spares the hard disks a second rewrite. A fragment moves alone.
func (l *layout) planDemotion(mustPurge bool) (job *Job) {
	urgency := l.getScheduledUrgency()
	if l.IsDemotionUrgent {
		urgency = UrgencyRequested
	}
	if mustPurge {
		urgency = min(urgency, l.getPurgeUrgency())
	}
	switch {
	case !l.getConversionTime().IsZero():
		job = l.planRewrite(metadata.BuildStripe, Demote, urgency)
	case mustPurge:
		job = l.planCompaction(urgency)
	case l.stripe != nil:
		job = l.planMove(l.listDemotedShards(), Demote, urgency)
	default:
		job = l.planMove(l.listFlashShards(), Demote, urgency)
	}
	job.MayUseFlash = mustPurge
	return job
}
