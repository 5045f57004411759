package directory_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (s *testSite) startMembers(members []*testMember) {
	for _, member := range members {
		s.startMember(member)
	}
}

func stopMembers(members []*testMember) {
	for _, member := range members {
		member.stop()
	}
}

// copyDisks restarts members. The returned function stops them, and gives them their disks as of that restart.
func (s *testSite) copyDisks(members []*testMember) (rollBack func()) {
	stopMembers(members)
	paths := make([]string, len(members))
	for index, member := range members {
		paths[index] = s.t.TempDir()
		require.NoError(s.t, os.CopyFS(paths[index], os.DirFS(member.options.DataDirectory)))
	}
	s.startMembers(members)
	return func() {
		stopMembers(members)
		for index, member := range members {
			member.options.DataDirectory = paths[index]
		}
	}
}

// awaitMarks waits until the other site has trimmed its outbox, and so will not send its sync records to s again.
func (s *testSite) awaitMarks() {
	_, cursor := s.requestLease(protocol.Subscription{}, waitTimeout)
	peer := s.sites[s.site.GetPeer()]
	client := rpc.NewDirectoryClient(s.network.NewClient(s.site, cluster.DirectoryRole), peer.site, peer.addresses)
	waittest.WaitUntil(s.t, "the other site has committed its mark", func() bool {
		response, err := rpc.CallDirectory(s.t.Context(), client, protocol.DescribeDirectory, cursor.Incarnation)
		return err == nil && response.Confirmed.Version == response.Identity.Version
	})
}

// requestLease asks the first member once.
func (s *testSite) requestLease(subscription protocol.Subscription, timeout time.Duration) (isGranted bool, cursor metadata.Cursor) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request := protocol.RenewLeaseRequest{Session: cluster.NewRandomID[uint64](), Subscribe: []protocol.Subscription{subscription}}
	response, _ := rpc.Call(ctx, s.client.Client, cluster.Endpoint{Site: s.site, Address: s.addresses[0]}, protocol.RenewLease, request)
	return response.Granted, response.Cursor
}

// requireFirstLease fails if the first lease that s grants lacks one of the expected tombstones.
func (s *testSite) requireFirstLease(volume cluster.VolumeID, expected ...uint32) {
	s.t.Helper()
	actual, _ := s.leaseTombstones(s.client.Client, protocol.Subscription{Volume: volume})
	require.Equal(s.t, expected, actual, "tombstones in site %s", s.site)
}

func (s *testSite) awaitTombstones(volume cluster.VolumeID, expected ...uint32) {
	s.t.Helper()
	waittest.WaitUntil(s.t, "site "+s.site.String()+" has the expected tombstones", func() bool {
		actual, _ := s.leaseTombstones(s.client.Client, protocol.Subscription{Volume: volume})
		return slices.Equal(expected, actual)
	})
}

// branchHistory deletes needle 1 on three members. It leaves the first of those stopped, and starts the other two
// from old disks, together with the two that were down.
func (s *testSite) branchHistory(volume cluster.VolumeID, beforeStart func()) {
	stopMembers(s.members[3:])
	rollBack := s.copyDisks(s.members[1:3])
	s.sites[s.site.GetPeer()].deleteRange(volume, 1, 2)
	s.awaitMarks()
	stopMembers(s.members[:1])
	rollBack()
	beforeStart()
	s.startMembers(s.members[1:])
}

func TestRolledBackMinorityGrantsNothingBeforeItsImport(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 5, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.branchHistory(volume, func() {})
		siteA.requireFirstLease(volume, 1)
		require.NotEqual(t, volume.GetIncarnation(), siteA.nodes[0].openVolume().ID.GetIncarnation())

		siteA.startMember(siteA.members[0])
		siteA.awaitStatus("the member of the abandoned branch votes again", func(status protocol.SiteStatus) bool {
			members := status.Directory.Members
			return len(members) == 5 && !slices.ContainsFunc(members, func(member protocol.DirectoryMember) bool { return !member.Live || !member.Voter })
		})
	})
}

// The failure model: tombstones survive if only a minority of one site's directory has lost or rolled back its disk.
func TestLastMemberWithATombstoneRestoresItInBothSites(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 5, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.branchHistory(volume, func() {
			siteB.stopDirectory()
			siteB.bootstrapDirectory()
		})
		siteA.deleteRange(volume, 2, 3)
		siteB.requireFirstLease(volume, 2)
		siteA.startMember(siteA.members[0])
		siteA.awaitTombstones(volume, 1, 2)
		siteB.awaitTombstones(volume, 1, 2)
	})
}

