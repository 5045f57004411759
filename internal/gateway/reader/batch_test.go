package reader

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/requesttrace"
)

func (s *fakeSite) runBatchRead(t *testing.T) (latency time.Duration) {
	var trace requesttrace.Trace
	trace.IsBatch.Store(true)
	start := time.Now()
	require.NoError(t, s.ReadNeedle(&trace, s.query, &Result{}))
	return time.Since(start)
}

func TestBatchReadYieldsToADiskQueueWithoutStarvingOrHedging(t *testing.T) {
	for _, isStriped := range []bool{false, true} {
		runOnSite(t, isStriped, func(t *testing.T, site *fakeSite) {
			require.Equal(t, seekTime, site.runBatchRead(t), "an idle disk")
			site.setReplicas(time.Second, time.Second)
			require.InDelta(t, batchYieldTime+time.Second+maxBatchBackoff, site.runBatchRead(t), float64(maxBatchBackoff))
			require.Equal(t, 2, site.takeReplicaReadCount())
			require.Zero(t, site.countDegradedReads())
			require.Equal(t, hedgeBurst, site.takeAllTokens())
		})
	}
}

func TestBatchReadBypassesAFaultyHolder(t *testing.T) {
	for latency, err := range map[time.Duration]error{0: io.EOF, time.Hour: nil} {
		runOnSite(t, true, func(t *testing.T, site *fakeSite) {
			site.first.latency, site.first.err = latency, err
			require.Less(t, site.runBatchRead(t), 2*stallTimeout)
		})
	}
}
