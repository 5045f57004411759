package fleet

import (
	"fmt"
	"math"

	"github.com/mipic/haystore/internal/lab/bench"
)

// lagClass holds the dispatch lag of every request.
const lagClass bench.Class = "dispatch_lag"

// The precision of histograms. A second's is lower, because a run has hundreds of them.
const (
	stepDigitCount   = 2
	secondDigitCount = 1
)

// tally holds the requests that were due in one interval.
type tally map[bench.Class]*bench.ClassResult

func (t tally) getClass(class bench.Class, digitCount int) *bench.ClassResult {
	if t[class] == nil {
		t[class] = &bench.ClassResult{Latency: bench.NewHistogram(digitCount)}
	}
	return t[class]
}

func (t tally) addSample(sample bench.Sample, digitCount int) {
	if result := t.getClass(sample.Class, digitCount); sample.Err != nil {
		result.MissCount++
	} else {
		result.Latency.RecordLatency(sample.Latency)
		result.ByteCount += sample.ByteCount
	}
}

func (t tally) addTally(other tally) {
	for class, added := range other {
		result := t.getClass(class, stepDigitCount)
		result.Latency.AddCounts(added.Latency)
		result.ByteCount += added.ByteCount
		result.MissCount += added.MissCount
	}
}

// sumClasses returns the number of right answers in classes, and their bytes.
func (t tally) sumClasses(classes ...bench.Class) (goodCount, byteCount int64) {
	for _, class := range classes {
		if result := t[class]; result != nil {
			goodCount, byteCount = goodCount+result.Latency.GetCount(), byteCount+result.ByteCount
		}
	}
	return goodCount, byteCount
}

func (t tally) countRequests() (goodCount, missCount int64) {
	for class, result := range t {
		if class != floorClass && class != lagClass {
			goodCount, missCount = goodCount+result.Latency.GetCount(), missCount+result.MissCount
		}
	}
	return goodCount, missCount
}

// formatLatency returns the p50 and the p99 in milliseconds. A failed request counts as infinitely slow.
func (t tally) formatLatency(class bench.Class) string {
	result := t[class]
	if result == nil {
		return "-"
	}
	formatQuantile := func(quantile float64) string {
		milliseconds := result.Latency.GetQuantile(quantile, result.MissCount)
		if math.IsInf(milliseconds, 1) {
			return "fails"
		} else if milliseconds < 100 {
			return fmt.Sprintf("%.3g", milliseconds)
		}
		return fmt.Sprintf("%.0f", milliseconds)
	}
	return formatQuantile(0.5) + " / " + formatQuantile(0.99)
}
