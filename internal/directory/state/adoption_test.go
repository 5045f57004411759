package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestAdoptedVolumeMergesWithTheOtherSitesRecord(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	siteA.AddStore("a-0", 1, 1)
	id := siteB.MustApply(state.CreateVolume{Volume: cluster.Volume{Salt: 9, WriterProcess: 5}}).Volume
	report := metadata.ShardReport{Info: cluster.ShardInfo{Volume: id, Shard: 2, Salt: 9, WriteReplica: true}, End: 7}
	siteA.MustApply(state.ReportShards{Process: 1, Disk: 1, Shards: []metadata.ShardReport{report}})
	require.True(t, siteA.MustGetVolume(id).IsAdopted())

	siteA.SendOutbox(siteB)
	siteB.SendOutbox(siteA)
	merged := siteA.MustGetVolume(id)
	require.Equal(t, siteB.MustGetVolume(id).VolumeSyncRecord, merged.VolumeSyncRecord)
	require.Equal(t, cluster.ProcessID(5), merged.Volume.WriterProcess)
	require.Equal(t, cluster.Sequence(7), merged.FinalLength)
	require.False(t, merged.IsLengthConfirmed(), "the write replicas have not answered a fence")
	require.Len(t, merged.Shards, 1)
}
