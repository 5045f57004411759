package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

// The writer's memory is that of a snapshot. After the snapshot it acknowledged one more needle, which the stores hold, and the
// rollback has broken its connections to them. Its next append reuses the sequence number of that needle, and fails.
func TestWriterKeepsANeedleThatItMayHaveAcknowledgedBeforeARollback(t *testing.T) {
	isDiscarded := false
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		acknowledgedKey := f.appendDurably(1000)
		acknowledgedKey.Sequence++
		f.runLocked(func() { f.holderMasks[acknowledgedKey] = allHolders })
		f.setFault(storeFault{isFailing: true}, "a0", "a1", "b0", "b1")

		require.NotEqual(t, acknowledgedKey.Volume, f.appendDurably(2000).Volume)
		f.runLocked(func() { _, isDiscarded = f.isDeleted[acknowledgedKey] })
	})
	knownbug.ExpectFailure(t, "memory-rollback-seals-short", func(t require.TestingT) {
		require.False(t, isDiscarded, "the writer discarded an acknowledged needle")
	})
}
