package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

const loadSamplePeriod = 250 * time.Millisecond

// loadSample describes the recording machine during a short period.
type loadSample struct {
	LoadAverage float64       `json:"load_average"`
	WakeupDelay time.Duration `json:"wakeup_delay"` // longest overshoot of a 10 ms sleep
}

func (s loadSample) mergeWorst(other loadSample) loadSample {
	return loadSample{max(s.LoadAverage, other.LoadAverage), max(s.WakeupDelay, other.WakeupDelay)}
}

func (s loadSample) String() string {
	return fmt.Sprintf("load average %.0f, wakeup delay %s", s.LoadAverage, s.WakeupDelay.Round(time.Millisecond))
}

func recordLoad(ctx context.Context, recorder *recorder) {
	const sleepDuration = 10 * time.Millisecond
	for ctx.Err() == nil {
		var sample loadSample
		for range loadSamplePeriod / sleepDuration {
			start := time.Now()
			time.Sleep(sleepDuration)
			sample.WakeupDelay = max(sample.WakeupDelay, time.Since(start)-sleepDuration)
		}
		text, _ := os.ReadFile("/proc/loadavg")
		_, _ = fmt.Sscan(string(text), &sample.LoadAverage)
		recorder.addEvent(event{Kind: kindLoad, Load: &sample})
	}
}

// sleepContext returns after duration, or earlier if ctx ends.
func sleepContext(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
