package compare

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
)

// slowInterval is the resolution at which slow requests count as simultaneous.
const slowInterval = 100 * time.Millisecond

var (
	reportedHistograms = regexp.MustCompile(`^haystore_(writer_stage|store_sync|gateway_object_duration)_seconds_count`)
	reportedCounters   = regexp.MustCompile(`^go_gc_duration_seconds_count|^haystore_.*(hedges|refusals|handshakes|source_reads|closed_volumes|rpc_calls)_total`)
	// errorDetails matches what differs between errors with one cause.
	errorDetails = regexp.MustCompile(`\w+ of http\S+ |127\.0\.\S+ |,."request_id.*`)
)

// GetQuantile takes values that are sorted and not empty.
func GetQuantile[Value any](values []Value, quantile float64) Value {
	return values[max(0, int(math.Ceil(quantile*float64(len(values))))-1)]
}

// writeRequests prints each class's latencies, and what sets its slowest 1% apart. Both leave out failed requests.
func (b *breakdown) writeRequests(samples []bench.Sample, elapsed time.Duration, threads timeline) (goodCount int) {
	classes, errorCounts := map[bench.Class][]bench.Sample{}, map[string]int{}
	for _, sample := range samples {
		if sample.Err != nil {
			errorCounts[fmt.Sprintf("%s: %.200s", sample.Class, errorDetails.ReplaceAllString(sample.Err.Error(), ""))]++
			continue
		}
		classes[sample.Class] = append(classes[sample.Class], sample)
		goodCount++
	}
	fmt.Fprintf(b.output, "%d requests in %.2f s; %.0f right answers/s; %d failed\n", len(samples), elapsed.Seconds(),
		float64(goodCount)/elapsed.Seconds(), len(samples)-goodCount)
	for _, text := range slices.Sorted(maps.Keys(errorCounts)) {
		fmt.Fprintf(b.output, "failed: %d x %s\n", errorCounts[text], text)
	}
	const row = "%-13s %7d %8.0f %8.2f %8.2f %8.2f | %8.0f %8.2f %7.2f %9.0f %14.0f\n"
	fmt.Fprintf(b.output, "%65v slowest 1%%:\n%s\n", "|", "class           count  mean KB  mean ms   p50 ms   p99 ms |  mean KB  mean ms  lag ms  % 1 node  % 3 intervals")
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		all := classes[class]
		slices.SortFunc(all, func(x, y bench.Sample) int { return cmp.Compare(x.Latency, y.Latency) })
		slow := all[len(all)*99/100:]
		getSize := func(s bench.Sample) float64 { return float64(s.ByteCount) / 1e3 }
		getLatency := func(s bench.Sample) float64 { return 1e3 * s.Latency.Seconds() }
		fmt.Fprintf(b.output, row, class, len(all), computeMean(all, getSize), computeMean(all, getLatency),
			getLatency(GetQuantile(all, 0.5)), getLatency(GetQuantile(all, 0.99)), computeMean(slow, getSize), computeMean(slow, getLatency),
			computeMean(slow, func(s bench.Sample) float64 { return 1e3 * s.DispatchLag.Seconds() }),
			computeTopShare(slow, 1, func(s bench.Sample) any { return s.Server }),
			computeTopShare(slow, 3, func(s bench.Sample) any { return s.DueTime.UnixNano() / int64(slowInterval) }))
		if b.isProfiled {
			fmt.Fprintf(b.output, "  threads during all: %s | during the slowest: %s\n", b.describeThreads(threads, all), b.describeThreads(threads, slow))
		}
	}
	return goodCount
}

func computeMean(samples []bench.Sample, getValue func(bench.Sample) float64) (mean float64) {
	for _, sample := range samples {
		mean += getValue(sample) / float64(len(samples))
	}
	return mean
}

// computeTopShare returns the percentage of samples that have one of the keyCount most frequent keys.
func computeTopShare(samples []bench.Sample, keyCount int, getKey func(bench.Sample) any) (share float64) {
	counts := map[any]int{}
	for _, sample := range samples {
		counts[getKey(sample)]++
	}
	for _, count := range slices.Sorted(maps.Values(counts))[max(0, len(counts)-keyCount):] {
		share += 100 * float64(count) / float64(len(samples))
	}
	return share
}

// writeFinishTimes takes a time for each of b.nodes.
func (b *breakdown) writeFinishTimes(times []time.Duration) {
	sorted := slices.Sorted(slices.Values(times))
	fmt.Fprintf(b.output, "nodes finished: 50%% at %.3f s, 90%% at %.3f s, the last (%s) at %.3f s\n", GetQuantile(sorted, 0.5).Seconds(),
		GetQuantile(sorted, 0.9).Seconds(), b.nodes[slices.Index(times, slices.Max(times))].Name, slices.Max(times).Seconds())
}

