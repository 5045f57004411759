package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Milliseconds is a latency. It is infinite, and null in JSON, when the quantile falls on a miss.
type Milliseconds float64

func (m Milliseconds) String() string {
	if math.IsInf(float64(m), 1) {
		return "miss"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

// MarshalJSON encodes a number or null.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// Summary holds the figures derived from a Result. Rates are per second.
type Summary struct {
	OfferedRate float64 `json:"offered_rate"`
	Goodput     float64 `json:"goodput"`
	ByteRate    float64 `json:"byte_rate"`
	MissCount   int64   `json:"miss_count"`
	// WorstSecondGoodput is the lowest count of right answers in a whole second.
	WorstSecondGoodput int64 `json:"worst_second_goodput"`
	// WorstSecondRatio is the lowest ratio of right answers to offered requests in a whole second.
	// Unlike WorstSecondGoodput, it does not vary with the Poisson arrivals.
	WorstSecondRatio float64                `json:"worst_second_ratio"`
	Classes          map[Class]ClassSummary `json:"classes"`
	DispatchLagP99   Milliseconds           `json:"dispatch_lag_p99_ms"`
	ColdImageP99     Milliseconds           `json:"cold_image_p99_ms,omitempty"`

	ServerCores                     float64 `json:"server_cores"`
	ServerMicrosecondsPerRequest    float64 `json:"server_us_per_request"`
	RequestsPerCPUSecond            float64 `json:"requests_per_cpu_second"`
	GeneratorMicrosecondsPerRequest float64 `json:"generator_us_per_request"`
}

// ClassSummary holds the latencies of one class, with misses counted as infinite.
type ClassSummary struct {
	Count     int64        `json:"count"`
	MissCount int64        `json:"miss_count"`
	P50       Milliseconds `json:"p50_ms"`
	P99       Milliseconds `json:"p99_ms"`
	P999      Milliseconds `json:"p999_ms"`
	Max       Milliseconds `json:"max_ms"`
}

// ComputeSummary derives the figures.
func (r *Result) ComputeSummary() Summary {
	var total Second
	for _, second := range r.Seconds {
		total.AddCounts(second)
	}
	duration, serverSeconds := r.Config.Duration.Seconds(), r.CPU.getServerSeconds()
	summary := Summary{
		OfferedRate: float64(total.OfferedCount) / duration,
		Goodput:     float64(total.GoodCount) / duration,
		ByteRate:    float64(total.GoodBytes) / duration,
		MissCount:   total.MissCount,

		WorstSecondGoodput: total.GoodCount,
		WorstSecondRatio:   1,
		Classes:            map[Class]ClassSummary{},
		DispatchLagP99:     Milliseconds(r.DispatchLag.GetQuantile(0.99, 0)),
		ColdImageP99:       Milliseconds(r.ColdImageLatency.GetQuantile(0.99, 0)),

		ServerCores:                     serverSeconds / duration,
		ServerMicrosecondsPerRequest:    divideOrZero(1e6*serverSeconds, float64(total.GoodCount)),
		RequestsPerCPUSecond:            divideOrZero(float64(total.GoodCount), serverSeconds),
		GeneratorMicrosecondsPerRequest: divideOrZero(1e6*r.CPU.GeneratorSeconds, float64(total.OfferedCount)),
	}
	for _, second := range r.Seconds[:r.Config.Duration/time.Second] {
		summary.WorstSecondGoodput = min(summary.WorstSecondGoodput, second.GoodCount)
		if second.OfferedCount > 0 {
			summary.WorstSecondRatio = min(summary.WorstSecondRatio, float64(second.GoodCount)/float64(second.OfferedCount))
		}
	}
	for class, statistics := range r.Classes {
		getQuantile := func(quantile float64) Milliseconds {
			return Milliseconds(statistics.Latency.GetQuantile(quantile, statistics.MissCount))
		}
		summary.Classes[class] = ClassSummary{
			Count: statistics.Latency.counts.TotalCount() + statistics.MissCount, MissCount: statistics.MissCount,
			P50: getQuantile(0.5), P99: getQuantile(0.99), P999: getQuantile(0.999), Max: getQuantile(1),
		}
	}
	return summary
}

// GetShareAbove returns the share of a class's requests that took longer than limit or missed.
func (r *Result) GetShareAbove(class Class, limit time.Duration) float64 {
	statistics, exists := r.Classes[class]
	if !exists {
		return 0
	}
	return divideOrZero(float64(statistics.Latency.countAbove(limit)+statistics.MissCount), float64(statistics.Latency.counts.TotalCount()+statistics.MissCount))
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

// WriteReport prints the result for a person.
func (r *Result) WriteReport(output io.Writer) {
	summary := r.ComputeSummary()
	loop := fmt.Sprintf("closed loop with %d clients", r.Config.Concurrency*r.GeneratorCount)
	if r.Rate > 0 {
		loop = fmt.Sprintf("open loop at %.0f requests/s", r.Rate)
	}
	fmt.Fprintf(output, "%s, %s keys, %s route, %s, %v\n\n", r.Config.Mode, r.Config.Keys, r.Config.Route, loop, r.Config.Duration)
	const row = "%-13v %9v %8v %9v %9v %9v %9v\n"
	fmt.Fprintf(output, row, "class", "requests", "misses", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	for _, class := range classes {
		if c, exists := summary.Classes[class]; exists {
			fmt.Fprintf(output, row, class, c.Count, c.MissCount, c.P50, c.P99, c.P999, c.Max)
		}
	}
	fmt.Fprintf(output, "\ngoodput        %.0f requests/s, %.1f MB/s\n", summary.Goodput, summary.ByteRate/1e6)
	fmt.Fprintf(output, "worst second   %d requests; %.1f%% of offered\n", summary.WorstSecondGoodput, 100*summary.WorstSecondRatio)
	if len(r.CPU.ProcessSeconds) > 0 {
		fmt.Fprintf(output, "server CPU     %.2f cores in %d processes, %.1f µs/request, %.0f requests per CPU second\n",
			summary.ServerCores, len(r.CPU.ProcessSeconds), summary.ServerMicrosecondsPerRequest, summary.RequestsPerCPUSecond)
	}
	if names := r.CPU.UnmeasuredProcesses; len(names) > 0 {
		fmt.Fprintf(output, "CPU unknown    %d processes: %s\n", len(names), strings.Join(names[:min(len(names), maxExampleCount)], ", "))
	}
	fmt.Fprintf(output, "generator      %.1f µs/request, dispatch lag p99 %v ms, %d reads without a location\n",
		summary.GeneratorMicrosecondsPerRequest, summary.DispatchLagP99, r.UnroutedCount)
	for _, kind := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(output, "errors         %d x %s\n", r.ErrorCounts[kind], kind)
	}
	for _, example := range r.Errors {
		fmt.Fprintf(output, "  %s\n", example)
	}
	fmt.Fprintf(output, "wrong answers  %d\n", r.WrongAnswerCount)
}
