package register

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The disk loses its power before each operation from the compaction's start to its end.
func TestCompactionDelaysNoVoteAndLosesNone(t *testing.T) {
	for _, snapshotErr := range []error{nil, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			type powerLoss struct {
				disk        *vfs.Memory
				syncedCount int64
			}
			disk, table, losses := vfs.NewMemory(), newTestTable(), make(chan powerLoss, 1000)
			isBlocked, resumed := atomic.Bool{}, make(chan struct{})
			var isArmed atomic.Bool
			var syncedCount atomic.Int64
			closeLog := openTestLog(table, vfs.WithHook(disk, func(operation vfs.Operation) error {
				if isBlocked.Load() {
					losses <- powerLoss{syncedCount: syncedCount.Load(), disk: disk.CloneAfterPowerLoss(0, 0)}
				}
				if operation.Kind == vfs.OpSync && strings.HasSuffix(operation.Path, vfs.PartialSuffix) && isArmed.Swap(false) {
					isBlocked.Store(true)
					<-resumed
					return snapshotErr
				}
				return nil
			}))
			time.Sleep(operationTimeout)
			vote := func(key int64, ballot uint64, value string) {
				_, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{Key: protocol.RegisterKey{byte(key)}, Ballot: ballot, Value: []byte(value), Lifetime: time.Hour})
				require.NoError(t, err)
				synctest.Wait()
			}
			isArmed.Store(true)
			for ballot := uint64(2); !isBlocked.Load(); ballot++ {
				vote(0, ballot, strings.Repeat("x", 100<<10))
			}
			addVotes := func() {
				for range 3 {
					key := syncedCount.Load() + 1
					vote(key, 2, fmt.Sprint(key))
					syncedCount.Add(1)
				}
			}
			startedAt := time.Now()
			addVotes()
			require.Zero(t, time.Since(startedAt))
			close(resumed)
			time.Sleep(2 * writeRetryDelay)
			addVotes()
			closeLog()
			size, err := disk.GetSize(testLogPath)
			require.NoError(t, err)
			require.Less(t, size, int64(minSnapshotBytes/2))
			close(losses)
			for loss := range losses {
				loaded := newTestTable()
				openTestLog(loaded, loss.disk)()
				require.Equal(t, table.logID.Load(), loaded.logID.Load())
				for key := int64(1); key <= loss.syncedCount; key++ {
					require.Equal(t, fmt.Sprint(key), string(loaded.getEntryLocked(protocol.RegisterKey{byte(key)}).state.Value))
				}
			}
		})
	}
}
