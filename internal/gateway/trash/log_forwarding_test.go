package trash

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestEntryOfAFailingLogIsDurableAtAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing, peer := newLogFixture(vfs.NewMemory()), newLogFixture(vfs.NewMemory())
		failing.SetForwarding(func(ctx context.Context, lines protocol.LogLines) error {
			_, err := peer.AppendForwardedLines(ctx, lines)
			return err
		})
		failing.isDiskFull.Store(true)
		require.NoError(t, failing.recordObjects(3))
		count, err := peer.restartAfterPowerLoss().countDeletes()
		require.NoError(t, err)
		require.Equal(t, 3, count)

		peer.isDiskFull.Store(true)
		require.Error(t, failing.recordObjects(1))
	})
}

func TestSlowLogWithoutAPeerFailsNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumeAt := time.Now().Add(3 * logSyncTimeout)
		slow := vfs.WithHook(vfs.NewMemory(), func(vfs.Operation) error {
			time.Sleep(time.Until(resumeAt))
			return nil
		})
		f := &logFixture{Log: NewLog(slow, "/", slog.New(slog.DiscardHandler))}
		require.NoError(t, f.recordObjects(1))
	})
}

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
			f.RecordPredecessor(endUnix)
			time.Sleep(time.Minute) // of simulated time
			err := listAfterRestart()
			require.NotErrorIs(t, err, errPredecessorUnknown)
			require.Equal(t, hasPredecessor, err != nil)
		})
	}
}
