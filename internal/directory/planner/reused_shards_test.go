package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
)

// detachShards empties the record, and returns the reports with which reused disks would bring its shards back.
func (s *site) detachShards() (reports []metadata.ShardReport) {
	volume := s.getVolume()
	for _, stored := range volume.Shards {
		stored.IsUnverified = true
		reports = append(reports, volume.GetReport(stored))
		s.machine.MustApply(state.UpdateShard{Volume: s.id, Shard: stored.GetKey(), Process: cluster.ProcessID(stored.Disk), IsRemoved: true})
	}
	return reports
}

func (s *site) attachShards(reports []metadata.ShardReport) {
	for index, report := range reports {
		s.machine.MustApply(state.ReportShards{Process: cluster.ProcessID(report.Disk), Disk: report.Disk, Shards: reports[index : index+1]})
	}
}

func TestVolumeLeavesTheResyncWithFourFragmentsOfOneStripe(t *testing.T) {
	s := newStripedSite(t, 8)
	s.input.Resync = planner.ResyncInput{IsEnabled: true, IsStriped: true}
	older := s.detachShards()
	s.requireJobs("resync stripe 6")
	newer := s.detachShards()

	s.attachShards(older[:3])
	s.attachShards(newer[3:])
	require.Equal(t, planner.Resync, s.decideNext().Job.Purpose)
	s.attachShards(older[3:4])
	s.requireJobs("repair fragments 2")
	require.Equal(t, older[0].Info.Stripe, *s.getVolume().FindStripe())
	require.Len(t, s.getVolume().Shards, cluster.NarrowFragments)
}

func TestReusedParityIsPurgedOnlyWithItsStripe(t *testing.T) {
	s := newStripedSite(t, 8)
	s.input.Resync.IsEnabled, s.input.PurgesOnlyByRewrite = true, false
	reports := s.detachShards()
	s.input.Tombstones.AddMany([]uint32{1, uint32(cluster.EraseMark) + 1})
	s.attachShards(reports[cluster.NarrowWidth:])
	require.Nil(t, s.decideNext().Purge)
	s.attachShards(reports[:cluster.NarrowWidth])
	require.Len(t, s.decideNext().Purge.Parity, cluster.ParityFragments)
}
