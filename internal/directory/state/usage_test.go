package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

// newUsageReport settles the first needles of a volume, which are objects of 10 bytes, in one range each.
func newUsageReport(volume cluster.VolumeID, count cluster.Sequence) (_ state.SettleNeedles, ids []objectid.ID) {
	settled := metadata.SettledCount{Volume: volume, NeedleCount: count}
	for sequence := range count {
		counters := metadata.UsageCounters{}
		counters.AddObject(1, 0, 10, 1)
		settled.Usage = append(settled.Usage, metadata.UsageRange{End: sequence + 1, Counters: counters.ListCounters()})
		ids = append(ids, objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: sequence}, Size: 10, MediaCode: 1, Tenant: 1})
	}
	return state.SettleNeedles{Counts: []metadata.SettledCount{settled}}, ids
}

func newObjectDeletes(ids ...objectid.ID) state.DeleteNeedles {
	var needles []cluster.NeedleKey
	for _, id := range ids {
		needles = append(needles, id.Needle)
	}
	command := state.NewDeleteNeedles(needles)
	command.Requests = []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, ids...)}}
	return command
}

func requireObjectCount(t *testing.T, machine *statetest.Machine, expected int64) state.UsageStatus {
	t.Helper()
	var total metadata.Usage
	status, err := machine.GetUsageStatus()
	require.NoError(t, err)
	require.NoError(t, machine.ScanUsageCounters(status.Generation, func(_ metadata.UsageKey, usage metadata.Usage) { total = total.Add(usage) }))
	require.Equal(t, metadata.Usage{ObjectCount: expected, ByteCount: 10 * expected}, total)
	return status
}

func TestRepeatedReportsAndDeletesCountOnce(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	volume := siteA.MustApply(state.CreateVolume{}).Volume
	first, _ := newUsageReport(volume, 3)
	second, ids := newUsageReport(volume, 5)
	for _, report := range []state.SettleNeedles{first, second, first, second} {
		siteA.MustApply(report)
	}
	requireObjectCount(t, siteA, 5)
	siteA.MustApply(newObjectDeletes(ids[0], ids[0]))
	siteB.MustApply(newObjectDeletes(ids[0], ids[1]))
	siteB.MustApply(newObjectDeletes(ids[1]))
	siteA.SendOutbox(siteB)
	siteB.SendOutbox(siteA)
	require.Zero(t, requireObjectCount(t, siteA, 3).Uncertainty)
	requireObjectCount(t, siteB, 0)
}

func TestRepeatedDeleteOfManyVolumesCountsOnceUnderVersion4(t *testing.T) {
	machine := statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version4)
	statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version4).SendScan(machine, 1<<20)
	var deleted []objectid.ID
	for range 1000 {
		report, ids := newUsageReport(machine.MustApply(state.CreateVolume{}).Volume, 2)
		machine.MustApply(report)
		deleted = append(deleted, ids[0])
	}
	machine.MustApply(newObjectDeletes(deleted...))
	require.Less(t, requireObjectCount(t, machine, 1000).Uncertainty.ObjectCount, int64(5))
	machine.Now = machine.Now.Add(time.Second)
	machine.MustApply(newObjectDeletes(deleted...))
	require.Greater(t, requireObjectCount(t, machine, 1000).Uncertainty.ObjectCount, int64(500), "most were unchecked")
}

func TestRepeatedDeleteAfterOtherDeletesCountsOnce(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	var deleted []objectid.ID
	for range 1000 {
		report, ids := newUsageReport(machine.MustApply(state.CreateVolume{}).Volume, 2)
		machine.MustApply(report)
		deleted = append(deleted, ids[0])
	}
	for batch := range slices.Chunk(deleted, 250) {
		machine.Now = machine.Now.Add(time.Second)
		machine.MustApply(newObjectDeletes(batch...))
	}
	machine.MustApply(newObjectDeletes(deleted[:750]...))
	require.Zero(t, requireObjectCount(t, machine, 1000).Uncertainty)
}

