package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

var firstAttemptKey = cluster.NeedleKey{Volume: 1, Sequence: 1}

func (f *fixture) requireEarlierAttempts(winner cluster.NeedleKey, keys ...cluster.NeedleKey) {
	f.runLocked(func() {
		var expected []needle.Attempt
		for _, key := range keys {
			expected = append(expected, f.storedAttempts[key])
		}
		require.Equal(f.t, expected, f.earlierAttempts[winner])
	})
}

func TestHedgeWinsAlthoughTheFirstAttemptCommitsFirst(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.runLocked(func() { f.directoryErr = errors.New("injected outage") })
		f.setFault(storeFault{extraDelay: minHedgeDelay + syncTime}, "b1")
		hedged := f.appendImages(1, 0)[0]
		require.Equal(t, outcome{cluster.NeedleKey{Volume: 2}, hedgedLatency}, hedged)
		f.requireEarlierAttempts(hedged.key, firstAttemptKey)
	})
}

func TestFailedHedgeIsRetriedInTheFirstVolumeWithoutADirectory(t *testing.T) {
	for name, fault := range map[string]storeFault{"paused": {isPaused: true}, "failing": {isFailing: true}} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.openBothVolumes()
				f.runLocked(func() { f.directoryErr = errors.New("injected outage") })
				f.setFault(storeFault{extraDelay: 2 * minHedgeDelay}, "b1")
				f.setFault(fault, "b2")
				retried := f.appendImages(1, 0)[0]
				require.Less(t, retried.latency, 2*stallTimeout)
				f.requireEarlierAttempts(retried.key, firstAttemptKey, cluster.NeedleKey{Volume: 2})
			})
		})
	}
}

func TestUniformlySlowStoresCauseOneHedge(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		const extraDelay = 200 * time.Millisecond
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: extraDelay}, "*")
		require.Equal(t, hedgedLatency+extraDelay, f.appendImages(1, 0)[0].latency)
	})
}

func TestLosingAttemptIsDiscardedBeforeACountCoversIt(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: minHedgeDelay + syncTime}, "b1")
		f.appendDurably(1)
		f.runLocked(func() { require.Empty(t, f.isDeleted) })
		require.NoError(t, f.options.Directory.ReportDurableCounts(t.Context(), nil))
		f.runLocked(func() { require.True(t, f.isDeleted[firstAttemptKey]) })
	})
}

func TestSuccessiveHedgesBackOff(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: 4 * time.Second}, "*")
		winner := f.appendDurably(needle.MaxContentLength)
		f.runLocked(func() { require.LessOrEqual(t, len(f.earlierAttempts[winner]), 2) })
	})
}

func TestWaitForARelayDoesNotDelayTheSecondHedge(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		const relayDelay = time.Second
		f.openBothVolumes()
		f.runLocked(func() { f.linkIdleAt = time.Now().Add(relayDelay) })
		f.setFault(storeFault{extraDelay: 2 * minHedgeDelay}, "b1")
		f.setFault(storeFault{isPaused: true}, "b2")
		retried := f.appendImages(1, 0)[0]
		require.Less(t, retried.latency, relayDelay+2*stallTimeout)
		f.requireEarlierAttempts(retried.key, firstAttemptKey, cluster.NeedleKey{Volume: 2})
	})
}

func TestClipIsHedgedOnlyIfItsOtherStoresAreFaster(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		const clipBytes = 4 << 20
		primary := f.appendDurably(clipBytes).Volume
		time.Sleep(time.Second)
		f.setFault(storeFault{extraDelay: 150 * time.Millisecond}, "*")
		f.setFault(storeFault{extraDelay: 400 * time.Millisecond}, "b1")
		require.Equal(t, primary, f.appendDurably(clipBytes).Volume)
		time.Sleep(progressTimeout)
		f.setFault(storeFault{}, "*")
		startedAt := time.Now()
		require.NotEqual(t, primary, f.appendDurably(clipBytes).Volume)
		require.Less(t, time.Since(startedAt), stallTimeout)
	})
}

func TestDiscardThatARestoreHasLostIsRepeatedBeforeACount(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{extraDelay: minHedgeDelay + syncTime}, "b1")
		f.appendDurably(1)
		time.Sleep(maintenanceInterval)
		f.runLocked(func() {
			require.True(t, f.isDeleted[firstAttemptKey])
			f.directoryErr = errors.New("injected outage")
			clear(f.isDeleted)
		})
		time.Sleep(time.Hour)
		f.runLocked(func() { f.directoryErr = nil })
		require.NoError(t, f.options.Directory.ReportDurableCounts(t.Context(), nil))
		f.runLocked(func() {
			require.True(t, f.isDeleted[firstAttemptKey])
			clear(f.isDeleted)
		})
		require.NoError(t, f.options.Directory.ReportDurableCounts(t.Context(), nil))
		f.runLocked(func() { require.Empty(t, f.isDeleted, "the writer has dropped the entry") })
	})
}
