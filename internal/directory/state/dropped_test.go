package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

// emptyVolume seals a volume of one needle in site a, deletes the needle, and removes the shards.
func (f *fixture) emptyVolume(id cluster.VolumeID, isExact bool) {
	f.siteA.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(1)), IsExact: isExact})
	f.siteA.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id}}))
	for _, stored := range f.siteA.MustGetVolume(id).Shards {
		f.siteA.MustApply(state.UpdateShard{Volume: id, Shard: stored.GetKey(), Process: cluster.ProcessID(stored.Disk), IsRemoved: true})
	}
}

func (f *fixture) requestDrop(id cluster.VolumeID) (isDropped bool) {
	f.siteA.MustApply(state.ReviseVolume{Volume: id, Revision: f.siteA.MustGetVolume(id).Revision, Empty: true, Drops: true})
	return f.siteA.MustGetVolume(id).IsDropped()
}

// createDroppedVolume returns the record that the volume had while it was open.
func (f *fixture) createDroppedVolume() *state.Volume {
	open := f.siteA.MustGetVolume(f.createVolume())
	f.emptyVolume(open.Volume.ID, true)
	require.True(f, f.requestDrop(open.Volume.ID))
	return open
}

// sumBytesByPrefix returns the size of the keys and values with each first byte.
func sumBytesByPrefix(t *testing.T, machine *statetest.Machine) map[string]int {
	iterator, err := machine.Reader.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	byteCounts := map[string]int{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		byteCounts[string(iterator.Key()[:1])] += len(iterator.Key()) + len(iterator.Value())
	}
	return byteCounts
}

func requireOnlySummary(t *testing.T, machine *statetest.Machine) {
	t.Helper()
	byteCounts := sumBytesByPrefix(t, machine)
	require.Equal(t, 33, byteCounts["s"])
	require.Positive(t, byteCounts["t"])
	require.Zero(t, byteCounts["v"]+byteCounts["a"]+byteCounts["c"])
	meta := machine.MustGetMeta()
	require.Zero(t, meta.VolumeCounts)
	feed, err := machine.ReadFeed(0, meta.FeedVersion, 100)
	require.NoError(t, err)
	require.Empty(t, feed.Routes)
	known, err := machine.ListKnownVolumeIDs(0, 10)
	require.NoError(t, err)
	require.Len(t, feed.Dropped, 1)
	require.Equal(t, known, slices.Collect(feed.Dropped[0].IterateVolumes()))
}

func TestDroppedVolumeLeavesOnlyItsSummaryAndTombstones(t *testing.T) {
	f := newFixture(t)
	f.createDroppedVolume()
	requireOnlySummary(t, f.siteA)
}

func TestVolumeWithAShardOrAProvisionalLengthIsNotDropped(t *testing.T) {
	f := newFixture(t)
	provisional, withShards := f.createVolume(), f.createVolume()
	f.emptyVolume(provisional, false)
	f.siteA.MustApply(state.SealVolume{Volume: withShards, FinalLength: new(cluster.Sequence), IsExact: true})
	require.False(t, f.requestDrop(provisional))
	require.False(t, f.requestDrop(withShards))
}

func TestReturningShardOfADroppedVolumeIsRecordedUntilItIsRemoved(t *testing.T) {
	f := newFixture(t)
	open := f.createDroppedVolume()
	id, report := open.Volume.ID, open.GetReport(open.Shards[0])
	foreign := report
	foreign.Info.Salt++
	f.restartStore(1, 11, foreign)
	requireOnlySummary(t, f.siteA)

	f.restartStore(1, 21, report)
	pending, err := f.siteA.ListPendingWorkIDs(0, 10)
	require.NoError(t, err)
	require.Equal(t, []cluster.VolumeID{id}, pending)
	known, err := f.siteA.ListKnownVolumeIDs(0, 10)
	require.NoError(t, err)
	require.Equal(t, pending, known)

	f.siteA.MustApply(state.UpdateShard{Volume: id, Shard: open.Shards[0].GetKey(), Process: 21, IsRemoved: true})
	requireOnlySummary(t, f.siteA)
}

