package restorelog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestNewLogIsIncompleteUnlessItHasNoPredecessor(t *testing.T) {
	for _, hasPredecessor := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newLogFixture(vfs.NewMemory())
			f.DetectNewDirectory()
			listAfterRestart := func() error {
				f = f.restartAfterPowerLoss()
				f.DetectNewDirectory()
				_, err := f.countDeletes()
				return err
			}
			require.ErrorIs(t, listAfterRestart(), errPredecessorUnknown)
			var endUnix int64
			if hasPredecessor {
				endUnix = time.Now().Unix()
			}
			f.RecordPredecessor(endUnix, metadata.Cursor{})
			time.Sleep(time.Minute) // of simulated time
			err := listAfterRestart()
			require.NotErrorIs(t, err, errPredecessorUnknown)
			require.Equal(t, hasPredecessor, err != nil)
		})
	}
}

func TestGapOfANewLogWaitsForAHeartbeatWithAMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replayer := &Replayer{Log: newLogFixture(vfs.NewMemory()).Log}
		replayer.Log.DetectNewDirectory()
		mark := metadata.Cursor{Incarnation: 1, Version: 2}
		listAfterHeartbeat := func(sentMark metadata.Cursor) error {
			replayer.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version5, PredecessorUnix: new(time.Now().Unix()), Mark: sentMark})
			time.Sleep(time.Minute) // of simulated time
			_, _, err := replayer.Log.ListDeletes(protocol.ListDeletesRequest{BeforeUnixMilli: time.Now().UnixMilli(), BackupCursors: metadata.Cursors{mark}})
			return err
		}
		require.ErrorIs(t, listAfterHeartbeat(metadata.Cursor{}), ErrIncomplete)
		require.NoError(t, listAfterHeartbeat(mark))
	})
}
