package planner

import (
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

func (l *layout) listFlashShards() []state.Shard {
	return l.filterKept(func(stored state.Shard) bool { return l.Disks[stored.Disk].IsFlash })
}

// planDemotion moves a volume from flash to hard disks, straight into a stripe if it can ever become one. Its age and
// read rate do not count: replicas would cost the hard disks a second rewrite, and spread the reads over fewer of them.
func (l *layout) planDemotion(mustErase bool) (job *Job) {
	switch {
	case !l.getConversionTime().IsZero():
		job = l.planRewrite(metadata.BuildStripe, Demote, UrgencyRequested)
	case mustErase:
		job = l.planCompaction(UrgencyRequested)
	default:
		job = l.planMove(l.listFlashShards(), Demote, UrgencyRequested)
	}
	job.MayUseFlash = mustErase
	return job
}