func TestRecountIsExactUnderConcurrentReportsAndDeletes(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.MustApply(state.InitializeUsage{Seed: []metadata.UsageCounter{{Usage: metadata.Usage{ObjectCount: 50, ByteCount: 500}}}})
	volume := machine.MustApply(state.CreateVolume{}).Volume
	_, ids := newUsageReport(volume, 9)
	reportObjects := func(count cluster.Sequence) {
		report, _ := newUsageReport(volume, count)
		machine.MustApply(report)
	}
	reportObjects(4)
	machine.MustApply(state.BeginRecount{})
	page := state.RecountUsage{IDs: objectid.AppendUnsigned(nil, ids[:4]...), End: ids[4].Needle, IsVolumeEnd: true}
	machine.MustApply(newObjectDeletes(ids[0]))
	reportObjects(6)
	machine.MustApply(page)
	require.Error(t, machine.Apply(page).Rejection)
	machine.MustApply(newObjectDeletes(ids[1], ids[5]))
	machine.MustApply(state.RecountUsage{Cursor: page.End, IDs: objectid.AppendUnsigned(nil, ids[4:6]...), End: ids[6].Needle, IsVolumeEnd: true})
	reportObjects(9)
	machine.MustApply(newObjectDeletes(ids[8]))
	machine.MustApply(state.RecountUsage{Cursor: requireObjectCount(t, machine, 55).RecountCursor})
	require.False(t, requireObjectCount(t, machine, 5).IsRecounting)
}

func TestRecountSkipsObjectsThatWereDeletedBeforeTheirReport(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.MustApply(state.InitializeUsage{})
	volume := machine.MustApply(state.CreateVolume{}).Volume
	report, ids := newUsageReport(volume, 2)
	machine.MustApply(state.BeginRecount{})
	machine.MustApply(newObjectDeletes(ids[0]))
	machine.MustApply(state.RecountUsage{End: ids[0].Needle, IsVolumeEnd: true})
	machine.MustApply(report)
	if cursor := requireObjectCount(t, machine, 1).RecountCursor; cursor.Volume == volume {
		machine.MustApply(state.RecountUsage{Cursor: cursor, IDs: objectid.AppendUnsigned(nil, ids...), End: cluster.NeedleKey{Volume: volume, Sequence: 2}, IsVolumeEnd: true})
	}
	machine.MustApply(state.RecountUsage{Cursor: requireObjectCount(t, machine, 1).RecountCursor})
	require.False(t, requireObjectCount(t, machine, 1).IsRecounting)
}

// A writer's reports lag behind its deletes, so each page finds a tombstone beyond the settled count.
func TestRecountEndsWhileUnsettledObjectsAreDeleted(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.MustApply(state.InitializeUsage{})
	volume := machine.MustApply(state.CreateVolume{}).Volume
	firstReport, _ := newUsageReport(volume, 2)
	lastReport, ids := newUsageReport(volume, 7)
	machine.MustApply(newObjectDeletes(ids[1], ids[2]))
	machine.MustApply(state.BeginRecount{})
	machine.MustApply(newObjectDeletes(ids[2], ids[3]))
	machine.MustApply(firstReport)
	machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: volume, Sequence: 7}})) // a tus chunk
	machine.MustApply(state.RecountUsage{IDs: objectid.AppendUnsigned(nil, ids[:2]...), End: ids[2].Needle, IsVolumeEnd: true})
	machine.MustApply(newObjectDeletes(ids[4]))
	machine.MustApply(state.RecountUsage{Cursor: cluster.NeedleKey{Volume: volume + 1}})
	machine.MustApply(lastReport)
	status := requireObjectCount(t, machine, 3)
	require.False(t, status.IsRecounting)
	require.Zero(t, status.Uncertainty)
}
