package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestVersion2LogIsCompleteOnlyAfterARebuildUnderVersion2(t *testing.T) {
	const rebuiltUnix = int64(1000)
	for name, testCase := range map[string]struct {
		version2RebuiltUnix *int64
		expectedLossUnix    int64
	}{
		"rebuild before the commit":         {new(rebuiltUnix), earliestUnix},
		"rebuild after the commit":          {nil, rebuiltUnix},
		"old directory before that rebuild": {new(int64(0)), rebuiltUnix},
	} {
		t.Run(name, func(t *testing.T) {
			disk, follower := vfs.NewMemory(), LayoutFollower{Table: NewTable(1<<20, time.Now(), nil)}
			require.NoError(t, vfs.WriteFileAtomically(disk, testLogPath, nil))
			defer openTestLog(follower.Table, disk)()
			follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version2, RebuiltUnix: testCase.version2RebuiltUnix})
			follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version3, RebuiltUnix: new(rebuiltUnix)})
			require.Equal(t, testCase.expectedLossUnix, follower.Table.GetReport().GetLossUnix(rebuiltUnix))
		})
	}
}
