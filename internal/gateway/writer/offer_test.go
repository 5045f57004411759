package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
)

// appendWithOffer answers the offer after delay.
func (f *fixture) appendWithOffer(delay time.Duration, isDeclined bool) (offered, winner cluster.NeedleKey) {
	builder := needletest.NewRecordBuilder(make([]byte, 1), "")
	defer builder.Release()
	receipt, err := f.Append(WithOffer(f.t.Context(), func(receipt Receipt, remote protocol.RemoteAppend) <-chan bool {
		offered = receipt.Needle
		f.runLocked(func() {
			assert.Equal(f.t, 0b11, f.holderMasks[offered], "only this site has the needle")
			assert.Equal(f.t, f.storedAttempts[offered].HeaderChecksum, remote.HeaderChecksum)
		})
		result := make(chan bool, 1)
		time.AfterFunc(delay, func() { result <- isDeclined })
		return result
	}), builder)
	require.NoError(f.t, err)
	require.NotZero(f.t, offered)
	return offered, receipt.Needle
}

func TestCommitDoesNotWaitForTheOffer(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		start := time.Now()
		offered, winner := f.appendWithOffer(time.Second, true)
		require.Equal(t, offered, winner)
		require.Equal(t, roundTrip+syncTime, time.Since(start))
	})
}

func TestOfferedNeedleOutlastsTheFailureOfItsVolume(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isFailing: true}, "b0")
		offered, winner := f.appendWithOffer(3*time.Second, false)
		require.Equal(t, offered, winner)
		time.Sleep(time.Minute)
		f.runLocked(func() {
			require.NotContains(t, f.isDeleted, offered)
			require.Equal(t, offered.Volume, f.sealRequests[0].Volume)
			require.Zero(t, f.sealRequests[0].AppendedCount, "the writer's length may not be exact")
			for _, count := range f.committedCounts {
				require.LessOrEqual(t, count.NeedleCount, offered.Sequence)
			}
		})
	})
}

func TestOfferedNeedleIsHedgedOnlyOnceItIsDeclined(t *testing.T) {
	for _, fault := range []storeFault{{isFailing: true}, {extraDelay: 5 * time.Second}} {
		t.Run("", func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, f *fixture) {
				f.openBothVolumes()
				f.setFault(fault, "b0")
				start := time.Now()
				offered, winner := f.appendWithOffer(time.Second, true)
				require.Greater(t, time.Since(start), time.Second)
				f.requireEarlierAttempts(winner, offered)
				time.Sleep(time.Minute)
				f.runLocked(func() { require.True(t, f.isDeleted[offered]) })
			})
		})
	}
}
