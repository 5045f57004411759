package inventory

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

const pageLength = 3

var (
	errInjected    = errors.New("injected failure")
	wholePartition = Partition{Number: 1, Count: 1}
)

// fakeSource has a volume for each element of objectCounts, with IDs from 1. It fails after callBudget calls.
type fakeSource struct {
	objectCounts []int
	diskCount    int
	pageDelay    time.Duration
	callBudget   atomic.Int64
}

func (s *fakeSource) chargeCall() error {
	if s.callBudget.Add(-1) < 0 {
		return errInjected
	}
	return nil
}

func (s *fakeSource) ListVolumes(_ context.Context, _ admin.ObjectFilter, start cluster.VolumeID) (admin.VolumePage, error) {
	page := admin.VolumePage{DiskCount: s.diskCount}
	for id := admin.VolumeID(max(start, 1)); int(id) <= len(s.objectCounts); id++ {
		if len(page.Volumes) == pageLength {
			page.Next = id
			break
		}
		page.Volumes = append(page.Volumes, id)
	}
	return page, s.chargeCall()
}

func (s *fakeSource) ListVolumeObjects(_ context.Context, _ admin.ObjectFilter, position cluster.NeedleKey) (page admin.ObjectPage, err error) {
	time.Sleep(s.pageDelay)
	for ; int(position.Sequence) < s.objectCounts[position.Volume-1]; position.Sequence++ {
		if len(page.Objects) == pageLength {
			page.Next = admin.FormatPosition(position)
			break
		}
		page.Objects = append(page.Objects, admin.Object{ID: admin.FormatPosition(position)})
	}
	return page, s.chargeCall()
}

func (s *fakeSource) listIDs() (ids []string) {
	for index, objectCount := range s.objectCounts {
		for sequence := range cluster.Sequence(objectCount) {
			ids = append(ids, admin.FormatPosition(cluster.NeedleKey{Volume: cluster.VolumeID(index + 1), Sequence: sequence}))
		}
	}
	return ids
}

func (s *fakeSource) newScan(callBudget int64) *Scan {
	s.callBudget.Store(callBudget)
	return &Scan{Source: s, Partition: wholePartition}
}

func parseFirstColumn(list string) (cells []string) {
	for line := range strings.Lines(list) {
		cell, _, _ := strings.Cut(line, ",")
		cells = append(cells, cell)
	}
	return cells
}

func TestInterruptedPartitionsListEachObjectOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source := &fakeSource{objectCounts: rapid.SliceOfN(rapid.IntRange(0, 10), 0, 20).Draw(t, "objectCounts")}
		var output bytes.Buffer
		partitionCount := rapid.Uint64Range(1, 3).Draw(t, "partitionCount")
		for index := range partitionCount {
			for cursor, err, minBudget := (Cursor{}).String(), errInjected, int64(0); err != nil; minBudget++ {
				scan := source.newScan(minBudget + rapid.Int64Range(0, 8).Draw(t, "callBudget"))
				scan.Partition, scan.Parallelism = Partition{Number: index + 1, Count: partitionCount}, rapid.IntRange(0, 5).Draw(t, "parallelism")
				require.NoError(t, scan.Cursor.UnmarshalText([]byte(cursor)))
				err = Format{}.WriteStream(t.Context(), scan, &output)
				cursor = scan.Cursor.String()
			}
		}
		ids := slices.DeleteFunc(parseFirstColumn(output.String()), func(cell string) bool { return cell == "id" })
		require.ElementsMatch(t, source.listIDs(), ids)
	})
}

func TestScanReadsOneVolumeForEachDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{objectCounts: slices.Repeat([]int{1}, 40), diskCount: 10, pageDelay: time.Second}
		start := time.Now()
		require.NoError(t, Format{}.WriteStream(t.Context(), source.newScan(1000), &bytes.Buffer{}))
		require.Equal(t, 4*time.Second, time.Since(start))
	})
}

func writeIncompleteList(t *testing.T, filter admin.ObjectFilter) (ListFile, *fakeSource) {
	source := &fakeSource{objectCounts: slices.Repeat([]int{10}, 8), diskCount: 3}
	file := ListFile{Path: filepath.Join(t.TempDir(), "list.csv"), Arguments: "--since=24h"}
	scan := source.newScan(12)
	scan.Filter = filter
	require.ErrorIs(t, file.WriteList(t.Context(), scan), errInjected)
	require.NoFileExists(t, file.Path)
	return file, source
}

func editFile(t *testing.T, path string, edit func(string) string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(edit(string(contents))), 0o600))
}

func TestListFileResumesWithItsFilterAndDropsLinesAfterTheCheckpoint(t *testing.T) {
	filter := admin.ObjectFilter{Since: time.Unix(1_800_000_000, 5).UTC()}
	file, source := writeIncompleteList(t, filter)
	editFile(t, file.Path+partialSuffix, func(list string) string { return list + "line after the checkpoint\ntorn" })

	scan := source.newScan(30) // a whole scan needs 35 calls
	require.NoError(t, file.WriteList(t.Context(), scan))
	require.Equal(t, filter, scan.Filter)
	list, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	require.ElementsMatch(t, append(source.listIDs(), "id"), parseFirstColumn(string(list)))
	require.NoFileExists(t, file.Path+checkpointSuffix)
}

func TestListFileRefusesACheckpointThatDoesNotMatch(t *testing.T) {
	for expected, damage := range map[string]func(*ListFile){
		"is of a run with":  func(file *ListFile) { file.Arguments = "--since=48h" },
		"expected at least": func(file *ListFile) { require.NoError(t, os.Remove(file.Path+partialSuffix)) },
		"is damaged": func(file *ListFile) {
			editFile(t, file.Path+checkpointSuffix, strings.NewReplacer(`"since":"0001`, `"since":"2001`).Replace)
		},
	} {
		file, source := writeIncompleteList(t, admin.ObjectFilter{})
		damage(&file)
		require.ErrorContains(t, file.WriteList(t.Context(), source.newScan(1000)), expected)
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(Cursor{next: cluster.NeedleKey{Volume: 9}, started: map[cluster.VolumeID]cluster.Sequence{3: 7}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed Cursor
		if parsed.UnmarshalText([]byte(text)) == nil {
			require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
			require.Equal(t, parsed, reparsed)
		}
	})
}

func TestResumedListFileKeepsTheColumnsOfItsHeader(t *testing.T) {
	file, source := writeIncompleteList(t, admin.ObjectFilter{})
	file.Format.HasTenants = true
	require.NoError(t, file.WriteList(t.Context(), source.newScan(1000)))
	list, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		require.Equal(t, 2, strings.Count(line, ","), line)
	}
}
