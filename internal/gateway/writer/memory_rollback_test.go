package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

// A writer that is rolled back with its memory never gets the confirmation of an append that was in flight, although it may
// have acknowledged that needle after the snapshot. To the writer, that looks like a silent store.
func TestWriterKeepsANeedleThatItMayHaveAcknowledgedBeforeARollback(t *testing.T) {
	discardedCount := 0
	runWithWriter(t, func(_ *testing.T, f *fixture) {
		f.openBothVolumes()
		f.setFault(storeFault{isPaused: true}, "a1")
		f.appendImages(1, time.Millisecond)
		f.runLocked(func() { discardedCount = len(f.isDeleted) })
	})
	knownbug.ExpectFailure(t, "memory-rollback-seals-short", func(t require.TestingT) { require.Zero(t, discardedCount) })
}
