package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"
)

const (
	resultVersion   = 1
	maxExampleCount = 10
	// maxStartSkew is how far apart generators may start for their seconds to be added up.
	maxStartSkew = 500 * time.Millisecond
)

// Result is the record of one run. It holds only counts and histograms, so that results can be merged exactly.
type Result struct {
	Version        int       `json:"version"`
	Config         Config    `json:"config"`
	Rate           float64   `json:"rate"` // 0 for a closed loop
	GeneratorCount int       `json:"generator_count"`
	StartTime      time.Time `json:"start_time"` // after the warmup

	Classes map[Class]*ClassResult `json:"classes"`
	Seconds []Second               `json:"seconds"`
	// DispatchLag is how late the generator sent requests. It is part of their latency.
	DispatchLag Histogram `json:"dispatch_lag"`
	// UnroutedCount counts reads that did not take the configured route, for lack of a usable location.
	UnroutedCount int64 `json:"unrouted_count"`
	// RetriedCount counts the right answers that needed a retry.
	RetriedCount int64 `json:"retried_count,omitempty"`
	// ColdReadCount and ColdReadBytes count the right answers to reads of cold objects.
	ColdReadCount int64 `json:"cold_read_count"`
	ColdReadBytes int64 `json:"cold_read_bytes"`
	// ColdImageLatency holds those of images, which ImageRead counts too.
	ColdImageLatency Histogram `json:"cold_image_latency"`
	CPU              CPUUsage  `json:"cpu"`

	ErrorCounts      map[string]int64 `json:"error_counts"`
	Errors           []string         `json:"errors,omitempty"` // examples
	WrongAnswerCount int64            `json:"wrong_answer_count"`
	WrongAnswers     []string         `json:"wrong_answers,omitempty"` // examples
}

// ClassResult holds the requests of one class that were due during the run.
type ClassResult struct {
	Latency   Histogram `json:"latency"` // of right answers
	ByteCount int64     `json:"byte_count"`
	// MissCount counts errors and wrong answers.
	MissCount int64 `json:"miss_count"`
}

// Second counts the requests that were due (offered, miss) or answered rightly (good) in one second.
type Second struct {
	OfferedCount int64 `json:"offered_count"`
	MissCount    int64 `json:"miss_count"`
	GoodCount    int64 `json:"good_count"`
	GoodBytes    int64 `json:"good_bytes"`
}

// AddCounts adds the counts of other.
func (s *Second) AddCounts(other Second) {
	s.OfferedCount += other.OfferedCount
	s.MissCount += other.MissCount
	s.GoodCount += other.GoodCount
	s.GoodBytes += other.GoodBytes
}

func newResult(config Config, start time.Time) *Result {
	return &Result{
		Version: resultVersion, Config: config, StartTime: start,
		Classes:     map[Class]*ClassResult{},
		Seconds:     make([]Second, int(math.Ceil(config.Duration.Seconds()))),
		DispatchLag: newHistogram(), ColdImageLatency: newHistogram(),
		CPU:         CPUUsage{ProcessSeconds: map[string]float64{}},
		ErrorCounts: map[string]int64{},
	}
}

func (r *Result) getClass(class Class) *ClassResult {
	if r.Classes[class] == nil {
		r.Classes[class] = &ClassResult{Latency: newHistogram()}
	}
	return r.Classes[class]
}

// CountUploads returns the number and the total size of the acknowledged uploads.
func (r *Result) CountUploads() (count, byteCount int64) {
	for _, class := range []Class{ImageUpload, ClipUpload} {
		if statistics := r.Classes[class]; statistics != nil {
			count, byteCount = count+statistics.Latency.counts.TotalCount(), byteCount+statistics.ByteCount
		}
	}
	return count, byteCount
}

func appendExamples(examples []string, added ...string) []string {
	return append(examples, added[:min(len(added), maxExampleCount-len(examples))]...)
}

// CheckAnswers returns an error that wraps ErrWrongAnswer if there was one.
func (r *Result) CheckAnswers() error {
	if r.WrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%w count is %d, examples: %q", ErrWrongAnswer, r.WrongAnswerCount, r.WrongAnswers)
}

// MergeResults adds up the results of generators that ran at the same time.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	merged := newResult(results[0].Config, results[0].StartTime)
	for index, result := range results {
		skew := result.StartTime.Sub(merged.StartTime).Abs()
		if skew > maxStartSkew || result.Config.Duration != merged.Config.Duration {
			return nil, fmt.Errorf("result %d started %v apart from the first and lasted %v, expected at most %v and %v: "+
				"give all generators the same --start-at, --warmup and --duration",
				index+1, skew, result.Config.Duration, maxStartSkew, merged.Config.Duration)
		}
		merged.addResult(result)
	}
	return merged, nil
}

func (r *Result) addResult(other *Result) {
	r.Rate += other.Rate
	r.GeneratorCount += other.GeneratorCount
	for class, statistics := range other.Classes {
		r.getClass(class).Latency.counts.Merge(statistics.Latency.counts)
		r.getClass(class).ByteCount += statistics.ByteCount
		r.getClass(class).MissCount += statistics.MissCount
	}
	for index, second := range other.Seconds {
		r.Seconds[index].AddCounts(second)
	}
	r.DispatchLag.counts.Merge(other.DispatchLag.counts)
	r.ColdImageLatency.counts.Merge(other.ColdImageLatency.counts)
	r.UnroutedCount += other.UnroutedCount
	r.RetriedCount += other.RetriedCount
	r.ColdReadCount += other.ColdReadCount
	r.ColdReadBytes += other.ColdReadBytes
	r.CPU.addUsage(other.CPU)
	for kind, count := range other.ErrorCounts {
		r.ErrorCounts[kind] += count
	}
	r.Errors = appendExamples(r.Errors, other.Errors...)
	r.WrongAnswerCount += other.WrongAnswerCount
	r.WrongAnswers = appendExamples(r.WrongAnswers, other.WrongAnswers...)
}

// Save writes the result as JSON, with its summary for other programs to read.
func (r *Result) Save(path string) error {
	encoded, err := json.MarshalIndent(struct {
		Summary Summary `json:"summary"`
		*Result
	}{r.ComputeSummary(), r}, "", " ")
	if err != nil {
		return fmt.Errorf("encode result: %w", err)
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// LoadResult reads a file that Save wrote.
func LoadResult(path string) (*Result, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := Result{ColdImageLatency: newHistogram()} // the files of earlier releases lack it
	if err := json.Unmarshal(encoded, &result); err != nil {
		return nil, fmt.Errorf("parse result %s: %w", path, err)
	}
	if result.Version != resultVersion {
		return nil, fmt.Errorf("result %s has version %d, expected %d", path, result.Version, resultVersion)
	}
	isComplete := result.DispatchLag.counts != nil && float64(len(result.Seconds)) == math.Ceil(result.Config.Duration.Seconds())
	for _, statistics := range result.Classes {
		isComplete = isComplete && statistics != nil && statistics.Latency.counts != nil
	}
	if !isComplete {
		return nil, fmt.Errorf("result %s lacks a histogram or a second", path)
	}
	return &result, nil
}
