package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVolumesThatFailAtOnceDoNotProlongAWaitForAVolume(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		start, durations := time.Now(), make(chan time.Duration, 1)
		f.setFault(storeFault{isPaused: true}, "*")
		var err error
		go func() {
			_, err = f.tryAppend(1)
			durations <- time.Since(start)
		}()
		for len(durations) == 0 { // each round permits one attempt, and fails it
			f.setFault(storeFault{isPaused: true}, "*")
			f.runLocked(func() { f.directoryErr, f.recordCount = nil, 0 })
			for recordCount := 0; recordCount == 0 && len(durations) == 0; time.Sleep(pollInterval) {
				f.runLocked(func() { recordCount = f.recordCount })
			}
			f.runLocked(func() { f.directoryErr = errors.New("no majority") })
			f.setFault(storeFault{isFailing: true}, "*")
			time.Sleep(volumeWaitTimeout / 2)
		}
		require.Less(t, <-durations, 2*volumeWaitTimeout)
		require.ErrorIs(t, err, errNoVolume)
	})
}
