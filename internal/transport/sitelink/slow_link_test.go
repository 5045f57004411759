package sitelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestWindowStopsGrowingWhileRepliesTakeSeconds(t *testing.T) {
	const dataRoundTrip = 2 * time.Second
	w, now := newCongestionWindow(), time.Unix(1000, 0)
	for range 10 {
		now = now.Add(maxQueueDelay)
		w.limitedAt = now
		w.smoothRoundTrip(dataRoundTrip)
		w.recordReply(now.Add(-dataRoundTrip), now, maxPieceBytes, 0)
		w.recordReply(now.Add(-testRoundTrip), now, 0, 0) // a ping on an idle connection
	}
	knownbug.ExpectFailure(t, "window-exceeds-slow-link", func(t require.TestingT) {
		require.LessOrEqual(t, w.size, float64(initialWindowBytes))
	})
}
