package diskemulator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFlashReadsAndWritesShareOneBandwidthLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(Disk{IsFlash: true}, func(deadline time.Time) { time.Sleep(time.Until(deadline)) })
		defer time.Sleep(time.Second) // the drive's goroutine ends
		defer d.drive.close()
		measureTransfers := func() time.Duration {
			startTime := time.Now()
			var transfers sync.WaitGroup
			for range 10 {
				transfers.Go(func() { assert.Zero(t, d.readAt(make([]byte, 550_000), 0)) })
				transfers.Go(func() { assert.Zero(t, d.writeAt(make([]byte, 350_000), 0)) })
			}
			transfers.Wait()
			return time.Since(startTime)
		}
		require.Zero(t, measureTransfers(), "untimed")
		require.NoError(t, d.setState(Healthy))
		require.InEpsilon(t, 20*time.Millisecond, measureTransfers(), 0.001)
	})
}