func TestRolledBackDirectoryImportsTheUnionAndReissuesNoID(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.isCut.Store(true)
		_, err := callSite(siteA, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: []cluster.NeedleKey{{Volume: volume, Sequence: 1}}})
		require.Equal(t, errcode.LinkDown, errcode.GetCode(err))
		rollBack, rollBackAgain := siteA.copyDisks(siteA.members), siteA.copyDisks(siteA.members)
		siteA.isCut.Store(false)
		siteA.deleteRange(volume, 2, 3)
		lost := siteA.nodes[0].writeVolume()

		// The second rollback returns to an incarnation that has ended, which is no replacement.
		for index, rollBackDisks := range []func(){rollBack, rollBackAgain} {
			rollBackDisks()
			siteA.startMembers(siteA.members)
			siteA.requireFirstLease(volume, []uint32{1, 2, 3}[:2+index]...)
			require.Equal(t, lost, siteA.awaitVolume(lost.ID, "replicated").Volume)
			require.NotEqual(t, lost.ID.GetIncarnation(), siteA.nodes[0].openVolume().ID.GetIncarnation())
			siteB.deleteRange(volume, 3, 4)
		}
	})
}

func TestDirectoriesThatAreBothRolledBackExchangeTheirStates(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		rollBackA := siteA.copyDisks(siteA.members)
		siteA.deleteRange(volume, 1, 2)
		rollBackB := siteB.copyDisks(siteB.members)
		_, storeCursor := siteB.requestLease(protocol.Subscription{}, waitTimeout)
		siteB.deleteRange(volume, 1, 2)
		_, storeCursor = siteB.requestLease(protocol.Subscription{Cursor: storeCursor}, waitTimeout)
		rollBackA()
		rollBackB()
		siteB.startMembers(siteB.members)
		isGranted, _ := siteB.requestLease(protocol.Subscription{Volume: volume, Cursor: storeCursor}, waitTimeout)
		require.False(t, isGranted)
		siteB.awaitStatus("site b has a new incarnation", func(status protocol.SiteStatus) bool { return !status.Directory.Imported })
		siteA.startMembers(siteA.members)
		siteA.requireFirstLease(volume, 1)
		siteB.requireFirstLease(volume, 1)
	})
}

func TestHeartbeatRevealsARollbackWhileTheLinkIsCut(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		rollBack := siteA.copyDisks(siteA.members)
		siteB.deleteRange(volume, 1, 2)
		_, storeCursor := siteA.requestLease(protocol.Subscription{}, waitTimeout)
		rollBack()
		siteA.isCut.Store(true)
		siteA.startMembers(siteA.members)
		mustCall(siteA, protocol.ConfirmDisks, protocol.Empty{}) // by mistake
		siteA.requireFirstLease(volume)
		// After two more epochs the directory's version exceeds the store's.
		for range 2 {
			siteA.copyDisks(siteA.members)
			siteA.getStatus()
		}

		_, err := rpc.Call(t.Context(), siteA.client.Client, siteA.members[0].options.Endpoint, protocol.Heartbeat, protocol.HeartbeatRequest{Cursor: storeCursor})
		require.ErrorContains(t, err, "not in this history")
		siteA.awaitStatus("the finding is committed", func(status protocol.SiteStatus) bool { return !status.Directory.Imported })
		_, err = callSite(siteA, protocol.ConfirmDisks, protocol.Empty{})
		require.ErrorContains(t, err, "needs the other site")
		isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume}, waitTimeout)
		require.False(t, isGranted)
		siteA.isCut.Store(false)
		siteA.requireFirstLease(volume, 1)
	})
}

func TestReplacedDirectoryStopsForGood(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume, member := siteA.nodes[0].openVolume().ID, siteA.members[0]
		restoreOldDisks, restoreOlderDisks := siteA.copyDisks(siteA.members), siteA.copyDisks(siteA.members)
		siteA.getStatus()
		_, storeCursor := siteA.requestLease(protocol.Subscription{}, waitTimeout)
		siteA.stopDirectory()
		siteA.bootstrapDirectory()
		siteB.deleteRange(volume, 1, 2)
		successor, successorDisk := siteA.getStatus().Directory.Incarnation, member.options.DataDirectory
		member.allowedErr = state.ErrReplaced

		for index, restoreDisks := range []func(){restoreOldDisks, restoreOlderDisks} {
			restoreDisks()
			siteA.isCut.Store(index == 1)
			siteA.startMember(member)
			if index == 1 { // a new incarnation of the replaced directory must not displace the successor
				siteA.requestLease(protocol.Subscription{Cursor: storeCursor}, waitTimeout)
				siteA.awaitStatus("the old directory has a new incarnation", func(status protocol.SiteStatus) bool { return !status.Directory.Imported })
				siteA.isCut.Store(false)
			}
			waittest.WaitUntil(t, "the member has stopped", func() bool {
				isGranted, _ := siteA.requestLease(protocol.Subscription{Volume: volume}, time.Second)
				require.False(t, isGranted)
				_, err := rpc.Call(t.Context(), siteB.network.NewClient(siteB.site, cluster.DirectoryRole), member.options.Endpoint, protocol.DescribeDirectory, 0)
				return err != nil && strings.Contains(err.Error(), state.ErrReplaced.Error())
			})
			member.stop()
			options := member.options
			options.Client = siteA.network.NewClient(siteA.site, cluster.DirectoryRole)
			_, err := directory.Open(options)
			require.ErrorContains(t, err, "has been replaced")
		}
		member.options.DataDirectory = successorDisk
		siteA.startMember(member)
		siteA.deleteRange(volume, 2, 3)
		require.Equal(t, successor, siteA.getStatus().Directory.Incarnation)
	})
}

