package directory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRegisterLogPositionSurvivesARestartOfTheDirectory(t *testing.T) {
	const logID, syncedUnix = 7, 1000
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		for _, reportedUnix := range []int64{syncedUnix, syncedUnix - 1} {
			mustCall(site, protocol.ExchangeRegisterLogPosition, protocol.RegisterLogPosition{LogID: logID, SyncedUnix: reportedUnix})
		}
		site.restartDirectory()
		require.EqualValues(t, syncedUnix, mustCall(site, protocol.ExchangeRegisterLogPosition, protocol.RegisterLogPosition{LogID: logID}))
	})
}
