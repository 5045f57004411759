package clock

import "time"

// Sample is a time that advances by the monotonic clocks, so a step of the wall clock does not move it.
type Sample struct {
	clock   Clock
	reading time.Time
	// takenWallTime has no monotonic reading.
	takenAt, takenWallTime time.Time
	takenInstant           Instant
}

// NewSample returns a sample whose present time is reading.
func (c Clock) NewSample(reading time.Time) *Sample {
	return &Sample{clock: c, reading: reading, takenAt: c.getMonotonicTime(), takenWallTime: c.GetWallTime().Round(0), takenInstant: c.Now()}
}

func (c Clock) getMonotonicTime() time.Time {
	if c.ReadMonotonicTime != nil {
		return c.ReadMonotonicTime()
	}
	return time.Now()
}

// AddOffset returns a sample that is offset ahead of s.
func (s *Sample) AddOffset(offset time.Duration) *Sample {
	moved := *s
	moved.reading = s.reading.Add(offset)
	return &moved
}

// GetTime counts a suspension of the machine as far as both Instant and the wall clock show it.
func (s *Sample) GetTime() time.Time {
	age := s.clock.getMonotonicTime().Sub(s.takenAt)
	if wallAge := s.clock.GetWallTime().Sub(s.takenWallTime); wallAge > age+time.Second { // Clock.Now is a system call
		age = max(age, min(wallAge, s.clock.Now().Sub(s.takenInstant)))
	}
	return s.reading.Add(age)
}
