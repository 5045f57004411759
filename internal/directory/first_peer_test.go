package directory_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (s *testSite) listPeerStandby(standby *testSite) {
	s.peerStandbysPath = filepath.Join(s.t.TempDir(), directory.PeerStandbysFileName)
	content, err := json.Marshal(directory.PeerStandbys{1: standby.addresses})
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(s.peerStandbysPath, content, 0o600))
}

// rebuildBesideReplacedSite starts an unfenced, replaced site b and a new directory of site a while the substitute is down.
func rebuildBesideReplacedSite(t *testing.T, namesSubstitute bool) (rebuilt, substitute *testSite) {
	a, replaced := startCluster(t, newTestConfig(), 1, 2)
	substitute = a.startStandby(cluster.SiteB)
	replaced.stopDirectory()
	a.substitutePeer(substitute)
	for _, n := range a.nodes {
		n.stop() // their heartbeats have the substitute's generation
	}
	a.stopDirectory()
	substitute.stopDirectory()
	if !namesSubstitute {
		a.sites[cluster.SiteB] = replaced
		a.listPeerStandby(substitute)
	}
	replaced.startMembers(replaced.members)
	a.bootstrapDirectory()
	time.Sleep(time.Minute)
	return a, substitute
}

func TestNewDirectoryImportsNothingFromASiteThatItsSettingsDoNotName(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		rebuilt, substitute := rebuildBesideReplacedSite(t, true)
		require.False(t, rebuilt.getStatus().Directory.Imported)
		substitute.startMembers(substitute.members)
		rebuilt.awaitStatus("the directory has imported", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
	})
}

func TestNewDirectoryImportsNothingFromAReplacedSiteThatItsSettingsName(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		rebuilt, substitute := rebuildBesideReplacedSite(t, false)
		require.False(t, rebuilt.getStatus().Directory.Imported)
		substitute.startMembers(substitute.members)
		time.Sleep(time.Minute)
		require.Equal(t, substitute.getStatus().Link.Up, rebuilt.getStatus().Directory.Imported)
	})
}

func TestUnusedStandbyDelaysARebuildOnlyWhileItIsListedAndSilent(t *testing.T) {
	t.Parallel()
	for name, endRefusal := range map[string]func(site, standby *testSite){
		"started":  func(_, standby *testSite) { standby.startMembers(standby.members) },
		"unlisted": func(site, _ *testSite) { require.NoError(site.t, os.Remove(site.peerStandbysPath)) },
	} {
		t.Run(name, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				site, _ := startCluster(t, newTestConfig(), 1, 2)
				standby := site.startStandby(cluster.SiteB)
				standby.stopDirectory()
				site.stopDirectory()
				site.listPeerStandby(standby)
				site.bootstrapDirectory()
				time.Sleep(time.Minute)
				require.False(t, site.getStatus().Directory.Imported)
				endRefusal(site, standby)
				site.awaitStatus("the directory has imported", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
			})
		})
	}
}
