package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestHistoryKeepsAFailedLogUntilItsFinalCountsAreVerified(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.openBothVolumes()
		_, markOpenVerified := f.History.ListCounts()
		f.setFault(storeFault{isFailing: true}, "a1")
		retried := f.appendDurably(1000)
		markOpenVerified()
		failed := protocol.WriterCount{Volume: 1, CommittedCount: 1, AppendedCount: 2}
		counts, markVerified := f.History.ListCounts()
		require.Contains(t, counts, failed)
		markVerified()
		counts, _ = f.History.ListCounts()
		require.NotContains(t, counts, failed)
		require.Contains(t, counts, protocol.WriterCount{Volume: retried.Volume, CommittedCount: 1, AppendedCount: 1})
	})
}
