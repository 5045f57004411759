package fleet

import (
	"time"
)

// window is an interval of wall-clock time.
type window struct{ start, end time.Time }

func newWindow(start time.Time, seconds float64) window {
	return window{start, start.Add(time.Duration(seconds * float64(time.Second)))}
}

func (w window) getSeconds() float64 { return w.end.Sub(w.start).Seconds() }

// usage is what machines did in a window.
type usage struct {
	// counters holds the growth of each counter.
	counters       map[string]float64
	maxSocketCount int
}

// timelines holds, by host, a timeline for each time that a machine was started.
type timelines map[string][]timeline

func (t timelines) getUsage(w window, machines ...machine) usage {
	total := usage{counters: map[string]float64{}}
	for _, m := range machines {
		for _, samples := range t[m.Host] {
			for _, name := range append([]string{programUser, programKernel, programWait, handshakeCount}, coreStates...) {
				total.counters[name] += samples.interpolateCounter(name, w.end) - samples.interpolateCounter(name, w.start)
			}
			for _, sample := range samples {
				if sample.UnixMillis >= w.start.UnixMilli() && sample.UnixMillis < w.end.Add(time.Second).UnixMilli() {
					total.maxSocketCount = max(total.maxSocketCount, sample.SocketCount)
				}
			}
		}
	}
	return total
}

// findStart returns the ready time in seconds, and the start, of the last start of m before instant. The seconds are 0
// if it never became ready.
func (t timelines) findStart(m machine, instant time.Time) (readySeconds float64, start time.Time) {
	for _, samples := range t[m.Host] {
		if first := time.UnixMilli(samples[0].UnixMillis); first.Before(instant) && first.After(start) {
			readySeconds, start = samples[len(samples)-1].ReadySeconds, first
		}
	}
	return readySeconds, start
}

func (u usage) getProgramSeconds() float64 {
	return u.counters[programUser] + u.counters[programKernel]
}

func (u usage) getCoreSeconds() (seconds float64) {
	for _, state := range coreStates {
		seconds += u.counters[state]
	}
	return seconds
}

// getShare returns the share of the cores' time in a state.
func (u usage) getShare(state string) float64 {
	return divideOrZero(u.counters[state], u.getCoreSeconds())
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
