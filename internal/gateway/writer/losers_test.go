package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/memory"
)

func TestVolumeIsClosedOnceItsLosersExceedTheBudget(t *testing.T) {
	for name, sealedCount := range map[string]int{"within": 0, "beyond": 1} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.losers.memory = memory.NewPool(memory.Options{Limit: 100_000})
				f.openBothVolumes()
				f.setFault(storeFault{isPaused: true}, "a1")
				f.appendDurably(50_000 + sealedCount*100_000)
				time.Sleep(time.Second)
				f.assertVolumeCounts(2+sealedCount, sealedCount)
				require.Equal(t, sealedCount == 0, f.losers.memory.GetStatus().Used > 0)
			})
		})
	}
}
