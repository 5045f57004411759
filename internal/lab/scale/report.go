package scale

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"
)

// unreached is the time of an event that did not occur during its phase.
const unreached time.Duration = math.MaxInt64

// phaseResult is what one or more shards observed during a phase.
type phaseResult struct {
	Name      string
	Duration  time.Duration
	NodeCount int
	// Events holds times from the start of the phase.
	Events     map[string]time.Duration
	Statistics statistics
	Members    []memberSample
}

func (r *phaseResult) mergeResult(other phaseResult) {
	r.NodeCount += other.NodeCount
	for event, elapsed := range other.Events {
		r.Events[event] = max(r.Events[event], elapsed)
	}
	r.Statistics.mergeStatistics(other.Statistics)
	r.Members = append(r.Members, other.Members...)
}

func printMergedReport(output io.Writer, paths []string) error {
	var merged []phaseResult
	for _, path := range paths {
		var results []phaseResult
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &results)
		}
		switch {
		case err != nil:
			return fmt.Errorf("read %s: %w", path, err)
		case merged == nil:
			merged = results
		case len(results) != len(merged):
			return fmt.Errorf("%s has %d phases, expected %d", path, len(results), len(merged))
		default:
			for index, result := range results {
				merged[index].mergeResult(result)
			}
		}
	}
	for _, result := range merged {
		result.printResult(output)
	}
	return nil
}

func (r *phaseResult) printResult(output io.Writer) {
	observed, seconds := r.Statistics, r.Duration.Seconds()
	fmt.Fprintf(output, "\n== %s: %s, %d nodes\n", r.Name, r.Duration, r.NodeCount)
	for _, event := range slices.Sorted(maps.Keys(r.Events)) {
		if r.Events[event] == unreached {
			fmt.Fprintf(output, "%s: not reached\n", event)
		} else {
			fmt.Fprintf(output, "%s: after %.1f s\n", event, r.Events[event].Seconds())
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "call\tsuccesses/s\tthrottled\tfailed\tp50\tp99\tmax\t")
	for _, name := range slices.Sorted(maps.Keys(observed.Calls)) {
		call := observed.Calls[name]
		fmt.Fprintf(table, "%s\t%.1f\t%d\t%d\t%s\t%s\t%s\t\n", name, float64(call.SuccessCount)/seconds, call.ThrottledCount, call.FailedCount,
			call.getQuantile(0.5), call.getQuantile(0.99), call.getQuantile(1))
	}
	_ = table.Flush() // as for the other writes to output, nothing could report a failure
	fmt.Fprintf(output, "oldest lease %.1f s; %d late leases; longest time without a confirmed delete %.2f s; %.1f records/s per node\n",
		observed.MaxLeaseAge.Seconds(), observed.LateLeaseCount, observed.MaxDeleteGap.Seconds(), float64(observed.RecordCount)/seconds/float64(r.NodeCount))
	for _, member := range r.Members {
		fmt.Fprintf(output, "%s: %.2f cores, %.0f MB, %.0f files, %.0f sessions, term %.0f",
			member.URL, member.CPUSeconds/seconds, member.ResidentBytes/1e6, member.OpenFiles, member.Sessions, member.Term)
		if member.IsLeader {
			fmt.Fprint(output, ", leader")
		}
		fmt.Fprintln(output)
	}
}
