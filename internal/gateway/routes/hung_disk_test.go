package routes

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestHungDiskDoesNotStopUpdates(t *testing.T) {
	options := newOptions(t, registerNothing)
	synctest.Test(t, func(t *testing.T) {
		hangStart := time.Now().Add(time.Minute)
		hangEnd := hangStart.Add(time.Hour)
		options.FS = vfs.WithHook(vfs.NewMemory(), func(vfs.Operation) error {
			if !time.Now().Before(hangStart) {
				time.Sleep(time.Until(hangEnd))
			}
			return nil
		})
		m := Open(options)
		for version := range uint64(3) {
			m.receivePage(newRoutePage(version+1, cluster.VolumeID(version), 1, 2))
			time.Sleep(time.Minute)
		}
		require.True(t, time.Now().Before(hangEnd), "the updates waited for the disk")
		time.Sleep(time.Hour)
		m.receivePage(newRoutePage(4, 3, 1, 2))
		require.Equal(t, 4, Open(options).CountRoutes())
	})
}
