package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

// newClientDeletes deletes one object in each of volumeCount volumes.
func newClientDeletes(now time.Time, sequence, volumeCount int) state.DeleteNeedles {
	var needles []cluster.NeedleKey
	request := metadata.DeleteRequest{TokenName: "app"}
	for volume := range volumeCount {
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.VolumeID(volume), Sequence: cluster.Sequence(sequence)}, MediaCode: 1}
		needles, request.IDs = append(needles, id.Needle), objectid.AppendUnsigned(request.IDs, id)
	}
	command := state.NewDeleteNeedles(needles)
	command.Requests, command.WallUnixMilli = []metadata.DeleteRequest{request}, now.UnixMilli()
	return command
}

func readHistory(t require.TestingT, machine *statetest.Machine) ([]metadata.DeleteRecord, state.HistorySummary) {
	records, _, err := machine.ReadHistoryPage(state.MakeHistoryKey(0), 1<<20)
	require.NoError(t, err)
	summary, err := machine.GetHistorySummary()
	require.NoError(t, err)
	return records, summary
}

func TestHistoryIsTrimmedByAgeAndSize(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	for sequence := range 10 {
		machine.Now = machine.Now.Add(time.Hour)
		machine.MustApply(newClientDeletes(machine.Now, sequence, 1))
	}
	all, summary := readHistory(t, machine)
	require.Zero(t, summary.StartUnixMilli)
	recordBytes := summary.ByteCount / 10
	for _, step := range []struct {
		command      state.TrimHistory
		droppedCount int64
	}{
		{state.TrimHistory{BeforeUnixMilli: all[2].LatestUnixMilli, MaxBytes: 1 << 20, MaxDroppedBytes: 1 << 20}, 2},
		{state.TrimHistory{MaxBytes: 5 * recordBytes, MaxDroppedBytes: 1}, 3},
		{state.TrimHistory{MaxBytes: 5 * recordBytes, MaxDroppedBytes: 1 << 20}, 5},
	} {
		machine.MustApply(step.command)
		records, summary := readHistory(t, machine)
		require.Equal(t, all[step.droppedCount:], records)
		require.Equal(t, state.HistorySummary{
			StartUnixMilli: all[step.droppedCount-1].LatestUnixMilli + 1, ByteCount: (10 - step.droppedCount) * recordBytes,
			FeedHeads: [2]metadata.FeedPosition{{Sequence: 10, Epoch: 1}},
		}, summary)
	}
}

func TestDeleteWithoutARecordMovesTheStartOfBothHistories(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	command := newClientDeletes(siteA.Now, 0, 1)
	command.Requests, command.LacksRequests = nil, true
	siteA.MustApply(command)
	siteA.SendOutbox(siteB)
	for _, machine := range []*statetest.Machine{siteA, siteB} {
		_, summary := readHistory(t, machine)
		require.Greater(t, summary.StartUnixMilli, siteA.Now.UnixMilli())
	}
}

// BenchmarkDeleteHistory applies the commands of 1,000 and of 50,000 deletes per second.
func BenchmarkDeleteHistory(b *testing.B) {
	for _, deleteCount := range []int{5, 250} {
		for _, hasHistory := range []bool{false, true} {
			b.Run(fmt.Sprintf("deletes=%d/history=%t", deleteCount, hasHistory), func(b *testing.B) {
				machine, _ := statetest.NewPair(b)
				for sequence := 0; b.Loop(); sequence++ {
					machine.Now = machine.Now.Add(5 * time.Millisecond)
					command := newClientDeletes(machine.Now, sequence, deleteCount)
					if !hasHistory {
						command.Requests = nil
					}
					machine.MustApply(command)
				}
				_, summary := readHistory(b, machine)
				b.ReportMetric(float64(summary.ByteCount)/float64(b.N*deleteCount), "bytes/delete")
			})
		}
	}
}
