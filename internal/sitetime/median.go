package sitetime

import (
	"maps"
	"slices"
	"time"
)

const (
	// sampleLifetime is how long the wall clock of a silent machine, or the reading of a silent site, counts.
	sampleLifetime = 10 * time.Second
	// medianLifetimePerSample bounds the share of time spent sorting: 1,500 samples are sorted every 1.5 s.
	medianLifetimePerSample = time.Millisecond
)

// wallClocks has the wall clocks of a site's machines.
type wallClocks struct {
	samples map[string]wallSample
	median  wallSample
}

type wallSample struct {
	unixMilli int64
	takenAt   time.Time
}

func (s wallSample) getUnixMilli(now time.Time) int64 {
	if s.unixMilli == 0 {
		return 0
	}
	return s.unixMilli + now.Sub(s.takenAt).Milliseconds()
}

func (w *wallClocks) recordSample(machine string, unixMilli int64, now time.Time) {
	if w.samples == nil {
		w.samples = map[string]wallSample{}
	}
	if unixMilli != 0 {
		w.samples[machine] = wallSample{unixMilli, now}
	}
}

// getMedian returns zero unless more than half of the clocks, and at least two, agree with the median. The leader's
// own clock does not count, since a node may share it.
func (w *wallClocks) getMedian(now time.Time) int64 {
	if now.Sub(w.median.takenAt) >= time.Duration(len(w.samples))*medianLifetimePerSample {
		w.median = wallSample{w.computeMedian(now), now}
	}
	return w.median.getUnixMilli(now)
}

func (w *wallClocks) computeMedian(now time.Time) int64 {
	maps.DeleteFunc(w.samples, func(_ string, sample wallSample) bool { return now.Sub(sample.takenAt) > sampleLifetime })
	if len(w.samples) < 2 {
		return 0
	}
	var readings []int64
	for _, sample := range w.samples {
		readings = append(readings, sample.getUnixMilli(now))
	}
	slices.Sort(readings)
	median := readings[len(readings)/2]
	first, _ := slices.BinarySearch(readings, median-Tolerance.Milliseconds())
	end, _ := slices.BinarySearch(readings, median+Tolerance.Milliseconds())
	if 2*(end-first) <= len(readings) {
		return 0
	}
	return median
}
