package bench

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the largest value that a Histogram distinguishes.
const maxLatency = time.Hour

// Histogram counts latencies in microseconds. Its text is HdrHistogram's compressed encoding.
type Histogram struct {
	counts *hdrhistogram.Histogram
}

func newHistogram() Histogram { return NewHistogram(3) }

// NewHistogram returns a histogram with digitCount significant digits.
func NewHistogram(digitCount int) Histogram {
	return Histogram{hdrhistogram.New(1, maxLatency.Microseconds(), digitCount)}
}

// AddCounts adds the latencies of other.
func (h Histogram) AddCounts(other Histogram) { h.counts.Merge(other.counts) }

// GetCount returns the number of latencies.
func (h Histogram) GetCount() int64 { return h.counts.TotalCount() }

// RecordLatency counts one latency.
func (h Histogram) RecordLatency(latency time.Duration) {
	_ = h.counts.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // fails only out of range
}

// GetQuantile returns a quantile in milliseconds, after adding missCount infinite latencies.
func (h Histogram) GetQuantile(quantile float64, missCount int64) float64 {
	count := h.counts.TotalCount()
	rank := math.Ceil(quantile * float64(count+missCount))
	switch {
	case rank == 0:
		return 0
	case rank > float64(count):
		return math.Inf(1)
	}
	return float64(h.counts.ValueAtPercentile(100*rank/float64(count))) / 1000
}

// countAbove returns how many latencies exceed limit, to the histogram's precision.
func (h Histogram) countAbove(limit time.Duration) (count int64) {
	for _, bar := range h.counts.Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// MarshalText encodes the histogram.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText decodes the output of MarshalText.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}
