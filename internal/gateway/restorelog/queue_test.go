package restorelog

import (
	"log/slog"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

type logFixture struct {
	*Log
	memory     *vfs.Memory
	isDiskFull atomic.Bool
}

func newLogFixture(memory *vfs.Memory) *logFixture {
	f := &logFixture{memory: memory}
	f.Log = New(vfs.WithHook(memory, func(operation vfs.Operation) error {
		if time.Sleep(time.Microsecond); operation.Kind == vfs.OpWrite && f.isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), "/", slog.New(slog.DiscardHandler))
	return f
}

func (f *logFixture) recordObjects(count int) {
	ids := make([]objectid.ID, count)
	for index := range ids {
		ids[index] = objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(index)}, MediaCode: 1}
	}
	_ = f.RecordDeletes(Entry{Time: time.Now()}, ids) // an entry without status 204 gives no error
}

func (f *logFixture) countDeletes() (count int, lastErr error) {
	for request := (protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64}); ; {
		ids, next, err := f.ListDeletes(request)
		if count, request.Cursor = count+len(ids), next; next == "" {
			return count, err
		}
	}
}

func (f *logFixture) restartAfterPowerLoss() *logFixture {
	return newLogFixture(f.memory.CloneAfterPowerLoss(0, 0))
}

func TestRecordedDeleteSurvivesAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLogFixture(vfs.NewMemory())
		defer f.Flush()
		f.recordObjects(3)
		count, err := f.restartAfterPowerLoss().countDeletes()
		require.NoError(t, err)
		require.Equal(t, 3, count)
	})
}

func TestLogReportsUnwrittenAndDroppedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLogFixture(vfs.NewMemory())
		f.isDiskFull.Store(true)
		f.recordObjects(3)
		_, err := f.countDeletes()
		require.ErrorContains(t, err, "incomplete")
		f.isDiskFull.Store(false)
		count, err := f.countDeletes()
		require.NoError(t, err)
		require.Equal(t, 3, count)

		f.isDiskFull.Store(true)
		f.recordObjects(30_000) // fills the queue
		f.recordObjects(1)
		f.isDiskFull.Store(false)
		f.Flush()
		count, err = f.restartAfterPowerLoss().countDeletes()
		require.ErrorContains(t, err, "dropped entries")
		require.Equal(t, 30_003, count)
	})
}
