package writer

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFurtherAttemptsDoNotProlongAWaitForHungStores(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "*")
		var appends sync.WaitGroup
		defer appends.Wait()
		for range 10 {
			appends.Go(func() {
				start := time.Now()
				_, err := f.tryAppend(1)
				assert.Error(t, err)
				assert.Less(t, time.Since(start), progressTimeout+volumeWaitTimeout+time.Second)
			})
			time.Sleep(7 * time.Second)
		}
	})
}

func TestUploadToHungStoresFailsWithinTheProgressTimeout(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "*")
		durations := make([]time.Duration, 10)
		var appends sync.WaitGroup
		for index := range durations {
			appends.Go(func() {
				start := time.Now()
				_, err := f.tryAppend(1)
				assert.Error(t, err)
				durations[index] = time.Since(start)
			})
			time.Sleep(7 * time.Second)
		}
		appends.Wait()
		require.LessOrEqual(t, slices.Max(durations), progressTimeout)
	})
}
