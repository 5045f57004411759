package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestErasureAfterARestoreSkipsVolumesSealedLongBeforeTheBackup(t *testing.T) {
	site, _ := startUpgradedCluster(t, 1)
	restartWithClockOffset := func(offset time.Duration) {
		site.members[0].stop()
		site.members[0].options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(offset) }
		site.startMember(site.members[0])
	}
	restartWithClockOffset(-2 * time.Hour)
	earlier := site.nodes[0].writeVolume().ID
	restartWithClockOffset(0)
	restoreBackup := site.saveBackup()
	adopted := site.nodes[0].writeVolume().ID
	restoreBackup()
	site.awaitAdoption(adopted, 100)
	searched := mustCall(site, protocol.ListConcurrentVolumes, adopted).Volumes
	knownbug.ExpectFailure(t, "restore-erasure-searches-all-volumes", func(t require.TestingT) { require.NotContains(t, searched, earlier) })
}
