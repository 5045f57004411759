package state_test

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
)

func TestNewDiskReplacesNoneWhileAPathIsUnmounted(t *testing.T) {
	f := newFixture(t)
	f.siteA.MustApply(state.RegisterNode{Node: cluster.Node{Name: "one", Process: 9, Disks: []cluster.DiskID{9}}, HasRefusedDisks: true})
	disks, err := f.siteA.ListDisks()
	require.NoError(t, err)
	require.True(t, disks[0].Detached)
	require.False(t, disks[0].Abandoned)
}

func TestDisksAndCopyLinksSurviveARebuildUntilTheCopiesExpire(t *testing.T) {
	siteA, siteB := statetest.NewPair(t)
	siteA.AddStore("one", 1, 1)
	siteA.MustApply(state.RaiseClusterVersion{Version: cluster.Version3})
	siteA.AddStore("two", 2, 2)
	volume := siteA.MustApply(state.CreateVolume{Volume: cluster.Volume{ExpiresUnix: 1}}).Volume
	var links []metadata.CopyLink
	for sequence := range cluster.Sequence(3) {
		chunk := objectid.ID{Needle: cluster.NeedleKey{Volume: volume, Sequence: sequence}, MediaCode: 1, ExpiresUnix: 1}
		links = append(links, metadata.CopyLink{Object: cluster.NeedleKey{Volume: 7}, CopyID: chunk.FormatUnsigned()})
	}
	listLinks := func(machine *statetest.Machine) []metadata.CopyLink {
		listed, err := machine.ListCopyLinks(7, roaring.BitmapOf(0))
		require.NoError(t, err)
		return listed
	}
	siteA.MustApply(state.DeleteNeedles{CopyLinks: links})
	siteA.MustApply(state.VoteForExpiry{Volume: volume})
	siteA.SendOutbox(siteB)

	rebuilt := statetest.NewMachine(t, cluster.SiteA, 3)
	siteB.SendScan(rebuilt, 1)
	require.Equal(t, links, listLinks(rebuilt))
	disks, err := rebuilt.ListKnownDiskIDs(cluster.SiteA)
	require.NoError(t, err)
	require.Equal(t, []cluster.DiskID{1, 2}, disks)

	siteB.MustApply(state.VoteForExpiry{Volume: volume})
	siteB.MustApply(state.ReviseVolume{Volume: volume, Revision: siteB.MustGetVolume(volume).Revision, Empty: true, Drops: true})
	require.Empty(t, listLinks(siteB))
}

func TestMergedTombstoneStaysWithinItsFoldInterval(t *testing.T) {
	const deleteCount = 1000
	machine, _ := statetest.NewPair(t)
	firstUnix := machine.Now.Unix()
	for sequence := range cluster.Sequence(deleteCount) {
		machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: sequence}}))
		machine.Now = machine.Now.Add(time.Minute)
	}
	for sequence := range int64(deleteCount) {
		deleteUnix := firstUnix + 60*sequence
		startUnix, endUnix := state.GetFoldInterval(deleteUnix, machine.Now.Unix())
		_, inInterval, err := machine.GetTrash(0, deleteUnix, endUnix-1)
		require.NoError(t, err)
		require.True(t, inInterval.Contains(uint32(sequence)))
		require.GreaterOrEqual(t, firstUnix+60*int64(inInterval.Minimum()), startUnix)
	}
}
