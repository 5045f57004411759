package clock

import "time"

// Sample is a time that advances by the monotonic clocks, so a step of the wall clock does not move it.
type Sample struct {
	clock        Clock
	reading      time.Time
	takenAt      time.Time
	takenInstant Instant
}

// NewSample returns a sample whose present time is reading.
func (c Clock) NewSample(reading time.Time) *Sample {
	return &Sample{clock: c, reading: reading, takenAt: time.Now(), takenInstant: c.Now()}
}

// GetTime does not count the time for which the machine was suspended.
func (s *Sample) GetTime() time.Time { return s.reading.Add(time.Since(s.takenAt)) }

// GetStep returns how far reading is ahead of the sample, less what a suspension explains.
func (s *Sample) GetStep(reading time.Time) time.Duration {
	step := reading.Sub(s.GetTime())
	if step > time.Second { // Clock.Now is a system call
		suspended := s.clock.Now().Sub(s.takenInstant) - time.Since(s.takenAt)
		step -= min(max(suspended, 0), step)
	}
	return step
}
