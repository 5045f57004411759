package state_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

// A new leader's audit and scheduler start from that index.
func TestVolumeOnOneMachineIsInThePendingWorkIndex(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.AddStore("first", 1, 1)
	machine.AddStore("second", 2, 2)
	var volume cluster.Volume
	volume.WriteReplicas[0] = [2]cluster.WriteReplica{{Shard: 1, Disk: 1, Process: 1}, {Shard: 2, Disk: 2, Process: 2}}
	id := machine.MustApply(state.CreateVolume{Volume: volume}).Volume
	reportReplica := func(index int) {
		record := machine.MustGetVolume(id)
		report := record.GetReport(record.Shards[index])
		report.Open, report.End, report.SizeBytes = false, 1, 100
		machine.MustApply(state.ReportShards{Process: cluster.ProcessID(report.Disk), Disk: report.Disk, Shards: []metadata.ShardReport{report}})
	}
	reportReplica(0)
	reportReplica(1)
	machine.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(1)), IsExact: true})
	isPending := func() bool {
		ids, err := machine.ListPendingWorkIDs(0, math.MaxInt)
		require.NoError(t, err)
		return slices.Contains(ids, id)
	}
	require.False(t, isPending())

	machine.MustApply(state.RegisterNode{Node: cluster.Node{Name: "second", Process: 2, Machine: "first", Disks: []cluster.DiskID{2}}})
	require.True(t, isPending(), "after a new label")
	machine.AddStore("second", 2, 2)
	require.False(t, isPending())

	machine.MustApply(state.RegisterNode{Node: cluster.Node{Name: "first", Process: 1, Machine: "first", Disks: []cluster.DiskID{1, 2}}})
	require.True(t, isPending(), "after a moved disk")
}
