package sitelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowTellsRandomLossesBesideRepairsFromAnOverflow(t *testing.T) {
	for name, test := range map[string]struct {
		queueDelay   time.Duration
		lossCount    int
		isCongestion bool
	}{
		"few losses beside repairs":  {15 * time.Millisecond, 2, false},
		"overflow of a short queue":  {15 * time.Millisecond, 10, true},
		"few losses in a long queue": {testRoundTrip, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, now := newCongestionWindow(), time.Unix(1000, 0)
			recordRound := func(queueDelay time.Duration, lossCount int) {
				sentAt := now
				now = now.Add(testRoundTrip + queueDelay)
				w.recordReply(sentAt, now, 0, burstWindowBytes, 0)
				w.recordReply(sentAt, now, 0, maxPieceBytes, lossCount)
			}
			recordRound(0, 0)
			for range 5 {
				recordRound(test.queueDelay, test.lossCount)
			}
			require.Equal(t, test.isCongestion, w.size < initialWindowBytes)
		})
	}
}
