package planner

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// ResyncInput is the part of an Input that concerns a volume of which the site has never had a shard.
type ResyncInput struct {
	// IsEnabled is set in a rebuilt site. In any other, such a volume is repaired.
	IsEnabled bool
	// SizeBytes and IsStriped describe the volume in the other site.
	SizeBytes   int64
	IsStriped   bool
	MayUseFlash bool
}

func (l *layout) needsResync() bool {
	return l.Resync.IsEnabled && !l.isEmpty && l.Volume.NeedsOtherSite()
}

// planResync builds a stripe at once if the volume would ever become one, which spares the disks a conversion.
func (l *layout) planResync() *Job {
	planCopy := func(kind metadata.JobKind) *Job {
		job := l.planRewrite(kind, Resync, UrgencyUnreadable)
		job.MayUseFlash = l.Resync.MayUseFlash
		return job
	}
	replicas := planCopy(metadata.BuildReplicas)
	replicas.MinTargetCount = min(replicas.MinTargetCount, max(l.MachineCount, 1))
	if l.MachineCount < MinStripeMachines || !l.Resync.IsStriped && l.getConversionTime().IsZero() {
		return replicas
	}
	stripe := planCopy(metadata.BuildStripe)
	stripe.Fallback = replicas
	return stripe
}

// SurveyVolume describes input.Volume for the other site's resync. Of input, it needs only Volume and Disks.
func SurveyVolume(input Input, maxOpenDuration time.Duration) protocol.VolumeSurvey {
	input.Tombstones = roaring.New()
	l, volume := newLayout(&input), input.Volume
	survey := protocol.VolumeSurvey{
		VolumeRedundancy: protocol.VolumeRedundancy{Volume: volume.Volume.ID, SpareCount: l.nominalCount - l.requiredCount},
		SizeBytes:        max(l.getSizeBytes()-volume.Garbage.GarbageBytes, 0), IsStriped: l.stripe != nil,
		// A rebuilt directory dates all sealings by its import.
		WrittenUnix: min(volume.SealedUnix, volume.Volume.CreatedUnix+int64(maxOpenDuration.Seconds())),
	}
	if underReplication := l.describeUnderReplication(); underReplication != nil {
		survey.VolumeRedundancy = underReplication.GetRedundancy()
	}
	isOpen := func(stored state.Shard) bool { return stored.Open && isAvailable(l.Disks[stored.Disk]) }
	survey.IsOpen = !volume.Sealed || l.getSizeBytes() == 0 && slices.ContainsFunc(volume.Shards, isOpen)
	return survey
}
