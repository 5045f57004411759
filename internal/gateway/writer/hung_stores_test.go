package writer

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
