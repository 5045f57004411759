package directory_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// replaceDirectory bootstraps the site's directory again, as the command would have done bootstrapAge ago.
func (s *testSite) replaceDirectory(bootstrapAge time.Duration) {
	s.stopDirectory()
	s.bootstrapDirectory()
	s.stopDirectory()
	for _, member := range s.members {
		require.NoError(s.t, directory.RecordBootstrapTime(member.options.FileSystem, member.options.DataDirectory, time.Now().Add(-bootstrapAge)))
		s.startMember(member)
	}
}

func (s *testSite) fetchKeys() (response protocol.GetKeysResponse) {
	waittest.WaitUntil(s.t, "the directory serves its keys", func() bool {
		var err error
		response, err = callSite(s, protocol.GetKeys, protocol.Empty{})
		return err == nil
	})
	return response
}

// isKeyDeniedAfterBootstrap replaces both directories while all stores are stopped.
func isKeyDeniedAfterBootstrap(t *testing.T, bootstrapAge time.Duration) (isDenied bool) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		incarnation := siteA.nodes[0].writeVolume().ID.GetIncarnation()
		require.False(t, siteA.fetchKeys().MayLackEarlierKeys, "a new cluster")
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		siteB.stopDirectory()
		siteA.replaceDirectory(bootstrapAge)
		siteB.replaceDirectory(bootstrapAge)
		for _, site := range []*testSite{siteA, siteB} {
			response := site.fetchKeys()
			isDenied = isDenied || !response.MayLackEarlierKeys && !slices.Contains(response.LostKeys, incarnation)
		}
	})
	return isDenied
}

func TestNewDirectoriesDenyNoKeyOfStoppedStores(t *testing.T) {
	require.False(t, isKeyDeniedAfterBootstrap(t, 0))
}

func TestKeyOfStoresThatStayStoppedIsNeverDenied(t *testing.T) {
	require.False(t, isKeyDeniedAfterBootstrap(t, 8*24*time.Hour))
}

func TestEarlierKeysStayPossibleUntilAnOperatorConfirmsANewCluster(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteB.stopDirectory()
		siteA.replaceDirectory(0)
		siteB.replaceDirectory(0)
		siteA.awaitImport()
		time.Sleep(settlingTime)
		siteA.stopDirectory()
		require.NoError(t, os.Remove(filepath.Join(siteA.members[0].options.DataDirectory, "bootstrapped")))
		siteA.startMembers(siteA.members)
		require.True(t, siteA.fetchKeys().MayLackEarlierKeys, "a member that has joined later")

		siteA.nodes[0].writeVolume()
		siteB.replaceDirectory(0)
		siteB.awaitImport()
		time.Sleep(settlingTime)
		require.NotZero(t, siteB.getStatus().RebuiltUnix)
		require.True(t, siteB.fetchKeys().MayLackEarlierKeys, "a directory that was rebuilt from such a one")

		mustCall(siteA, protocol.ConfirmNewCluster, protocol.Empty{})
		require.False(t, siteA.fetchKeys().MayLackEarlierKeys)
	})
}

// The execution equals a restart of both sites at the time of the copies.
func TestKeyThatBothDirectoriesLoseByARollbackIsNeverDenied(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		siteA.nodes[0].writeVolume()
		rollBackA, rollBackB := siteA.copyDisks(siteA.members), siteB.copyDisks(siteB.members)
		siteA.replaceDirectory(0)
		siteA.awaitImport()
		incarnation := siteA.nodes[0].writeVolume().ID.GetIncarnation()
		for _, node := range slices.Concat(siteA.nodes, siteB.nodes) {
			node.stop()
		}
		rollBackA()
		rollBackB()
		siteB.startMembers(siteB.members)
		siteA.startMembers(siteA.members)
		for _, site := range []*testSite{siteA, siteB} {
			mustCall(site, protocol.ConfirmDisks, protocol.Empty{})
		}
		response := siteA.fetchKeys()
		hasKey := slices.ContainsFunc(response.Keys, func(key cluster.Key) bool { return key.GetIncarnation() == incarnation })
		knownbug.ExpectFailure(t, "bootstrap-denies-ids-of-stopped-holders", func(t require.TestingT) {
			require.True(t, hasKey || response.MayLackEarlierKeys || slices.Contains(response.LostKeys, incarnation))
		})
	})
}

func TestRebuiltDirectoryLacksNoEarlierKey(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		site.nodes[0].writeVolume()
		site.replaceDirectory(0)
		require.False(t, site.fetchKeys().MayLackEarlierKeys)
		time.Sleep(settlingTime)
		require.False(t, site.fetchKeys().MayLackEarlierKeys, "after the commit")
	})
}

func TestRestoredDirectoryReportsSkippedStoresWithItsKeysUntilTheyReturn(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startUpgradedCluster(t, 1)
		restoreBackup, nodes := siteB.saveBackup(), slices.Concat(siteA.nodes, siteB.nodes)
		for _, node := range nodes {
			node.stop()
		}
		restoreBackup()
		require.True(t, siteA.fetchKeys().HasSkippedStores)
		for _, node := range nodes {
			node.startProcess()
		}
		waittest.WaitUntil(t, "no store is skipped", func() bool { return !siteA.fetchKeys().HasSkippedStores && !siteB.fetchKeys().HasSkippedStores })
	})
}
