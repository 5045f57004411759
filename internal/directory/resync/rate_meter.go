package resync

import "time"

// rateMeter measures the growth of a counter over the last one to two windows.
type rateMeter struct {
	window time.Duration
	// The measurement runs from start to latest. next replaces start once it is a window old.
	start, next, latest reading
}

type reading struct {
	at    time.Time
	value int64
}

func (m *rateMeter) recordValue(value int64, now time.Time) {
	if m.latest = (reading{now, value}); m.start.at.IsZero() {
		m.start, m.next = m.latest, m.latest
	} else if now.Sub(m.next.at) >= m.window {
		m.start, m.next = m.next, m.latest
	}
}

func (m *rateMeter) getDuration() time.Duration { return m.latest.at.Sub(m.start.at) }

// getRate returns the growth per second.
func (m *rateMeter) getRate() float64 {
	return float64(m.latest.value-m.start.value) / max(m.getDuration(), time.Second).Seconds()
}
