package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queueModel is one core that serves requests in order of arrival.
type queueModel struct {
	shedder
	now, busyUntil time.Duration
}

const (
	modelServiceTime = time.Millisecond
	modelRefusalTime = modelServiceTime / 50
)

// offerLoad takes load as a multiple of the capacity. It returns the share of the capacity that was served, the share
// of the requests that was refused, and the longest wait.
func (m *queueModel) offerLoad(load float64, duration time.Duration) (goodput, refused float64, longestWait time.Duration) {
	interval := time.Duration(float64(modelServiceTime) / load)
	var admittedCount, credit float64
	for end := m.now + duration; m.now < end; m.now += interval {
		start := max(m.now, m.busyUntil)
		longestWait = max(longestWait, start-m.now)
		if m.isSampleDue(stopwatch(start)) {
			m.recordDelay(start-m.now, stopwatch(start))
		}
		m.busyUntil = start + modelRefusalTime
		if credit += 1 - m.getRefusedShare(); credit >= 1 {
			credit, admittedCount, m.busyUntil = credit-1, admittedCount+1, start+modelServiceTime
		}
	}
	goodput = admittedCount * float64(modelServiceTime) / float64(duration)
	return goodput, 1 - goodput/load, longestWait
}

func newQueueModel() *queueModel {
	return &queueModel{shedder: shedder{maxDelay: DefaultConfig().MaxQueueDelay.Get()}}
}

func TestShedderBoundsTheQueueAndKeepsGoodput(t *testing.T) {
	m := newQueueModel()
	m.offerLoad(3, 10*time.Second)
	goodput, _, longestWait := m.offerLoad(3, 20*time.Second)
	require.Greater(t, goodput, 0.8)
	require.Less(t, longestWait, 300*time.Millisecond)

	m.offerLoad(0.7, 3*time.Second)
	_, refused, _ := m.offerLoad(0.7, time.Second)
	require.InDelta(t, 0, refused, 0.002)
}

func TestShedderIgnoresTheBacklogOfAShortPause(t *testing.T) {
	m := newQueueModel()
	m.offerLoad(0.7, time.Second)
	m.busyUntil += 900 * time.Millisecond
	_, refused, _ := m.offerLoad(0.7, 5*time.Second)
	require.InDelta(t, 0, refused, 0.002)
}

func TestShedderStopsSoonAtLightLoad(t *testing.T) {
	m := newQueueModel()
	m.offerLoad(10, 10*time.Second)
	m.now = m.busyUntil
	m.offerLoad(0.001, 3*time.Second)
	require.Zero(t, m.getRefusedShare())
}

// recordConstantDelay passes a sample every millisecond.
func (m *queueModel) recordConstantDelay(delay, duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		m.recordDelay(delay, stopwatch(m.now))
	}
}

func TestShedderToleratesAClosedLoopWithAModerateDelay(t *testing.T) {
	m := newQueueModel()
	m.recordConstantDelay(400*time.Millisecond, 10*time.Second)
	require.Zero(t, m.getRefusedShare())

	m = newQueueModel()
	m.recordConstantDelay(2*time.Second, 2*time.Second)
	require.Positive(t, m.getRefusedShare())
}

func TestNodeIsBusyOnlyWhileRequestsKeepWaiting(t *testing.T) {
	m := newQueueModel()
	m.offerLoad(0.1, time.Second)
	m.busyUntil += 900 * time.Millisecond
	m.offerLoad(0.1, 2*time.Second)
	require.False(t, m.drainBusyState(), "after a pause")
	m.recordConstantDelay(50*time.Millisecond, time.Second)
	require.False(t, m.isOverloaded(stopwatch(m.now)))
	require.True(t, m.drainBusyState())
	require.False(t, m.drainBusyState())
}