func TestLateSyncRecordDoesNotReopenADroppedVolume(t *testing.T) {
	f := newFixture(t)
	late := f.createDroppedVolume().VolumeSyncRecord
	f.siteA.MustApply(state.ImportSyncRecords{Sender: f.siteB.MustGetMeta().GetIdentity(), SyncRecords: metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{late}}})
	requireOnlySummary(t, f.siteA)
}

func TestSummaryNeverShortensAnotherVolumeWithItsID(t *testing.T) {
	f := newFixture(t)
	reissued := f.createDroppedVolume().VolumeSyncRecord
	reissued.Volume.Salt++
	records := metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{reissued}}
	result := f.siteA.Apply(state.ImportSyncRecords{Sender: f.siteB.MustGetMeta().GetIdentity(), SyncRecords: records})
	require.ErrorContains(t, result.Rejection, "issued twice")

	f.siteB.MustApply(state.ImportSyncRecords{Sender: f.siteA.MustGetMeta().GetIdentity(), SyncRecords: records})
	records.Volumes = []metadata.VolumeSyncRecord{f.siteA.MustGetVolume(reissued.Volume.ID).VolumeSyncRecord}
	f.siteB.MustApply(state.MergeBranch{Branch: f.siteB.MustGetMeta().GetIdentity(), SyncRecords: records})
	require.Equal(t, reissued, f.siteB.MustGetVolume(reissued.Volume.ID).VolumeSyncRecord)
}

func TestRebuiltDirectoryImportsSummariesAndRecordsInAnyOrder(t *testing.T) {
	f := newFixture(t)
	ids := []cluster.VolumeID{f.createDroppedVolume().Volume.ID, f.createVolume(), f.createDroppedVolume().Volume.ID, f.createVolume()}
	for seed, pageBytes := range []int{1, 3000, 1 << 20} {
		rebuilt := statetest.NewMachine(t, cluster.SiteB, byte(10+seed))
		f.siteA.SendScan(rebuilt, pageBytes)
		for _, id := range ids {
			require.Equal(t, f.siteA.MustGetVolume(id).VolumeSyncRecord, rebuilt.MustGetVolume(id).VolumeSyncRecord)
		}
		recorded, err := rebuilt.ListVolumeIDs(0, 10)
		require.NoError(t, err)
		require.Equal(t, []cluster.VolumeID{ids[1], ids[3]}, recorded)
	}
}

// Site a is rolled back, issues an ID again, and drops that volume before it imports the first one.
func TestVolumeThatReplacesASummaryKeepsItsRoute(t *testing.T) {
	f := newFixture(t)
	first := f.createDroppedVolume().VolumeSyncRecord
	first.Volume.Salt++
	neighbourID := f.createDroppedVolume().Volume.ID
	f.siteA.MustApply(state.NewBeginEpoch())
	f.siteA.MustApply(state.RotateIncarnation{Previous: f.siteA.MustGetMeta().Incarnation, Key: statetest.NewMachine(t, cluster.SiteA, 10).MustGetMeta().Keys[0]})
	f.siteA.MustApply(state.ImportSyncRecords{Sender: f.siteB.MustGetMeta().GetIdentity(), SyncRecords: metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{first}}})
	require.Equal(t, first, f.siteA.MustGetVolume(first.Volume.ID).VolumeSyncRecord)

	feed, err := f.siteA.ReadFeed(0, f.siteA.MustGetMeta().FeedVersion, 100)
	require.NoError(t, err)
	require.Len(t, feed.Routes, 1)
	require.Equal(t, []cluster.VolumeID{neighbourID}, slices.Collect(feed.Dropped[0].IterateVolumes()))
}
