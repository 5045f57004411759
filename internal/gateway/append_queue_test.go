package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/manifest"
)

func toStopwatch(milliseconds time.Duration) stopwatch {
	return stopwatch(milliseconds * time.Millisecond)
}

func TestAppendLimiterRefusesOnlyAStandingQueue(t *testing.T) {
	var limiter appendLimiter
	finishAppend := func(size int, start, end time.Duration) {
		limiter.beginAppend(size)
		limiter.endAppend(size, (end-start)*time.Millisecond, toStopwatch(end))
	}
	// isAdmitted leaves out the effect of earlier refusals.
	isAdmitted := func(now time.Duration) bool {
		defer func() { limiter.limitedUntil = 0 }()
		return limiter.admitUpload(1000, toStopwatch(now))
	}
	limiter.beginAppend(maxImageBytes)
	limiter.beginAppend(1000)
	finishAppend(1000, 0, 1900)
	require.True(t, isAdmitted(1901), "it may be a burst")
	limiter.images.pendingBytes += maxBurstBytes
	require.False(t, isAdmitted(1901), "much is pending")
	limiter.images.pendingBytes -= maxBurstBytes
	finishAppend(1000, 1000, 3000)
	require.False(t, isAdmitted(3001), "the queue stands")
	require.True(t, isAdmitted(8001), "the evidence is old")
	finishAppend(maxImageBytes, 0, 3002)
	finishAppend(maxImageBytes, 0, 3002)
	require.True(t, isAdmitted(3003), "the queue is shorter than what has just drained")

	limiter = appendLimiter{}
	finishAppend(manifest.PartSize, 0, 3004)
	require.False(t, limiter.isCongested(toStopwatch(3005)), "a part may take long")
}

// linkModel transmits images in order of admission.
type linkModel struct {
	appendLimiter
	now     time.Duration
	pending []modelAppend
}

type modelAppend struct{ start, end time.Duration }

// offerLoad takes load as a multiple of the capacity. It returns the share of the capacity that was admitted, and
// the longest latency.
func (m *linkModel) offerLoad(load float64, duration time.Duration) (goodput float64, longestLatency time.Duration) {
	const size, transferTime = 150_000, 20 * time.Millisecond
	for end := m.now + duration; m.now < end; m.now += time.Duration(float64(transferTime) / load) {
		for ; len(m.pending) > 0 && m.pending[0].end <= m.now; m.pending = m.pending[1:] {
			m.endAppend(size, m.pending[0].end-m.pending[0].start, stopwatch(m.pending[0].end))
		}
		if !m.admitUpload(size, stopwatch(m.now)) {
			continue
		}
		added := modelAppend{m.now, m.now + transferTime}
		if len(m.pending) > 0 {
			added.end = m.pending[len(m.pending)-1].end + transferTime
		}
		m.beginAppend(size)
		m.pending, longestLatency = append(m.pending, added), max(longestLatency, added.end-added.start)
		goodput += float64(transferTime) / float64(duration)
	}
	return goodput, longestLatency
}

func TestAppendLimiterKeepsTheQueueShortDuringAnOverload(t *testing.T) {
	var m linkModel
	m.offerLoad(2, 10*time.Second)
	goodput, longestLatency := m.offerLoad(2, 20*time.Second)
	require.Greater(t, goodput, 0.95)
	require.Less(t, longestLatency, 1500*time.Millisecond)

	m.offerLoad(0.5, 4*time.Second)
	require.False(t, m.isCongested(stopwatch(m.now)))
}
