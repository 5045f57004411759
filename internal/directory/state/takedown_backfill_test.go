package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

func TestTakedownLogIsIncompleteUntilTheLastPageOfItsBackfill(t *testing.T) {
	m := statetest.NewMachineAt(t, cluster.SiteA, 1, cluster.Version5)
	statetest.NewMachineAt(t, cluster.SiteB, 2, cluster.Version5).SendScan(m, 1<<20)
	var expected, tombstones []cluster.NeedleKey
	var links []metadata.CopyLink
	for index := range uint64(2000) {
		object, empty := cluster.NeedleKey{Volume: cluster.VolumeID(1 + index), Sequence: 7}, objectid.ID{Needle: metadata.NewTakedownGroupKey(index << 32)}
		expected, tombstones = append(expected, object, empty.Needle), append(tombstones, object, object.WithFlag(cluster.TakedownMark))
		links = append(links, metadata.CopyLink{Object: empty.Needle, CopyID: empty.FormatUnsigned()})
	}
	deletion := state.NewDeleteNeedles(tombstones)
	deletion.CopyLinks = links
	m.MustApply(deletion)

	m.MustApply(state.RaiseClusterVersion{Version: cluster.Version6})
	pageCount := 0
	for start := m.MustGetMeta().TakedownBackfill; start != nil; start = m.MustGetMeta().TakedownBackfill {
		page, err := m.ReadTakedowns(metadata.Cursor{}, 1<<30)
		require.NoError(t, err)
		require.True(t, page.HasMore, "a subscriber would take a lease")
		command, err := m.PlanTakedownBackfill(*start, 10_000)
		require.NoError(t, err)
		m.MustApply(command)
		require.Error(t, m.Apply(command).Rejection)
		pageCount++
	}
	require.Greater(t, pageCount, 10)

	page, err := m.ReadTakedowns(metadata.Cursor{}, 1<<30)
	require.NoError(t, err)
	require.False(t, page.HasMore)
	logged := map[cluster.NeedleKey]bool{}
	for _, set := range page.Needles {
		sequences, err := metadata.DecodeBitmap(set.Bitmap)
		require.NoError(t, err)
		require.EqualValues(t, 1, sequences.GetCardinality())
		logged[cluster.NeedleKey{Volume: set.Volume, Sequence: cluster.Sequence(sequences.Minimum())}] = true
	}
	require.Len(t, page.Needles, len(expected))
	for _, key := range expected {
		require.True(t, logged[key], "needle %s", key)
	}
}

func TestRepairOmitsOnlyTheKnownTakedownsOfEmptyObjects(t *testing.T) {
	m, _ := statetest.NewPair(t)
	var links []metadata.CopyLink
	for hash := range uint64(2) {
		id := objectid.ID{Needle: metadata.NewTakedownGroupKey(hash)}
		links = append(links, metadata.CopyLink{Object: id.Needle, CopyID: id.FormatUnsigned()})
	}
	m.MustApply(state.DeleteNeedles{CopyLinks: links[:1]})
	selected, err := m.SelectNewSyncRecords(metadata.SyncRecords{CopyLinks: links})
	require.NoError(t, err)
	require.Equal(t, links[1:], selected.CopyLinks)
}
