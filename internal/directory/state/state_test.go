package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

// fixture is two sites. Store i of a site has the name of that index, process i and disk i.
type fixture struct {
	*testing.T
	siteA, siteB *statetest.Machine
	shardCount   cluster.ShardID
}

var storeNames = []string{"", "one", "two", "three"}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t}
	f.siteA, f.siteB = statetest.NewPair(t)
	for index := 1; index < len(storeNames); index++ {
		f.siteA.AddStore(storeNames[index], cluster.ProcessID(index), cluster.DiskID(index))
		f.siteB.AddStore(storeNames[index], cluster.ProcessID(index), cluster.DiskID(index))
	}
	return f
}

// createVolume places a volume on stores one and two of each site.
func (f *fixture) createVolume() cluster.VolumeID {
	volume := cluster.Volume{Salt: 7}
	for site := range volume.WriteReplicas {
		for index := range volume.WriteReplicas[site] {
			f.shardCount++
			volume.WriteReplicas[site][index] = cluster.WriteReplica{Shard: f.shardCount, Disk: cluster.DiskID(index + 1), Process: cluster.ProcessID(index + 1)}
		}
	}
	return f.siteA.MustApply(state.CreateVolume{Volume: volume}).Volume
}

func (f *fixture) closeWriteReplicas(id cluster.VolumeID) (reports []metadata.ShardReport) {
	volume := f.siteA.MustGetVolume(id)
	for _, stored := range volume.Shards {
		report := volume.GetReport(stored)
		report.Open, report.End, report.SizeBytes = false, 10, 1000
		f.siteA.MustApply(state.ReportShards{Process: cluster.ProcessID(stored.Disk), Disk: stored.Disk, Shards: []metadata.ShardReport{report}})
		reports = append(reports, report)
	}
	return reports
}

// startMove starts a job that replaces the shard on store one by one on store three, and returns its commit.
func (f *fixture) startMove(id cluster.VolumeID) state.CommitJob {
	volume := f.siteA.MustGetVolume(id)
	f.shardCount++
	job := state.Job{
		ID: cluster.JobID(f.shardCount), Generation: 1, NeedleCount: 10,
		Targets: []metadata.JobTarget{{Process: 3, Disk: 3, Shard: f.shardCount}}, Replaces: []cluster.ShardID{volume.Shards[0].ID},
	}
	f.siteA.MustApply(state.StartJob{Volume: id, Revision: volume.Revision, Job: job})
	info := cluster.ShardInfo{Volume: id, Shard: f.shardCount, Salt: 7, Generation: 1}
	return state.CommitJob{Volume: id, Job: job.ID, Shards: []metadata.ShardReport{{Info: info, Disk: 3, End: 10, SizeBytes: 900}}}
}

func (f *fixture) restartStore(index int, process cluster.ProcessID, inventory ...metadata.ShardReport) {
	disk := cluster.DiskID(index)
	f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: storeNames[index], Process: process, Disks: []cluster.DiskID{disk}}})
	changed, lost, err := f.siteA.DiffInventory(disk, inventory, 0)
	require.NoError(f, err)
	f.siteA.MustApply(state.ReportShards{Process: process, Disk: disk, Shards: changed, Lost: lost, CompletesInventory: true})
}

func (f *fixture) listRetiredDisks(id cluster.VolumeID) (disks []cluster.DiskID) {
	for _, stored := range f.siteA.MustGetVolume(id).Shards {
		if stored.Retired {
			disks = append(disks, stored.Disk)
		}
	}
	return disks
}

func (f *fixture) getRouteDisks(id cluster.VolumeID) []cluster.DiskID {
	return f.siteA.MustGetVolume(id).GetRoute().Disks
}

func newSeal(id cluster.VolumeID, length cluster.Sequence) state.SealVolume {
	return state.SealVolume{Volume: id, FinalLength: &length, IsExact: true}
}

func requireConflict(t *testing.T, result state.Result) {
	t.Helper()
	require.Equal(t, errcode.Conflict, errcode.GetCode(result.Rejection), "rejection is %v", result.Rejection)
}

func TestExactLengthsMergeByMinimumWithoutEcho(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.SendOutbox(f.siteB)
	f.siteA.MustApply(newSeal(id, 12))
	f.siteB.MustApply(newSeal(id, 10))
	f.siteA.SendOutbox(f.siteB)
	f.siteB.SendOutbox(f.siteA)
	for _, site := range []*statetest.Machine{f.siteA, f.siteB} {
		site.MustApply(newSeal(id, 11))
		require.EqualValues(t, 10, site.MustGetVolume(id).FinalLength)
		require.Equal(t, site.MustGetMeta().OutboxStart, site.MustGetMeta().OutboxEnd)
	}
}

