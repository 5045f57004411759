package directory_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestRolledBackDirectoryReadsTheOutboxOfALeaderlessSite(t *testing.T) {
	siteA, siteB := startUpgradedCluster(t, 3)
	volume := siteA.nodes[0].openVolume().ID
	// A takedown leaves the state of a delete whose mark was not committed before site a lost it.
	siteA.stopDirectory()
	mustCall(siteB, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{{Volume: volume, Sequence: 1}}})
	survivor := siteB.members[0].options.Endpoint
	waittest.WaitUntil(t, "the surviving member has applied the tombstone", func() bool {
		response, _ := rpc.Call(context.Background(), siteB.client.Client, survivor, protocol.LookupNeedle, cluster.NeedleKey{Volume: volume, Sequence: 1})
		return response.Deleted
	})
	siteB.stopDirectory()
	siteB.startMember(siteB.members[0])
	siteA.startMembers(siteA.members)
	siteA.requireFirstLease(volume, 1)
}

// Each case equals an honest restart of site a, after which it has to grant. See journal/bug-isolated-rollback-serves-deleted.md.
func TestOldDisksWithoutAWitnessGrantNoStaleLease(t *testing.T) {
	t.Parallel()
	cases := map[string]func(siteA, siteB *testSite, volume cluster.VolumeID){
		"isolated-rollback-serves-deleted": func(siteA, siteB *testSite, volume cluster.VolumeID) {
			siteB.deleteRange(volume, 1, 2)
			siteA.isCut.Store(true)
		},
		"isolated-replaced-site-serves-deleted": func(siteA, siteB *testSite, volume cluster.VolumeID) {
			siteA.stopDirectory()
			siteA.bootstrapDirectory()
			siteB.deleteRange(volume, 1, 2)
			siteA.isCut.Store(true)
		},
		"both-rollbacks-serve-deleted": func(siteA, siteB *testSite, volume cluster.VolumeID) {
			rollBack := siteB.copyDisks(siteB.members)
			siteB.deleteRange(volume, 1, 2)
			siteA.stopDirectory()
			rollBack()
			siteB.startMembers(siteB.members)
		},
	}
	for name, loseWitnesses := range cases {
		t.Run(name, func(t *testing.T) {
			siteA, siteB := startUpgradedCluster(t, 1)
			volume := siteA.nodes[0].openVolume().ID
			rollBack := siteA.copyDisks(siteA.members)
			loseWitnesses(siteA, siteB, volume)
			rollBack()
			siteA.startMembers(siteA.members)
			leased, _ := siteA.leaseTombstones(siteA.client.Client, protocol.Subscription{Volume: volume})
			knownbug.ExpectFailure(t, "isolated-rollback-serves-deleted", func(t require.TestingT) { require.Equal(t, []uint32{1}, leased) })
		})
	}
}

func TestDirectoriesThatRestartTogetherWaitForTheStoresMarks(t *testing.T) {
	siteA, siteB := startUpgradedCluster(t, 1)
	volume := siteA.nodes[0].openVolume().ID
	siteA.stopDirectory()
	siteB.stopDirectory()
	startedAt := time.Now()
	siteB.startMembers(siteB.members)
	siteA.startMembers(siteA.members)
	siteA.requireFirstLease(volume)
	require.Greater(t, time.Since(startedAt), 4*protocol.HeartbeatInterval)
}

func TestStaleMemberOfTheOtherSiteVerifiesNoRollback(t *testing.T) {
	siteA, siteB := startUpgradedCluster(t, 5)
	volume := siteA.nodes[0].openVolume().ID
	siteB.members[0].stop()
	rollBack := siteA.copyDisks(siteA.members)
	siteB.deleteRange(volume, 1, 2)
	siteA.awaitMarks()
	current := siteB.findLeader()
	rollBack()
	siteB.stopDirectory()
	siteB.startMembers([]*testMember{siteB.members[0], current})
	siteA.startMembers(siteA.members)
	waittest.WaitUntil(t, "site a has found its rollback", func() bool {
		isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume}, time.Second)
		require.False(t, isGranted)
		return !siteA.getStatus().Directory.Imported
	})
}
