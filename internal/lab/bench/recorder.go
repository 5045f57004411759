package bench

import (
	"errors"
	"sync"
	"time"
)

// recorder builds a Result. A request counts for latency if it was due inside the window from start to end, and for
// goodput if it completed inside. A wrong answer counts at any time.
type recorder struct {
	start, end time.Time
	observe    func(Sample)

	mutex  sync.Mutex
	result *Result
}

func newRecorder(config Config, rate float64, start time.Time) *recorder {
	result := newResult(config, start)
	result.Rate, result.GeneratorCount = rate, 1
	return &recorder{start: start, end: start.Add(config.Duration), result: result}
}

// findSecond returns the counters for an instant, or nil if it is outside the window.
func (r *recorder) findSecond(instant time.Time) *Second {
	if instant.Before(r.start) || !instant.Before(r.end) {
		return nil
	}
	return &r.result.Seconds[instant.Sub(r.start)/time.Second]
}

// recordOutcome records a request that was due at dueTime, was sent lag later and has just ended.
func (r *recorder) recordOutcome(class Class, dueTime time.Time, lag time.Duration, outcome outcome) {
	now := time.Now()
	isWrong := errors.Is(outcome.err, ErrWrongAnswer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.observe != nil {
		r.observe(Sample{class, outcome.server, dueTime, lag, now.Sub(dueTime), outcome.byteCount, outcome.err})
	}
	result := r.result
	if isWrong {
		result.WrongAnswerCount++
		result.WrongAnswers = appendExamples(result.WrongAnswers, outcome.err.Error())
	}
	if second := r.findSecond(now); second != nil && outcome.err == nil {
		second.GoodCount++
		second.GoodBytes += outcome.byteCount
	}
	second := r.findSecond(dueTime)
	if second == nil {
		return
	}
	second.OfferedCount++
	result.DispatchLag.RecordLatency(lag)
	if outcome.isUnrouted {
		result.UnroutedCount++
	}
	statistics := result.getClass(class)
	if outcome.err == nil {
		statistics.Latency.RecordLatency(now.Sub(dueTime))
		statistics.ByteCount += outcome.byteCount
		if outcome.isRetried {
			result.RetriedCount++
		}
		if outcome.isCold {
			result.ColdReadCount++
			result.ColdReadBytes += outcome.byteCount
			if class == ImageRead {
				result.ColdImageLatency.RecordLatency(now.Sub(dueTime))
			}
		}
		return
	}
	second.MissCount++
	statistics.MissCount++
	if !isWrong {
		kind := GetErrorKind(outcome.err)
		if result.ErrorCounts[kind]++; result.ErrorCounts[kind] == 1 {
			result.Errors = appendExamples(result.Errors, outcome.err.Error())
		}
	}
}