func TestJobRetiresShardsOnlyWhenItCommits(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	writeReplicas := f.closeWriteReplicas(id)
	f.siteA.MustApply(newSeal(id, 10))
	commit := f.startMove(id)
	require.Empty(t, f.listRetiredDisks(id))

	short := state.CommitJob{Volume: id, Job: commit.Job, Shards: []metadata.ShardReport{commit.Shards[0]}}
	short.Shards[0].End = 9
	requireConflict(t, f.siteA.Apply(short))
	requireConflict(t, f.siteA.Apply(state.CommitJob{Volume: id, Job: commit.Job}))
	f.siteA.MustApply(commit)
	f.siteA.MustApply(state.AbortJob{Volume: id, Job: commit.Job}) // follows a commit whose outcome was unknown
	require.Equal(t, []cluster.DiskID{2, 3}, f.getRouteDisks(id))
	require.Equal(t, []cluster.DiskID{1}, f.listRetiredDisks(id))

	removed := state.UpdateShard{Volume: id, Shard: state.ShardKey{Shard: writeReplicas[0].Info.Shard, Disk: 1}, Process: 1, IsRemoved: true}
	f.siteA.MustApply(removed)
	require.Len(t, f.siteA.MustGetVolume(id).Shards, 2)
	f.restartStore(1, 11, writeReplicas[0]) // the disk was rolled back
	requireConflict(t, f.siteA.Apply(removed))
	require.Equal(t, []cluster.DiskID{2, 3, 1}, f.getRouteDisks(id))
}

func TestLongerShardRaisesAProvisionalLengthInBothSites(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence)})
	f.siteA.MustApply(state.ReviseVolume{Volume: id, Revision: f.siteA.MustGetVolume(id).Revision, Empty: true})
	f.closeWriteReplicas(id)
	f.siteA.SendOutbox(f.siteB)
	require.False(t, f.siteA.MustGetVolume(id).Empty)
	require.EqualValues(t, 10, f.siteB.MustGetVolume(id).FinalLength)
}

func TestImportedProvisionalLengthIsRaisedAndSentBack(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.closeWriteReplicas(id)
	f.siteA.SendOutbox(f.siteB)
	f.siteB.MustApply(state.SealVolume{Volume: id, FinalLength: new(cluster.Sequence(3))})
	f.siteB.SendOutbox(f.siteA)
	f.siteA.SendOutbox(f.siteB)
	require.EqualValues(t, 10, f.siteB.MustGetVolume(id).FinalLength)
}

func TestJobCannotCommitAfterItsTargetRestarts(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.MustApply(newSeal(id, 10))
	commit := f.startMove(id)
	f.restartStore(3, 13, commit.Shards[0])
	requireConflict(t, f.siteA.Apply(commit))
	f.siteA.MustApply(state.AbortJob{Volume: id, Job: commit.Job})
	require.Equal(t, []cluster.DiskID{1, 2}, f.getRouteDisks(id))
	require.Equal(t, []cluster.DiskID{3}, f.listRetiredDisks(id))
}

func TestShardIsAdoptedOnAnotherDiskOrWithoutASalt(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	unreadable := metadata.ShardReport{Info: cluster.ShardInfo{Volume: id, Shard: 98}, Damaged: true}
	foreign := metadata.ShardReport{Info: cluster.ShardInfo{Volume: id, Shard: 99, Salt: 8}}
	f.restartStore(3, 13, f.closeWriteReplicas(id)[0], unreadable, foreign)
	require.Equal(t, []state.ShardKey{{Shard: 1, Disk: 1}, {Shard: 2, Disk: 2}, {Shard: 1, Disk: 3}, {Shard: 98, Disk: 3}},
		state.ListShardKeys(f.siteA.MustGetVolume(id).Shards))
}

func TestStaleDecisionIsRejected(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.MustApply(newSeal(id, 10))
	volume := f.siteA.MustGetVolume(id)
	f.restartStore(2, 12)
	trim := state.TrimVolume{Volume: id, Revision: volume.Revision, Retire: []cluster.ShardID{volume.Shards[0].ID}}
	requireConflict(t, f.siteA.Apply(trim))
	requireConflict(t, f.siteA.Apply(state.StartJob{Volume: id, Revision: volume.Revision}))
}

func TestInventoryLosesAndAdoptsShardsButRemovesNone(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	reports := f.closeWriteReplicas(id)
	changed, lost, err := f.siteA.DiffInventory(1, reports[:1], 0)
	require.NoError(t, err)
	require.Empty(t, changed)
	require.Empty(t, lost)

	_, lost, err = f.siteA.DiffInventory(1, nil, ^metadata.BucketSet(0))
	require.NoError(t, err)
	require.Empty(t, lost, "copies in omitted buckets")

	foreign := metadata.ShardReport{Info: cluster.ShardInfo{Volume: 999, Shard: 999}, Disk: 1}
	f.restartStore(1, 11, foreign)
	require.Equal(t, []cluster.DiskID{2}, f.getRouteDisks(id))
	f.restartStore(1, 21, foreign, reports[0])
	require.Equal(t, []cluster.DiskID{2, 1}, f.getRouteDisks(id))
	require.Empty(t, f.listRetiredDisks(id))
	requireConflict(t, f.siteA.Apply(state.ReportShards{Process: 11, Disk: 1, CompletesInventory: true}))
}

