package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	isDenied := isKeyDeniedAfterBootstrap(t, 8*24*time.Hour)
	knownbug.ExpectFailure(t, "bootstrap-denies-ids-of-stopped-holders", func(t require.TestingT) { require.False(t, isDenied) })
}

func TestRebuiltDirectoryLacksNoEarlierKey(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		site.nodes[0].writeVolume()
		site.replaceDirectory(0)
		require.False(t, site.fetchKeys().MayLackEarlierKeys)
	})
}
