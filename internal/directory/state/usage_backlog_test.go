package state_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

const backlogVolumeCount, backlogNeedleCount = 2, 8

// backlogModel interleaves deletes in both sites with the steps of site a's leaders. A plan may be committed late or twice.
type backlogModel struct {
	siteA, siteB  *statetest.Machine
	volumes       []cluster.VolumeID
	ids           []objectid.ID
	settledCounts map[cluster.VolumeID]cluster.Sequence
	// deleted has the objects of which site a has a tombstone, and deletedInB those of site b's outbox.
	deleted    map[cluster.NeedleKey]bool
	deletedInB []objectid.ID
	plans      []state.Command
	// page is a page of a recount that was read at pageVersion.
	page        *state.RecountUsage
	pageVersion uint64
}

func (m *backlogModel) drawObjects(t *rapid.T) []objectid.ID {
	return rapid.SliceOfN(rapid.SampledFrom(m.ids), 1, 3).Draw(t, "ids")
}

func (m *backlogModel) markDeleted(ids []objectid.ID) {
	for _, id := range ids {
		m.deleted[id.Needle] = true
	}
}

func (m *backlogModel) deleteInSiteA(t *rapid.T) {
	ids := m.drawObjects(t)
	m.siteA.MustApply(newObjectDeletes(ids...))
	m.markDeleted(ids)
}

func (m *backlogModel) deleteInSiteB(t *rapid.T) {
	ids := m.drawObjects(t)
	m.siteB.MustApply(newObjectDeletes(ids...))
	m.deletedInB = append(m.deletedInB, ids...)
}

func (m *backlogModel) pushOutbox(*rapid.T) {
	m.siteB.SendOutbox(m.siteA)
	m.markDeleted(m.deletedInB)
}

func (m *backlogModel) reportUploads(volume cluster.VolumeID, count cluster.Sequence) {
	m.settledCounts[volume] = min(m.settledCounts[volume]+count, backlogNeedleCount)
	report, _ := newUsageReport(volume, m.settledCounts[volume])
	m.siteA.MustApply(report)
}

func (m *backlogModel) planCounts(t *rapid.T) {
	commands, err := m.siteA.PlanDeleteCounts(rapid.IntRange(1, 6).Draw(t, "maxIDCount"), 2)
	require.NoError(t, err)
	for _, command := range commands {
		m.plans = append(m.plans, command)
	}
}

func (m *backlogModel) planFolds(t *rapid.T) {
	command, _, err := m.siteA.PlanFolds(m.volumes, m.siteA.Now.Unix(), math.MaxInt)
	require.NoError(t, err)
	m.plans = append(m.plans, command)
}

func (m *backlogModel) commitPlan(t *rapid.T) {
	if len(m.plans) > 0 {
		m.siteA.Apply(m.plans[max(len(m.plans)-rapid.IntRange(1, 3).Draw(t, "age"), 0)])
	}
}

// advanceRecount begins one, reads a page, or commits that once the earlier deletes are counted, as tenancy.Meter does.
func (m *backlogModel) advanceRecount(t *rapid.T) {
	status, err := m.siteA.GetUsageStatus()
	require.NoError(t, err)
	uncountedVersion, err := m.siteA.GetFirstUncountedVersion()
	require.NoError(t, err)
	switch cursor := status.RecountCursor; {
	case !status.IsRecounting:
		m.siteA.MustApply(state.BeginRecount{})
	case m.page == nil:
		m.page, m.pageVersion = &state.RecountUsage{Generation: status.Generation, Cursor: cursor}, m.siteA.MustGetMeta().Version
		if volume := max(cursor.Volume, m.volumes[0]); slices.Contains(m.volumes, volume) {
			m.page.End, m.page.IsVolumeEnd = cluster.NeedleKey{Volume: volume, Sequence: m.settledCounts[volume]}, true
			for _, id := range m.ids {
				if id.Needle.Volume == volume && id.Needle.Sequence >= cursor.Sequence && id.Needle.Sequence < m.page.End.Sequence && !m.deleted[id.Needle] {
					m.page.IDs = objectid.AppendUnsigned(m.page.IDs, id)
				}
			}
		}
	case uncountedVersion > m.pageVersion:
		m.siteA.MustApply(*m.page)
		m.page = nil
	}
}

// getExcess returns how many objects the usage has beyond the reported ones minus the deleted ones.
func (m *backlogModel) getExcess(t *rapid.T) int64 {
	status, err := m.siteA.GetUsageStatus()
	require.NoError(t, err)
	excess := int64(len(m.deleted))
	require.NoError(t, m.siteA.ScanUsageCounters(status.Generation, func(_ metadata.UsageKey, usage metadata.Usage) { excess += usage.ObjectCount }))
	for _, count := range m.settledCounts {
		excess -= int64(count)
	}
	return excess
}

