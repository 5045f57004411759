package spool

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

func passThroughSpool(s *Spool) error {
	file, err := s.CreateFile(1)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.WritePieces([]byte{1}); err == nil {
		_, err = io.ReadAll(file)
	}
	return err
}

func TestWaitForAHungDiskIsBounded(t *testing.T) {
	for _, kind := range []vfs.OperationKind{vfs.OpGetUsage, vfs.OpCreate, vfs.OpWrite, vfs.OpRead} {
		synctest.Test(t, func(t *testing.T) {
			hangEnd := time.Now().Add(time.Hour)
			s := New(vfs.WithHook(vfs.NewMemory(), func(operation vfs.Operation) error {
				if operation.Kind == kind {
					time.Sleep(time.Until(hangEnd))
				}
				return nil
			}), "/", 100, nil)
			requireFailure := func(expected error, maxDuration time.Duration) {
				start := time.Now()
				require.ErrorIs(t, passThroughSpool(s), expected, kind)
				require.LessOrEqual(t, time.Since(start), maxDuration, kind)
			}
			errLinkDown := errors.New("link is down")
			s.CheckUploads = func() error { return errLinkDown }
			requireFailure(errLinkDown, time.Second/2)
			time.Sleep(2 * time.Hour)
			synctest.Wait()
			s.CheckUploads, hangEnd = nil, time.Now().Add(time.Hour)
			requireFailure(vfs.ErrStalled, vfs.OperationTimeout+time.Second)
			requireFailure(vfs.ErrStalled, 0)
			require.True(t, s.IsStalled())

			time.Sleep(time.Hour)
			require.NoError(t, passThroughSpool(s))
			require.Zero(t, s.space.GetStatus().Used)
		})
	}
}

// fixedUsageFS reports availableBytes, which the test lowers after each write.
type fixedUsageFS struct {
	vfs.FS
	availableBytes int64
}

func (f *fixedUsageFS) GetUsage(string) (vfs.Usage, error) {
	return vfs.Usage{AvailableBytes: f.availableBytes}, nil
}

func TestSpoolReservesHalfOfTheFreeSpaceWhetherOrNotItIsWritten(t *testing.T) {
	for _, writtenBytes := range []int{0, 10} {
		fileSystem := &fixedUsageFS{vfs.NewMemory(), 100}
		s := New(fileSystem, "/", 1000, nil)
		for range 5 {
			file, err := s.CreateFile(10)
			require.NoError(t, err)
			require.NoError(t, file.WritePieces(make([]byte, writtenBytes)))
			fileSystem.availableBytes -= int64(writtenBytes)
		}
		_, err := s.CreateFile(10)
		require.ErrorIs(t, err, ErrFull)
	}
}
