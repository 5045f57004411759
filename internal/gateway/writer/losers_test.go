package writer

import (
	"testing"
	"time"
)

func TestVolumeIsClosedOnceItsLosersExceedTheBudget(t *testing.T) {
	for name, sealedCount := range map[string]int{"within": 0, "beyond": 1} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(_ *testing.T, f *fixture) {
				f.losers.maxBytes = 100_000
				f.openBothVolumes()
				f.setFault(storeFault{isPaused: true}, "a1")
				f.appendDurably(50_000 + sealedCount*100_000)
				time.Sleep(time.Second)
				f.assertVolumeCounts(2+sealedCount, sealedCount)
			})
		})
	}
}