func (m *backlogModel) checkInvariants(t *rapid.T) {
	require.GreaterOrEqual(t, m.getExcess(t), int64(0), "the usage lags on the low side")
	if m.siteA.MustGetMeta().UncountedBytes == 0 {
		require.Zero(t, m.getExcess(t))
	}
	for key := range m.deleted {
		tombstones, err := m.siteA.GetTombstones(key.Volume, 0)
		require.NoError(t, err)
		require.True(t, tombstones.Contains(uint32(key.Sequence)), "a fold has lost the tombstone of %s", key)
	}
}

func TestUsageLagsHighAndEndsExactInAnyOrderOfDeletesCountsFoldsAndRecounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &backlogModel{settledCounts: map[cluster.VolumeID]cluster.Sequence{}, deleted: map[cluster.NeedleKey]bool{}}
		m.siteA, m.siteB = statetest.NewPair(t)
		m.siteA.KeepsBacklog = true
		m.siteA.MustApply(state.InitializeUsage{})
		for range backlogVolumeCount {
			volume := m.siteA.MustApply(state.CreateVolume{}).Volume
			_, ids := newUsageReport(volume, backlogNeedleCount)
			m.volumes, m.ids = append(m.volumes, volume), append(m.ids, ids...)
		}
		steps := []func(*rapid.T){
			m.deleteInSiteA, m.deleteInSiteB, m.pushOutbox, m.planCounts, m.planCounts, m.planFolds, m.commitPlan, m.commitPlan, m.commitPlan,
			m.advanceRecount, m.advanceRecount, m.advanceRecount,
			func(t *rapid.T) { m.reportUploads(rapid.SampledFrom(m.volumes).Draw(t, "volume"), 2) },
		}
		for _, step := range rapid.SliceOfN(rapid.Uint32(), 150, 150).Draw(t, "steps") {
			steps[step*2654435761>>16%uint32(len(steps))](t)
			m.checkInvariants(t)
		}
		m.siteA.CountDeletes()
		require.Zero(t, m.siteA.MustGetMeta().UncountedBytes)
		m.checkInvariants(t)
	})
}

func TestBacklogOfSeveralCommandsAndWorkersCountsEachObjectOnce(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.KeepsBacklog = true
	var deleted []objectid.ID
	for range 10 {
		report, ids := newUsageReport(machine.MustApply(state.CreateVolume{}).Volume, 1500)
		machine.MustApply(report)
		deleted = append(deleted, ids[:1400]...)
	}
	for batch := range slices.Chunk(slices.Repeat(deleted, 3), 999) {
		machine.MustApply(newObjectDeletes(batch...))
	}
	requireObjectCount(t, machine, 15000)
	machine.CountDeletes()
	requireObjectCount(t, machine, 1000)
}

func TestVersion5CountsAndFoldsWithinTheDelete(t *testing.T) {
	machine := statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version5)
	statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version5).SendScan(machine, 1<<20)
	machine.KeepsBacklog = true
	report, ids := newUsageReport(machine.MustApply(state.CreateVolume{}).Volume, 500)
	machine.MustApply(report)
	for _, id := range ids[1:] {
		machine.MustApply(newObjectDeletes(id))
	}
	requireObjectCount(t, machine, 1)
	entries, _, err := machine.ReadScanPage(metadata.ScanPosition{InTombstones: true}, 1<<20)
	require.NoError(t, err)
	require.Less(t, len(entries.Tombstones), 400)

	machine.MustApply(state.RaiseClusterVersion{Version: cluster.Version6})
	machine.MustApply(newObjectDeletes(ids...))
	requireObjectCount(t, machine, 1)
	machine.CountDeletes()
	requireObjectCount(t, machine, 0)
}

func TestFoldThatPrecedesARedatingIsRejected(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.KeepsBacklog = true
	for sequence := range cluster.Sequence(2) {
		machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 1, Sequence: sequence}}))
	}
	command, _, err := machine.PlanFolds([]cluster.VolumeID{1}, machine.Now.Unix(), math.MaxInt)
	require.NoError(t, err)
	require.Len(t, command.Folds, 1)
	machine.MustApply(state.RedateTombstones{Volume: 1, NowUnix: machine.Now.Unix() - 100})
	requireConflict(t, machine.Apply(command))
}
