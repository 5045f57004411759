package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

const (
	readLatencyLimit = 25 * time.Millisecond
	// uploadLatencyAllowance is added to the link's round trip.
	uploadLatencyAllowance = 50 * time.Millisecond
	// minGoodputRatio rejects a rate at which images are fast but clips or deletes fail or queue up.
	minGoodputRatio = 0.97

	// The first step is small, so that a good initial rate makes a search short.
	firstSearchFactor = 1.2
	searchFactor      = 1.6
	searchPrecision   = 1.05
	maxSearchSteps    = 16
)

// ErrNoRate means that no rate that was tried met the limits.
var ErrNoRate = errors.New("no rate met the latency limits")

// CheckLimits returns the first limit that the run exceeds, or nil.
func (s Summary) CheckLimits(linkRoundTrip time.Duration) error {
	for _, limit := range []struct {
		class Class
		p99   time.Duration
	}{{ImageRead, readLatencyLimit}, {ImageUpload, linkRoundTrip + uploadLatencyAllowance}} {
		if p99 := s.Classes[limit.class].P99; float64(p99) > limit.p99.Seconds()*1000 {
			return fmt.Errorf("%s p99 exceeds %v", limit.class, limit.p99)
		}
	}
	if s.Goodput == 0 || s.Goodput < minGoodputRatio*s.OfferedRate {
		return fmt.Errorf("goodput is below %.0f%% of the offered rate", 100*minGoodputRatio)
	}
	return nil
}

// SearchRate returns the run at the highest rate that passes CheckLimits. It prints each step to progress, and stops
// at a wrong answer.
func SearchRate(initialRate float64, linkRoundTrip time.Duration, progress io.Writer, measure func(rate float64) (*Result, error)) (best *Result, err error) {
	_, err = FindHighestRate(initialRate, func(rate float64) (bool, error) {
		result, err := measure(rate)
		if err == nil {
			err = result.CheckAnswers()
		}
		if err != nil {
			return false, err
		}
		summary, outcome := result.ComputeSummary(), "pass"
		if err := summary.CheckLimits(linkRoundTrip); err != nil {
			outcome = err.Error()
		} else {
			best = result
		}
		fmt.Fprintf(progress, "%7.0f requests/s: goodput %.0f; p99 ms: read %v, upload %v, dispatch lag %v; %s\n", rate,
			summary.Goodput, summary.Classes[ImageRead].P99, summary.Classes[ImageUpload].P99, summary.DispatchLagP99, outcome)
		return best == result, nil
	})
	if err != nil {
		return nil, err
	}
	return best, nil
}

// FindHighestRate returns the highest rate that tryRate passes, to within 5%. From initialRate it moves geometrically
// until one rate has passed and one has failed, then bisects.
func FindHighestRate(initialRate float64, tryRate func(rate float64) (isPassed bool, err error)) (float64, error) {
	passedRate, failedRate := 0.0, math.Inf(1)
	for step, rate := 0, initialRate; step < maxSearchSteps && failedRate > passedRate*searchPrecision; step++ {
		isPassed, err := tryRate(rate)
		if err != nil {
			return 0, fmt.Errorf("at %.0f requests/s: %w", rate, err)
		}
		if isPassed {
			passedRate = rate
		} else {
			failedRate = rate
		}
		factor := searchFactor
		if step == 0 {
			factor = firstSearchFactor
		}
		switch {
		case passedRate == 0 && rate < initialRate/10:
			return 0, fmt.Errorf("%w, down to %.0f requests/s", ErrNoRate, rate)
		case passedRate == 0:
			rate /= factor
		case math.IsInf(failedRate, 1):
			rate *= factor
		default:
			rate = math.Sqrt(passedRate * failedRate)
		}
	}
	return passedRate, nil
}
