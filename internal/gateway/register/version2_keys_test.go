package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestVersion2IsRememberedAcrossRestartsForTheLifetimeOfAKey(t *testing.T) {
	for version, isExpected := range map[cluster.Version]bool{cluster.Version2: true, cluster.Version4: false} {
		synctest.Test(t, func(t *testing.T) {
			disk, table := vfs.NewMemory(), NewTable(1<<20, time.Now(), nil)
			closeLog := openTestLog(table, disk)
			(&LayoutFollower{Table: table}).HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: version})
			for range 2 {
				closeLog()
				table = NewTable(1<<20, time.Now(), nil)
				closeLog = openTestLog(table, disk)
			}
			defer closeLog()
			time.Sleep(KeyLifetime)
			require.Equal(t, isExpected, table.MayHaveVersion2Keys())
			require.Equal(t, isExpected, table.GetReport().HasVersion2Keys)
			time.Sleep(time.Second)
			require.False(t, table.MayHaveVersion2Keys())
		})
	}
}
