package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const hedgedLatency = roundTrip + minHedgeDelay + usualLatency

func TestPausedStoreDelaysOnlyTheAppendsInFlight(t *testing.T) {
	for _, node := range []string{"a0", "a1", "b0", "b1"} {
		t.Run(node, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.openBothVolumes()
				f.setFault(storeFault{isPaused: true}, node)
				outcomes := f.appendImages(200, 100*time.Millisecond)
				require.Equal(t, hedgedLatency, outcomes[0].latency)
				require.Equal(t, 1, countSlowerThan(outcomes, usualLatency))
				require.Zero(t, f.GetQueueDelay(1), "one store is no overload")
				f.assertVolumeCounts(2, 0)
				f.runLocked(func() { require.Equal(t, map[cluster.NeedleKey]bool{{Volume: 1, Sequence: 1}: true}, f.isDeleted) })
				for _, report := range f.options.Peers.DrainReports() {
					require.Equal(t, report.Node == node, report.SlowCount > 0)
				}

				f.appendImages(20, time.Second)
				f.assertVolumeCounts(3, 1)
				require.Equal(t, cluster.Sequence(1), f.seals[1])
			})
		})
	}
}

// journal/decisions/gateway/upload-hedging.md: a gateway stayed on a slow store, because it took that store's latency for the usual one.
func TestSlowStoreDelaysOneAppendPerProgressTimeout(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: 400 * time.Millisecond}, "b1")
		outcomes := f.appendImages(1000, 100*time.Millisecond)
		require.Equal(t, 4, countSlowerThan(outcomes, usualLatency))
		require.Zero(t, countSlowerThan(outcomes, hedgedLatency))
		f.setFault(storeFault{}, "b1")
		require.Equal(t, cluster.VolumeID(1), f.appendImages(40, time.Second)[39].key.Volume)
		f.assertVolumeCounts(2, 0)
	})
}

func TestSlightlyOverdueVolumeIsSoonUsedAgain(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: 3 * minHedgeDelay / 2}, "b1")
		f.appendDurably(1)
		f.setFault(storeFault{}, "b1")
		outcomes := f.appendImages(2, 2*time.Second)
		require.Equal(t, []cluster.VolumeID{2, 1}, []cluster.VolumeID{outcomes[0].key.Volume, outcomes[1].key.Volume})
	})
}

func TestAppendOutlastsStallsInBothVolumes(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "a1", "b3")
		require.Zero(t, countSlowerThan(f.appendImages(10, time.Second), 2*stallTimeout))
		f.setFault(storeFault{}, "a1", "b3")
		f.appendImages(10, 4*time.Minute)
		f.assertVolumeCounts(3, 1)
	})
}

// journal/decisions/gateway/upload-hedging.md: volumes that were placed while few stores were ready share them.
func TestSlowStoreInBothVolumesCausesAThird(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.storesPerSite = 2
		f.openBothVolumes()
		f.runLocked(func() { f.storesPerSite = 8 })
		// The delay grows gradually, so the volumes never stop committing.
		for delay := time.Duration(0); delay < 2*time.Second; delay += 100 * time.Millisecond {
			time.AfterFunc(delay/2, func() { f.setFault(storeFault{extraDelay: delay}, "b1") })
		}
		require.Zero(t, countSlowerThan(f.appendImages(200, 50*time.Millisecond)[100:], usualLatency))
	})
}

func TestHedgeSkipsAVolumeWithTheLateStore(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.storesPerSite = 2
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: stallTimeout}, "b1")
		f.appendDurably(1)
		f.runLocked(func() { require.Empty(t, f.isDeleted) })
	})
}

func TestVolumeThatDoesNotOpenIsAvoidedAndReplaced(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "a4")
		f.setFault(storeFault{isFailing: true}, "a0")
		time.AfterFunc(time.Second, func() { f.setFault(storeFault{}, "a0") })
		require.Zero(t, countSlowerThan(f.appendImages(40, time.Second), usualLatency))
		f.assertVolumeCounts(4, 2)
	})
}

// journal/decisions/gateway/admission-control.md and journal/decisions/gateway/tail-at-peak.md: hedges and new volumes fed the overload that caused them.
func TestOverloadOfAllStoresCausesFewHedgesAndNoVolume(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		const count = 1000
		f.openBothVolumes()
		f.setFault(storeFault{serviceTime: 60 * time.Millisecond}, "*")
		time.AfterFunc(10*time.Second, func() { assert.Greater(t, f.GetQueueDelay(1), 5*time.Second) })
		f.appendImages(count, 10*time.Millisecond)
		f.assertVolumeCounts(2, 0)
		require.Less(t, f.recordCount, count+count*hedgePercent/100)
	})
}

func TestHedgesAreBudgetedUntilTheVolumeStalls(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "a1")
		outcomes := f.appendImages(4*maxHedgeBurst, 0)
		require.Equal(t, 3*maxHedgeBurst, countSlowerThan(outcomes, hedgedLatency))
		require.Zero(t, countSlowerThan(outcomes, 2*stallTimeout))
	})
}

func TestPauseOfASaturatedStoreIsHedgedOnlyWithinTheBudget(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		const count = 4 * maxHedgeBurst
		f.setFault(storeFault{extraDelay: 100 * time.Millisecond}, "*")
		f.appendImages(60, time.Second)
		f.runLocked(func() { f.recordCount = 0 })
		f.setFault(storeFault{extraDelay: time.Second}, "a1")
		f.appendImages(count, 0)
		require.LessOrEqual(t, f.recordCount, count+maxHedgeBurst+count*hedgePercent/100)
	})
}

func TestHedgeDelayFollowsTheUsualStoreTimeAndTheSize(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.setFault(storeFault{extraDelay: 150 * time.Millisecond}, "*")
		f.appendImages(50, time.Second)
		for _, report := range f.options.Peers.DrainReports() {
			require.Zero(t, report.SlowCount, "a hedge that loses blames nobody")
		}
		var deletedCount int
		f.runLocked(func() { deletedCount = len(f.isDeleted) })
		f.appendImages(100, time.Second)
		for range 3 {
			f.appendDurably(8 << 20)
		}
		f.runLocked(func() { require.Len(t, f.isDeleted, deletedCount) })
	})
}

// journal/decisions/gateway/gray-store.md: a burst of load raised the hedge delay for the next several hundred uploads.
func TestHedgeDelayRecoversSoonAfterABurstOfLoad(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.setFault(storeFault{extraDelay: 300 * time.Millisecond}, "*")
		f.appendImages(100, 50*time.Millisecond)
		f.setFault(storeFault{}, "*")
		f.appendImages(70, time.Second)
		f.setFault(storeFault{isPaused: true}, "a1")
		require.Equal(t, hedgedLatency, f.appendImages(1, 0)[0].latency)
	})
}

func TestSlowClipDoesNotStopHedgesOfImages(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: 4 * time.Second}, "*")
		f.appendDurably(2 << 20)
		f.setFault(storeFault{}, "*")
		f.setFault(storeFault{isPaused: true}, "a1")
		require.Equal(t, hedgedLatency, f.appendImages(1, 0)[0].latency)
	})
}