func TestRepeatedInventoryLosesNoNewShard(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.restartStore(1, 1)
	require.Equal(t, []cluster.DiskID{1, 2}, f.getRouteDisks(id))
}

func TestWriteReplicaOfReplacedProcessIsNotRecorded(t *testing.T) {
	f := newFixture(t)
	f.restartStore(1, 11)
	require.Equal(t, []cluster.DiskID{2}, f.getRouteDisks(f.createVolume()))
}

func TestDiskMovesAndDisappears(t *testing.T) {
	f := newFixture(t)
	f.createVolume()
	f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: "three", Process: 13, Disks: []cluster.DiskID{1}}})
	f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: "two", Process: 12, Disks: []cluster.DiskID{4}}})
	disks, err := f.siteA.ListDisks()
	require.NoError(t, err)
	for index := range disks {
		disks[index].HashSum, disks[index].HasHashSum = 0, false // TestFormatIsPinned covers them
	}
	require.Equal(t, []state.Disk{
		{ID: 1, Node: "three", ShardCount: 1, OpenWeight: state.ActiveWeight},
		{ID: 2, Node: "two", Detached: true, Abandoned: true, ShardCount: 1, OpenWeight: state.ActiveWeight},
		{ID: 3, Node: "three", Detached: true},
		{ID: 4, Node: "two"},
	}, disks)
	requireConflict(t, f.siteA.Apply(state.RemoveNode{Node: "three"}))
	f.siteA.MustApply(state.RemoveNode{Node: "one"})
}

func TestDiskThatWasDetachedEarlierIsAbandoned(t *testing.T) {
	for name, command := range map[string]state.Command{
		"replacement": state.RegisterNode{Node: cluster.Node{Name: "one", Process: 9, Disks: []cluster.DiskID{9}}},
		"removal":     state.RemoveNode{Node: "one"},
	} {
		f := newFixture(t)
		f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: "one", Process: 7}})
		f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: "two", Process: 8}})
		f.siteA.MustApply(command)
		disks, err := f.siteA.ListDisks()
		require.NoError(t, err)
		require.Equal(t, []state.Disk{{ID: 1, Node: "one", Detached: true, Abandoned: true, HasHashSum: true}, {ID: 2, Node: "two", Detached: true, HasHashSum: true}}, disks[:2], name)
	}
}

func TestIndexesAndTotalsFollowVolumes(t *testing.T) {
	f := newFixture(t)
	open, moved := f.createVolume(), f.createVolume()
	f.closeWriteReplicas(moved)
	f.siteA.MustApply(newSeal(moved, 10))
	f.siteA.MustApply(f.startMove(moved))
	f.siteA.MustApply(state.UpdateShard{Volume: moved, Shard: f.siteA.MustGetVolume(moved).Shards[0].GetKey(), Process: 1, IsRemoved: true})

	pendingWork, err := f.siteA.ListPendingWorkIDs(0, 10)
	require.NoError(t, err)
	require.Equal(t, []cluster.VolumeID{open}, pendingWork)
	onFirstDisk, err := f.siteA.ListDiskVolumeIDs(1, 0, 10)
	require.NoError(t, err)
	require.Equal(t, []cluster.VolumeID{open}, onFirstDisk)
	disks, err := f.siteA.ListDisks()
	require.NoError(t, err)
	require.Equal(t, []int64{0, 1000, 900}, []int64{disks[0].StoredBytes, disks[1].StoredBytes, disks[2].StoredBytes})
	require.Equal(t, [state.ClassCount]int64{state.Unsealed: 1, state.Replicated: 1}, f.siteA.MustGetMeta().VolumeCounts)
}

func TestFeedPagesHoldTheLatestVersionOnce(t *testing.T) {
	f := newFixture(t)
	first := f.createVolume()
	for range 6 {
		f.createVolume()
	}
	f.siteA.MustApply(newSeal(first, 10))
	f.siteA.MustApply(f.startMove(first))
	until := f.siteA.MustGetMeta().FeedVersion
	var all protocol.FollowRoutesResponse
	for all.More = true; all.More; {
		page, err := f.siteA.ReadFeed(all.Cursor.Version, until, 3)
		require.NoError(t, err)
		page.Keys, page.Nodes, page.Routes = append(all.Keys, page.Keys...), append(all.Nodes, page.Nodes...), append(all.Routes, page.Routes...)
		all = page
	}
	require.Len(t, all.Keys, 2)
	require.Len(t, all.Nodes, 3)
	require.Len(t, all.Routes, 7)
	require.Equal(t, cluster.Route{Volume: first, Disks: []cluster.DiskID{2, 3}}, all.Routes[6])

	f.siteA.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: first}}))
	f.closeWriteReplicas(first + 1)
	require.Equal(t, until, f.siteA.MustGetMeta().FeedVersion, "neither a delete nor a closed original changes a route")
}
