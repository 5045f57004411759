package sitelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowStopsGrowingWhileRepliesTakeSeconds(t *testing.T) {
	const dataRoundTrip = 2 * time.Second
	for name, smallFrameBytes := range map[string]int{"ping": 0, "small object": 1000} {
		t.Run(name, func(t *testing.T) {
			w, now := newCongestionWindow(), time.Unix(1000, 0)
			for range 10 {
				now = now.Add(maxQueueDelay)
				w.limitedAt = now
				w.smoothRoundTrip(dataRoundTrip)
				w.recordReply(now.Add(-dataRoundTrip), now, 0, maxPieceBytes, 0)
				w.recordReply(now.Add(-testRoundTrip), now, 0, smallFrameBytes, 0) // on an idle connection
			}
			require.LessOrEqual(t, w.size, float64(initialWindowBytes))
		})
	}
}