// writeNodes prints when each node sent its last answer, and how evenly the nodes were loaded.
func (b *breakdown) writeNodes(samples []bench.Sample, start time.Time, usage machineUsage) {
	endTimes, requestCounts := map[string]time.Duration{}, map[string]float64{}
	for _, sample := range samples { // in the order of their ends
		if sample.Server != nil {
			endTimes[sample.Server.URL] = sample.DueTime.Add(sample.Latency).Sub(start)
			requestCounts[sample.Server.URL]++
		}
	}
	var times []time.Duration
	figures := map[string][]float64{}
	for _, node := range b.nodes {
		times = append(times, endTimes[node.URL])
		figures["requests"] = append(figures["requests"], requestCounts[node.URL])
		figures["seconds running"] = append(figures["seconds running"], usage.processes[node.PID].running)
		figures["seconds runnable"] = append(figures["seconds runnable"], usage.processes[node.PID].runnable)
	}
	b.writeFinishTimes(times)
	fmt.Fprint(b.output, "last requests:")
	for _, sample := range samples[max(0, len(samples)-6):] {
		fmt.Fprintf(b.output, " %s of %d KB in %d ms;", sample.Class, sample.ByteCount/1000, sample.Latency.Milliseconds())
	}
	fmt.Fprintln(b.output)
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		values := slices.Sorted(slices.Values(figures[name]))
		fmt.Fprintf(b.output, "%s of a node: least %.5g, median %.5g, 90%% %.5g, most %.5g\n", name,
			values[0], GetQuantile(values, 0.5), GetQuantile(values, 0.9), GetQuantile(values, 1))
	}
}

// writeRoles prints the mean number of each role's threads that ran or waited for a core.
func (b *breakdown) writeRoles(usage machineUsage, elapsed time.Duration, goodCount int) {
	totals := map[string]processUsage{}
	for pid, role := range b.roles {
		totals[role] = processUsage{totals[role].running + usage.processes[pid].running, totals[role].runnable + usage.processes[pid].runnable}
	}
	for _, role := range slices.Sorted(maps.Keys(totals)) {
		total := totals[role]
		fmt.Fprintf(b.output, "%s: %.2f threads running, %.2f runnable", role, total.running/elapsed.Seconds(), total.runnable/elapsed.Seconds())
		if goodCount > 0 {
			fmt.Fprintf(b.output, "; %.0f µs of CPU per right answer", 1e6*total.running/float64(goodCount))
		}
		fmt.Fprintln(b.output)
	}
	if goodCount > 0 {
		writeShares(b.output, "servers' cores", usage.serverCores)
	}
}

func writeShares(output io.Writer, title string, amounts map[string]float64) {
	var total float64
	for _, amount := range amounts {
		total += amount
	}
	var shares []string
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		shares = append(shares, fmt.Sprintf("%s %.1f%%", name, 100*amounts[name]/total))
	}
	if total > 0 {
		fmt.Fprintf(output, "%s: %s\n", title, strings.Join(shares, ", "))
	}
}

// writeMetrics prints the growth of the series that explain waits.
func (b *breakdown) writeMetrics(before, after map[string]float64) {
	getGrowth := func(series string) float64 { return after[series] - before[series] }
	fmt.Fprintf(b.output, "link's smoothed round trip: %.1f ms\n", 1e3*after["haystore_link_round_trip_seconds"]/float64(len(b.nodes)))
	for _, series := range slices.Sorted(maps.Keys(after)) {
		switch count := getGrowth(series); {
		case count == 0:
		case reportedCounters.MatchString(series):
			fmt.Fprintf(b.output, "%s: %.0f\n", series, count)
		case reportedHistograms.MatchString(series):
			name, labels, _ := strings.Cut(series, "_count")
			p99Bound := math.Inf(1)
			for bucket := range after {
				rest, isBucket := strings.CutPrefix(bucket, name+"_bucket"+strings.TrimSuffix(labels, "}"))
				if bound, err := strconv.ParseFloat(strings.Trim(rest, `{,le="}`), 64); isBucket && err == nil && getGrowth(bucket) >= 0.99*count {
					p99Bound = min(p99Bound, bound)
				}
			}
			fmt.Fprintf(b.output, "%s%s: %.0f, mean %.2f ms, p99 at most %.3g ms\n", name, labels, count, 1e3*getGrowth(name+"_sum"+labels)/count, 1e3*p99Bound)
		}
	}
}
