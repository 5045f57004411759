package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestInventoryOmitsOnlyUnchangedBuckets(t *testing.T) {
	const shardCount, changedIndex = 640, 70
	var reports []metadata.ShardReport
	var committed metadata.InventoryDigest
	for index := range shardCount {
		reports = append(reports, metadata.ShardReport{Info: cluster.ShardInfo{Volume: 1, Shard: cluster.ShardID(index)}, End: 10, SizeBytes: 1000})
		committed.AddShard(reports[index])
	}
	unchanged := ReportShardsRequest{Shards: reports}.OmitCommitted(committed)
	require.Empty(t, unchanged.Shards)
	require.Equal(t, ^metadata.BucketSet(0), unchanged.Unchanged)

	for name, edit := range map[string]func(*metadata.ShardReport){
		"shorter":      func(report *metadata.ShardReport) { report.End-- },
		"smaller":      func(report *metadata.ShardReport) { report.SizeBytes-- },
		"open":         func(report *metadata.ShardReport) { report.Open = true },
		"damaged":      func(report *metadata.ShardReport) { report.Damaged = true },
		"other volume": func(report *metadata.ShardReport) { report.Info.Volume++ },
	} {
		held := slices.Clone(reports)
		edit(&held[changedIndex])
		request := ReportShardsRequest{Shards: held}.OmitCommitted(committed)
		require.Len(t, request.Shards, shardCount/len(committed), name)
		require.Contains(t, request.Shards, held[changedIndex], name)
	}
	lost := ReportShardsRequest{Shards: slices.Delete(slices.Clone(reports), changedIndex, changedIndex+1)}.OmitCommitted(committed)
	require.False(t, lost.Unchanged.ContainsShard(changedIndex))
}
