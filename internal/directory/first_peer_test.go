package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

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
		rebuilt, _ := rebuildBesideReplacedSite(t, false)
		isImported := rebuilt.getStatus().Directory.Imported
		knownbug.ExpectFailure(t, "rebuilt-survivor-imports-replaced-site", func(t require.TestingT) { require.False(t, isImported) })
	})
}