func TestDigestsRestoreATombstoneThatNoMarkCovers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.deleteRange(volume, 1, 2)
		// Site b imports a tombstone that site a does not have, and an import never enters the outbox.
		clients := [2]*rpc.Client{siteA.network.NewClient(siteA.site, cluster.DirectoryRole), siteA.network.NewClient(siteB.site, cluster.DirectoryRole)}
		sender, err := rpc.Call(t.Context(), clients[siteB.site], siteA.members[0].options.Endpoint, protocol.DescribeDirectory, 0)
		require.NoError(t, err)
		syncRecords := metadata.SyncRecords{Tombstones: state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: volume, Sequence: 9}}).Tombstones}
		_, err = rpc.Call(t.Context(), clients[siteA.site], siteB.members[0].options.Endpoint, protocol.PushSyncRecords, metadata.SyncBatch{Sender: sender.Identity, SyncRecords: syncRecords})
		require.NoError(t, err)
		siteA.awaitTombstones(volume, 1, 9)
	})
}

func TestThreeMembersRestartByThemselvesWhileTheOtherSiteAnswers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, _ := startCluster(t, newTestConfig(), 5, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.stopDirectory()
		siteA.startMembers(siteA.members[2:])
		siteA.deleteRange(volume, 1, 2)
		require.Equal(t, volume.GetIncarnation(), siteA.getStatus().Directory.Incarnation, "nothing was lost, so nothing is imported")
	})
}

func TestForcedRecoveryWithoutTheOtherSiteKeepsTheNewestLog(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 5, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.members[4].stop()
		siteA.deleteRange(volume, 1, 2)
		siteA.awaitMarks()
		siteB.stopDirectory()
		require.Error(t, consensus.ForceRecovery(siteA.members[3].options.DataDirectory), "the member is running")
		siteA.stopDirectory()
		require.Error(t, consensus.ForceRecovery(t.TempDir()), "the disk is empty")

		require.NoError(t, consensus.ForceRecovery(siteA.members[4].options.DataDirectory))
		siteA.members[2].options.DataDirectory = t.TempDir()
		siteA.startMembers(siteA.members[2:])
		mustCall(siteA, protocol.ConfirmDisks, protocol.Empty{})
		siteA.requireFirstLease(volume, 1)
	})
}

func TestBackupNeedsNeitherTheOtherSiteNorARunningMember(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		volume := siteA.nodes[0].openVolume().ID
		siteA.deleteRange(volume, 1, 3)
		siteB.stopDirectory()
		client := siteA.network.NewClient(siteA.site, cluster.DirectoryRole)
		own, peer := rpc.NewDirectoryClient(client, siteA.site, siteA.addresses), rpc.NewDirectoryClient(client, siteB.site, siteB.addresses)
		var files [2]bytes.Buffer
		running, err := backup.Save(t.Context(), own, peer, &files[0])
		require.NoError(t, err)
		siteA.stopDirectory()
		stopped, err := backup.SaveFromDisk(siteA.members[0].options.DataDirectory, nil, client.GetIdentity(), &files[1])
		require.NoError(t, err)
		require.EqualExportedValues(t, backup.Totals{KeyCount: 2, VolumeCount: 1, UnlistedSite: new(siteB.site), ClusterVersion: cluster.NewestVersion}, running)
		require.EqualExportedValues(t, running, stopped)

		for _, file := range files {
			require.NoError(t, backup.AppendEnd(&file, nil))
			header, _, err := backup.Describe(bytes.NewReader(file.Bytes()))
			require.NoError(t, err)
			require.NotZero(t, header.Cursors[siteB.site].Version)
			siteB.bootstrapDirectory()
			_, err = backup.Restore(t.Context(), backup.RestoreOptions{Lost: own, Target: peer, File: bytes.NewReader(file.Bytes()), SkippedStores: []string{"a-0", "a-1", "b-0", "b-1"}})
			require.NoError(t, err)
			siteB.requireFirstLease(volume, 1, 2)
			siteB.stopDirectory()
		}
	})
}
