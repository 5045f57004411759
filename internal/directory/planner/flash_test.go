package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/planner"
)

// newFlashSite returns a sealed volume whose replicas are on flash, and half of whose needles are deleted.
func newFlashSite(t *testing.T, hardDiskCount int) *site {
	s := newSite(t, cluster.ReplicasPerSite+hardDiskCount, true)
	for _, stored := range s.getVolume().Shards {
		s.editDisk(stored.Disk, func(disk *planner.Disk) { disk.IsFlash = true })
	}
	s.input.Tombstones.AddRange(0, needleCount/2)
	return s
}

func (s *site) requireNoFlashShard() {
	for _, stored := range s.getVolume().Shards {
		require.False(s, s.input.Disks[stored.Disk].IsFlash)
	}
}

func TestVolumeIsWrittenToFlashOnceAndLeavesAsAStripe(t *testing.T) {
	s := newFlashSite(t, 7)
	s.requireJobs()
	s.input.IsLeavingFlash, s.input.ReadRate = true, 1000
	s.requireJobs("demote stripe 6")
	s.requireNoFlashShard()
}

func TestSmallSiteDemotesToReplicas(t *testing.T) {
	s := newFlashSite(t, 2)
	s.input.IsLeavingFlash = true
	s.requireJobs("demote replicas 2")
	s.requireNoFlashShard()
}

func TestVolumeWithALostFlashDiskIsRepairedBeforeItsDemotion(t *testing.T) {
	s := newFlashSite(t, 7)
	s.input.IsLeavingFlash = true
	s.setAvailability(0, planner.Lost)
	s.requireJobs("repair replicas 1", "demote stripe 6")
}

func TestEraseDeadlineHoldsOnFlash(t *testing.T) {
	s := newFlashSite(t, 7)
	s.input.Policy.ConvertAfter = 1000 * day
	s.requireJobs()
	s.advanceTime(29 * day)
	s.requireJobs("demote stripe 6")
	require.True(t, s.decideNext().IsCompact)
}
