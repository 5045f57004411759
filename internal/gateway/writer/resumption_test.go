package writer

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/snapshotguard/snapshotguardtest"
)

// The snapshot has an append in progress. The stores hold its needle, and their confirmations never arrive.
func TestResumedWriterKeepsTheNeedleOfAnAppendInProgress(t *testing.T) {
	for name, fault := range map[string]storeFault{"silent connections": {isPaused: true}, "broken connections": {isFailing: true}} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.openBothVolumes()
				key := f.appendDurably(1000)
				key.Sequence++
				f.machine.ResumeFromSnapshot(key)
				f.setFault(fault, "a0", "a1", "b0", "b1")

				_, err := f.tryAppend(1000)
				require.Error(t, err)
				time.Sleep(2 * time.Minute)
				f.runLocked(func() {
					require.False(t, f.isDeleted[key])
					for successor, earlier := range f.earlierAttempts {
						require.Empty(t, earlier, "the stores of %v would have the needle discarded", successor)
					}
					require.Equal(t, key.Volume, f.sealRequests[0].Volume)
					require.Zero(t, f.sealRequests[0].AppendedCount, "an exact length would exclude the needle")
				})
				f.appendDurably(1000)
			})
		})
	}
}

func TestHedgeWaitsForTheElapsedTimeOfAStore(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.machine.UpdateSite(func(site *snapshotguardtest.Site) { site.FetchErr = io.EOF })
		time.AfterFunc(2*time.Second, func() { f.machine.UpdateSite(func(site *snapshotguardtest.Site) { site.FetchErr = nil }) })
		f.setFault(storeFault{isPaused: true}, "b1")
		startedAt := time.Now()
		require.NotEqual(t, cluster.VolumeID(1), f.appendDurably(1000).Volume)
		require.InDelta(t, 2*time.Second, time.Since(startedAt), float64(2*stallTimeout))
	})
}
