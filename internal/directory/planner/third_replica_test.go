package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// Only the first two write replicas are on partners, and count for the balance of the disks.
func TestThirdReplicaStaysOnlyInPlaceOfAShortOne(t *testing.T) {
	for firstEnd, expectedDisks := range map[cluster.Sequence][]cluster.DiskID{needleCount: {1, 2}, needleCount - 1: {2, 3}} {
		s := newSite(t, 4, true)
		var volume cluster.Volume
		volume.SetWriteReplicas(cluster.SiteA, []cluster.WriteReplica{{Shard: 1, Disk: 1, Process: 1}, {Shard: 2, Disk: 2, Process: 2}, {Shard: 3, Disk: 3, Process: 3}})
		s.id = s.machine.MustApply(state.CreateVolume{Volume: volume}).Volume
		s.machine.MustApply(state.SealVolume{Volume: s.id, FinalLength: new(cluster.Sequence(needleCount)), IsExact: true})
		closeShard := func(index int, end cluster.Sequence) {
			s.reportShard(index, func(report *metadata.ShardReport) {
				report.Open, report.End, report.SizeBytes = false, end, int64(end)<<20
			})
			s.requireJobs()
		}
		closeShard(2, needleCount)
		closeShard(1, needleCount)
		closeShard(0, firstEnd)
		var disks []cluster.DiskID
		for _, stored := range s.getVolume().Shards {
			disks = append(disks, stored.Disk)
		}
		require.Equal(t, expectedDisks, disks)
	}
}
