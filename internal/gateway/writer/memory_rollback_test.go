package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
)

// The writer's memory is that of a snapshot. After the snapshot it acknowledged one more needle, which the stores hold, and the
// rollback has broken its connections to them. Its next append reuses the sequence number of that needle, and fails.
func TestWriterKeepsANeedleThatItMayHaveAcknowledgedBeforeARollback(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		acknowledgedKey := f.appendDurably(1000)
		acknowledgedKey.Sequence++
		f.runLocked(func() {
			f.holderMasks[acknowledgedKey], f.storedAttempts[acknowledgedKey] = allHolders, needle.Attempt{Key: acknowledgedKey}
		})
		f.setFault(storeFault{isFailing: true}, "a0", "a1", "b0", "b1")

		require.NotEqual(t, acknowledgedKey.Volume, f.appendDurably(2000).Volume)
		time.Sleep(time.Minute)
		f.runLocked(func() {
			require.NotContains(t, f.isDeleted, acknowledgedKey)
			require.Equal(t, acknowledgedKey.Volume, f.sealRequests[0].Volume)
			require.LessOrEqual(t, f.sealRequests[0].AppendedCount, acknowledgedKey.Sequence, "an exact length would exclude the needle")
		})
	})
}
