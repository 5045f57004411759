package rpc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestInventoryOmitsOnlyUnchangedBuckets(t *testing.T) {
	const copyCount, changedIndex = 640, 70
	var reports []CopyReport
	var committed InventoryDigest
	for index := range copyCount {
		reports = append(reports, CopyReport{Info: cluster.CopyInfo{Volume: 1, Copy: cluster.CopyID(index)}, End: 10, SizeBytes: 1000})
		committed.AddCopy(reports[index])
	}
	unchanged := ReportCopiesRequest{Copies: reports}.omitCommitted(committed)
	require.Empty(t, unchanged.Copies)
	require.Equal(t, ^BucketSet(0), unchanged.Unchanged)

	for name, edit := range map[string]func(*CopyReport){
		"shorter":      func(report *CopyReport) { report.End-- },
		"smaller":      func(report *CopyReport) { report.SizeBytes-- },
		"open":         func(report *CopyReport) { report.Open = true },
		"damaged":      func(report *CopyReport) { report.Damaged = true },
		"other volume": func(report *CopyReport) { report.Info.Volume++ },
	} {
		held := slices.Clone(reports)
		edit(&held[changedIndex])
		request := ReportCopiesRequest{Copies: held}.omitCommitted(committed)
		require.Len(t, request.Copies, copyCount/len(committed), name)
		require.Contains(t, request.Copies, held[changedIndex], name)
	}
	lost := ReportCopiesRequest{Copies: slices.Delete(slices.Clone(reports), changedIndex, changedIndex+1)}.omitCommitted(committed)
	require.False(t, lost.Unchanged.ContainsCopy(changedIndex))
}
