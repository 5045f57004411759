package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestInventoryOmitsOnlyUnchangedBuckets(t *testing.T) {
	const copyCount, changedIndex = 640, 70
	var reports []metadata.CopyReport
	var committed metadata.InventoryDigest
	for index := range copyCount {
		reports = append(reports, metadata.CopyReport{Info: cluster.CopyInfo{Volume: 1, Copy: cluster.CopyID(index)}, End: 10, SizeBytes: 1000})
		committed.AddCopy(reports[index])
	}
	unchanged := ReportCopiesRequest{Copies: reports}.OmitCommitted(committed)
	require.Empty(t, unchanged.Copies)
	require.Equal(t, ^metadata.BucketSet(0), unchanged.Unchanged)

	for name, edit := range map[string]func(*metadata.CopyReport){
		"shorter":      func(report *metadata.CopyReport) { report.End-- },
		"smaller":      func(report *metadata.CopyReport) { report.SizeBytes-- },
		"open":         func(report *metadata.CopyReport) { report.Open = true },
		"damaged":      func(report *metadata.CopyReport) { report.Damaged = true },
		"other volume": func(report *metadata.CopyReport) { report.Info.Volume++ },
	} {
		held := slices.Clone(reports)
		edit(&held[changedIndex])
		request := ReportCopiesRequest{Copies: held}.OmitCommitted(committed)
		require.Len(t, request.Copies, copyCount/len(committed), name)
		require.Contains(t, request.Copies, held[changedIndex], name)
	}
	lost := ReportCopiesRequest{Copies: slices.Delete(slices.Clone(reports), changedIndex, changedIndex+1)}.OmitCommitted(committed)
	require.False(t, lost.Unchanged.ContainsCopy(changedIndex))
}
