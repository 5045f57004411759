package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAppendsThatTheRelayRefusesBehindAPausedStoreAreHedged(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.relaysOneRecord.Store(true)
		f.setFault(storeFault{isPaused: true}, "b1")
		require.Zero(t, countSlowerThan(f.appendImages(10, time.Millisecond), 4*stallTimeout))
	})
}

func TestAppendWaitsForANewVolumeAfterAStallEndsInAFailure(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.storesPerSite = 2
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "b1")
		time.AfterFunc(2*volumeWaitTimeout, func() {
			f.runLocked(func() { f.storesPerSite = 8 })
			f.setFault(storeFault{isFailing: true}, "b1")
		})
		f.runLocked(func() { f.isLinkStuck = true })
		f.appendDurably(1)
	})
}
