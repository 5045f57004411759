package spool

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

const downloadContent = "content"

func spoolDownload(t *testing.T, s *Spool) *File {
	file, err := s.WriteDownloadFile([]byte(downloadContent))
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file
}

func requireDownloadContent(t *testing.T, file *File) {
	block, err := file.ReadBlockAt(0)
	require.NoError(t, err)
	require.Equal(t, downloadContent, string(block.Bytes))
	block.Release()
}

func TestDownloadUsesASlowDiskWhileUploadsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(vfs.WithHook(vfs.NewMemory(), func(vfs.Operation) error {
			time.Sleep(time.Second)
			return nil
		}), "/", 100, nil)
		s.CheckUploads = func() error { return errors.New("link is down") }
		requireDownloadContent(t, spoolDownload(t, s))
	})
}

func TestSpooledDownloadIsReadWhileOtherOperationsHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(vfs.NewMemory(), "/", 100, nil)
		file := spoolDownload(t, s)
		for range 1000 { // more than the watchdog's slots
			s.watchdog.StartOperation(func() error {
				<-t.Context().Done()
				return nil
			})
		}
		time.Sleep(2 * vfs.OperationTimeout)
		require.True(t, s.IsStalled())
		requireDownloadContent(t, file)
	})
}

func TestHungReadFailsOnlyItsDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		s := New(vfs.WithHook(vfs.NewMemory(), func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpRead && time.Since(start) == 0 {
				<-t.Context().Done()
			}
			return nil
		}), "/", 100, nil)
		hung, other := spoolDownload(t, s), spoolDownload(t, s)
		_, err := hung.ReadBlockAt(0)
		require.ErrorIs(t, err, vfs.ErrStalled)
		require.Less(t, time.Since(start), vfs.OperationTimeout+time.Second)
		require.True(t, s.IsStalled())
		requireDownloadContent(t, other)
	})
}
