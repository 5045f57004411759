package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherPoolsProgressDoesNotProlongAWaitForAVolume(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.appendDurably(1)
		f.runLocked(func() { f.directoryErr = errors.New("no majority") })
		imagesEnded := make(chan struct{})
		defer func() { <-imagesEnded }()
		go func() {
			defer close(imagesEnded)
			for range 60 {
				f.appendDurably(1)
				time.Sleep(time.Second)
			}
		}()
		start := time.Now()
		_, err := f.tryAppend(2 * MaxImageBytes)
		require.ErrorIs(t, err, errNoVolume)
		require.Less(t, time.Since(start), volumeWaitTimeout+time.Second)
	})
}

func TestFullPoolReplacesAnIdleVolumeOfAPausedStore(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.storesPerSite = 2
		f.appendDurably(1)
		f.setFault(storeFault{isPaused: true}, "a1")
		time.AfterFunc(900*time.Millisecond, func() { f.setFault(storeFault{}, "a1") })
		f.appendDurably(1)
		time.Sleep(10 * time.Second)
		require.Len(t, f.images.listVolumes(), maxVolumesPerPool)

		f.runLocked(func() { f.storesPerSite = 3 })
		f.setFault(storeFault{isPaused: true}, "a1")
		start := time.Now()
		f.appendDurably(1)
		require.Less(t, time.Since(start), 2*time.Second)
	})
}
