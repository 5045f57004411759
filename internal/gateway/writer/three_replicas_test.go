package writer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/latency/memory"
)

// runWithThreeReplicas starts with the primary on a0 to a2 and b0 to b2, and the spare on the next stores.
func runWithThreeReplicas(t *testing.T, test func(t *testing.T, f *fixture)) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.writeReplicaCount = 3 })
		f.losers.memory = memory.NewPool(memory.Options{Limit: 1 << 30})
		f.openBothVolumes()
		test(t, f)
	})
}

func TestOnePausedStoreInEachSiteDelaysNoAppend(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, f *fixture) {
		f.setFault(storeFault{isPaused: true}, "a0", "b2")
		outcomes := f.appendImages(100, 10*time.Millisecond)
		assert.Zero(t, countSlowerThan(outcomes, roundTrip+syncTime))
		assert.NotEqual(t, outcomes[0].key.Volume, outcomes[99].key.Volume, "a long lag moves the appends to the spare")
		assert.Positive(t, f.losers.memory.GetStatus().Used)

		f.setFault(storeFault{}, "a0", "b2")
		time.Sleep(time.Second)
		assert.Zero(t, f.losers.memory.GetStatus().Used)
		assert.Equal(t, outcomes[0].key.Volume, f.appendDurably(1).Volume)
		f.assertVolumeCounts(2, 0)
	})
}

func TestTwoPausedStoresOfOneSiteCauseAHedge(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, f *fixture) {
		primary := f.appendDurably(1).Volume
		f.setFault(storeFault{isPaused: true}, "b0", "b1")
		assert.NotEqual(t, primary, f.appendDurably(1).Volume)
	})
}

func TestVolumeWithALastingLagIsSealedAtItsCommittedCount(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, f *fixture) {
		f.setFault(storeFault{isPaused: true}, "b1")
		key := f.appendDurably(1)
		time.Sleep(progressTimeout + 2*maintenanceInterval)
		f.runLocked(func() { assert.Equal(t, key.Sequence+1, f.seals[key.Volume]) })
		assert.Zero(t, f.losers.memory.GetStatus().Used)
	})
}

func TestRecordsForALaggingStoreAreBounded(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, f *fixture) {
		f.setFault(storeFault{isPaused: true}, "a1")
		f.appendDurably(1)
		for range 8 { // sooner than the lag counts as a stall
			f.appendDurably(16 << 20)
			synctest.Wait() // for the third replicas that are not paused
			assert.Less(t, f.losers.memory.GetStatus().Used, int64(33<<20))
		}
	})
}

// The one store that confirms may have missed an acknowledged needle with that key, before a rollback of the writer's memory.
func TestFailedAttemptNeedsAReadQuorumForAnUnverifiedDiscard(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, f *fixture) {
		f.runLocked(func() { f.directoryErr = errNoVolume })
		f.setFault(storeFault{isPaused: true}, "*")
		f.setFault(storeFault{extraDelay: 1}, "a2")
		_, err := f.tryAppend(1)
		assert.Error(t, err)
		f.runLocked(func() { assert.Empty(t, f.isDeleted) })
	})
}
