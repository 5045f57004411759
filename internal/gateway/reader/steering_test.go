package reader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const address = "holder"

var testStart = time.Unix(1_000_000, 0)

func (s *steering) recordCall(latency time.Duration, hasFailed bool, end time.Time) {
	s.beginCall(address, true, 0, end.Add(-latency))
	s.endCall(address, latency, hasFailed, end)
}

func TestStallShowsBeforeAnyCallEnds(t *testing.T) {
	s := newSteering(DefaultConfig())
	s.beginCall(address, true, 0, testStart)
	require.Greater(t, s.rateSource(address, testStart.Add(time.Millisecond)).cost, s.rateSource("other", testStart).cost)
	require.False(t, s.rateSource(address, testStart.Add(5*time.Millisecond)).isImpaired)
	require.True(t, s.rateSource(address, testStart.Add(25*time.Millisecond)).isImpaired)

	s.beginCall("sending a part", true, 16<<20, testStart)
	require.False(t, s.rateSource("sending a part", testStart.Add(100*time.Millisecond)).isImpaired)
}

func TestSlowOrFailedSourceIsTriedAgainLater(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		s := newSteering(DefaultConfig())
		latency := 200 * time.Millisecond
		if hasFailed {
			latency = 0
		}
		s.recordCall(latency, hasFailed, testStart)
		require.True(t, s.rateSource(address, testStart.Add(500*time.Millisecond)).isImpaired)
		require.False(t, s.rateSource(address, testStart.Add(10*time.Second)).isImpaired)
	}
}

func TestGeneralOverloadImpairsNoSourceAndShedsLoad(t *testing.T) {
	s := newSteering(DefaultConfig())
	const latency = 1600 * time.Millisecond
	for range 100 {
		s.recordCall(latency, false, testStart)
		s.recordWin(latency)
	}
	require.False(t, s.rateSource(address, testStart).isImpaired)
	require.Equal(t, maxHedgeDelay, s.beginRead())
	for range minQueueLength {
		require.True(t, s.beginCall(address, true, 0, testStart))
	}
	require.False(t, s.beginCall(address, true, 0, testStart))
}

func TestBriefStallRefusesNoRead(t *testing.T) {
	s := newSteering(DefaultConfig())
	for range minQueueLength {
		require.True(t, s.beginCall(address, true, 0, testStart))
	}
	require.True(t, s.beginCall(address, true, 0, testStart.Add(900*time.Millisecond)))
}

func TestHedgesAreAShareOfReads(t *testing.T) {
	s := newSteering(DefaultConfig())
	const readCount = 10_000
	hedgeCount := 0
	for range readCount {
		if s.beginRead(); s.takeHedge() {
			hedgeCount++
		}
	}
	require.InDelta(t, hedgeBurst+readCount/10, hedgeCount, 1)
}

func TestTypicalLatencyTracksThe95thPercentile(t *testing.T) {
	s := newSteering(DefaultConfig())
	for sample := range 10_000 {
		s.recordWin(time.Duration(sample*37%100) * time.Millisecond)
	}
	require.InEpsilon(t, 95*time.Millisecond, s.typicalLatency, 0.15)
}
