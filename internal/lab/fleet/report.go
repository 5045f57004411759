package fleet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/compare"
)

// A generator is starved in a step if it exceeds one of these, or --max-steal.
const (
	maxLagMilliseconds = 10
	maxBusyShare       = 0.9
)

func (o *options) addReportFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&o.maxSteal, "max-steal", 0.12, "leave out the latencies of generators whose host withheld a larger share of their cores")
	flags.BoolVar(&o.hasSeries, "series", false, "also print each second")
	flags.StringVar(&o.seriesSite, "site", "", "limit the series to the generators of this `site`")
}

func newReportCommand(o *options) *cobra.Command {
	command := &cobra.Command{
		Use: "report", Short: "Merge the files under --results, and print Markdown tables", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.loadLayout(); err != nil {
				return err
			}
			return o.writeReport(command.OutOrStdout())
		},
	}
	o.addNameFlag(command.Flags())
	o.addReportFlags(command.Flags())
	return command
}

func (o *options) writeReport(output io.Writer) error {
	r := &report{options: o, output: output, timelines: timelines{}}
	if err := cmp.Or(validation.CheckChoice("site", o.seriesSite, "", "a", "b"), r.loadResults()); err != nil {
		return err
	}
	r.writeConditions()
	r.writeRequests()
	r.writeCPUTimes()
	r.writePhases()
	if o.hasSeries {
		r.writeSeries()
	}
	return r.writeErrors()
}

func (r *report) writeHeader(title string, columns ...any) {
	fmt.Fprintf(r.output, "\n%s\n\n", title)
	r.writeRow(columns...)
	fmt.Fprintf(r.output, "|%s\n", strings.Repeat("---|", len(columns)))
}

func (r *report) writeRow(cells ...any) {
	for _, cell := range cells {
		if number, isFloat := cell.(float64); isFloat {
			cell = fmt.Sprintf("%.0f", number)
		}
		fmt.Fprintf(r.output, "| %v ", cell)
	}
	fmt.Fprintln(r.output, "|")
}

func (r *report) writeConditions() {
	fmt.Fprintf(r.output, "Run %s: %d node machines with %d nodes each, %d generators, sizes divided by %d.\n", r.runName,
		len(r.layout.listMachines(nodeRole, 0, 1)), r.layout.NodesPerMachine, len(r.loads), r.loads[0].SizeDivisor)
	whole := window{r.start, r.steps[len(r.steps)-1].active.end}
	var missingHosts []string
	for _, m := range r.layout.Machines {
		hasLoad := slices.ContainsFunc(r.loads, func(load loadResult) bool { return load.Machine == m })
		if r.timelines.getUsage(whole, m).getCoreSeconds() == 0 || m.Role == generatorRole && !hasLoad {
			missingHosts = append(missingHosts, m.Host)
		}
	}
	if len(missingHosts) > 0 {
		fmt.Fprintf(r.output, "**The results of %d machines are missing, and so is their load or CPU time:** %.300s\n", len(missingHosts), strings.Join(missingHosts, ", "))
	}
}

// describeStarvation counts the generators whose own machine may explain their latencies.
func (r *report) describeStarvation(s stepReport) string {
	counts := map[string]int{}
	for _, load := range r.loads {
		used, lag := r.timelines.getUsage(s.active, load.Machine), load.Steps[s.index].Classes.getClass(lagClass, stepDigitCount)
		switch {
		case used.getShare("steal") > r.maxSteal:
			counts["steal"]++
		case used.getShare("user")+used.getShare("kernel")+used.getShare("steal") > maxBusyShare:
			counts["CPU"]++
		case lag.Latency.GetQuantile(0.99, 0) > maxLagMilliseconds:
			counts["dispatch lag"]++
		}
	}
	var causes []string
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		causes = append(causes, fmt.Sprint(counts[cause], " by ", cause))
	}
	return cmp.Or(strings.Join(causes, ", "), "0")
}

func (r *report) writeRequests() {
	r.writeHeader("Requests; latencies are p50 / p99 in ms.", "step", "goodput/s", "failed", "image read", "floor", "image upload", "delete", "clip read", "clip upload", "starved generators")
	for _, s := range r.steps {
		goodCount, missCount := s.all.countRequests()
		cells := []any{s.text, divideOrZero(float64(s.goodCount), s.active.getSeconds()), "0"}
		if missCount > 0 {
			cells[2] = fmt.Sprintf("%d (%.2f%%)", missCount, 100*float64(missCount)/float64(goodCount+missCount))
		}
		for _, class := range slices.Concat(seriesClasses, []bench.Class{bench.ClipRead, bench.ClipUpload}) {
			cells = append(cells, s.selected.formatLatency(class))
		}
		r.writeRow(append(cells, r.describeStarvation(s))...)
	}
}

func (r *report) writeCPUTimes() {
	r.writeHeader("CPU time in µs per right answer, and the node machines' cores until 90% of the generators had finished.", "step", "nodes", "limit", "multiple",
		"directories", "generators", "% of cores: nodes in Go; nodes in the kernel; other; I/O wait; idle; steal", "nodes' threads waiting per core", "handshakes/s", "most sockets: node machine; generator")
	for _, s := range r.steps {
		getUsage := func(role string) usage { return r.timelines.getUsage(s.covering, r.layout.listMachines(role, 0, 1)...) }
		getMicroseconds := func(role string) float64 {
			return divideOrZero(1e6*getUsage(role).getProgramSeconds(), float64(s.goodCount))
		}
		limit, multiple := "-", "-"
		if microseconds := 1e6 * r.getLimit(s); microseconds > 0 {
			limit, multiple = fmt.Sprintf("%.0f", microseconds), fmt.Sprintf("%.1f", getMicroseconds(nodeRole)/microseconds)
		}
		cores := r.getCoreUsage(newWindow(s.active.start, min(s.active.getSeconds(), compare.GetQuantile(s.finishTimes, 0.9))))
		getPercent := func(name string) float64 { return 100 * cores.getShare(name) }
		r.writeRow(s.text, getMicroseconds(nodeRole), limit, multiple, getMicroseconds(directoryRole), getMicroseconds(generatorRole),
			fmt.Sprintf("%.0f; %.0f; %.0f; %.0f; %.0f; %.0f", getPercent(programUser), getPercent(programKernel),
				max(0, getPercent("user")+getPercent("kernel")-getPercent(programUser)-getPercent(programKernel)), getPercent("iowait"), getPercent("idle"), getPercent("steal")),
			fmt.Sprintf("%.2f", cores.getShare(programWait)), divideOrZero(getUsage(nodeRole).counters[handshakeCount], s.active.getSeconds()),
			fmt.Sprint(getUsage(nodeRole).maxSocketCount, "; ", getUsage(generatorRole).maxSocketCount))
	}
}

func formatFinishTimes(sorted []float64) string {
	return fmt.Sprintf("%.2f; %.2f; %.2f", compare.GetQuantile(sorted, 0.5), compare.GetQuantile(sorted, 0.9), compare.GetQuantile(sorted, 1))
}

// compareWithMedian describes the steal and the CPU time of m, beside those of the median machine of its role.
func (r *report) compareWithMedian(m machine, w window) string {
	var steals, programTimes []float64
	for _, other := range r.layout.listMachines(m.Role, 0, 1) {
		used := r.timelines.getUsage(w, other)
		steals, programTimes = append(steals, used.getShare("steal")), append(programTimes, used.getProgramSeconds())
	}
	slices.Sort(steals)
	slices.Sort(programTimes)
	used := r.timelines.getUsage(w, m)
	return fmt.Sprintf("%s: steal %.0f%% (median %.0f%%), %.2f x the median's CPU time", m.Host, 100*used.getShare("steal"),
		100*compare.GetQuantile(steals, 0.5), divideOrZero(used.getProgramSeconds(), compare.GetQuantile(programTimes, 0.5)))
}

func (r *report) writePhases() {
	r.writeHeader("Phases: the node machines' start, and then the generators' last answers.", "phase", "s until 50%; 90%; all had finished", "limit, s", "the last", "the busiest node machine")
	servers := r.layout.listMachines(nodeRole, 0, 1)
	getReadySeconds := func(m machine) float64 { seconds, _ := r.timelines.findStart(m, r.start); return seconds }
	var readyTimes []float64
	for _, m := range servers {
		if seconds := getReadySeconds(m); seconds > 0 {
			readyTimes = append(readyTimes, seconds)
		}
	}
	if slices.Sort(readyTimes); len(readyTimes) > 0 {
		last := findLargest(servers, getReadySeconds)
		seconds, start := r.timelines.findStart(last, r.start)
		r.writeRow(fmt.Sprintf("start of %d of %d", len(readyTimes), len(servers)), formatFinishTimes(readyTimes), "-", r.compareWithMedian(last, newWindow(start, seconds)), "-")
	}
	for _, s := range r.steps {
		last := findLargest(r.loads, func(load loadResult) float64 { return load.Steps[s.index].FinishSeconds })
		busiest := findLargest(servers, func(m machine) float64 { return r.timelines.getUsage(s.active, m).getProgramSeconds() })
		cores, limit := r.getCoreUsage(s.covering), "-"
		if suppliedCores := divideOrZero(cores.getCoreSeconds()-cores.counters["steal"], s.covering.getSeconds()); r.getLimit(s) > 0 {
			limit = fmt.Sprintf("%.2f", divideOrZero(r.getLimit(s)*float64(s.goodCount), suppliedCores))
		}
		finishTimes := formatFinishTimes(s.finishTimes)
		if s.isCutShort {
			finishTimes += fmt.Sprintf(" (only %d answers in the step's duration)", s.goodCount)
		}
		r.writeRow(s.text, finishTimes, limit,
			r.compareWithMedian(last.Machine, s.active)+", "+last.Steps[s.index].LastRequest, r.compareWithMedian(busiest, s.active))
	}
}

func findLargest[Element any](elements []Element, getValue func(Element) float64) Element {
	return slices.MaxFunc(elements, func(x, y Element) int { return cmp.Compare(getValue(x), getValue(y)) })
}

func (r *report) writeSeries() {
	r.writeHeader(fmt.Sprintf("Each second from Unix time %d; latencies are p50 / p99 in ms, to within 7%%.", r.start.Unix()),
		"second", "offered", "goodput", "failed", "image read", "floor", "image upload", "delete")
	loads := slices.DeleteFunc(slices.Clone(r.loads), func(load loadResult) bool { return r.seriesSite != "" && siteNames[load.Machine.Site] != r.seriesSite })
	whole := window{r.start, r.steps[len(r.steps)-1].active.end}
	selected := r.selectLoads(loads, whole)
	for index := range int(math.Ceil(whole.getSeconds())) {
		total := secondResult{Classes: tally{}}
		for _, load := range loads {
			if index < len(load.Seconds) {
				total.AddCounts(load.Seconds[index].Second)
			}
		}
		for _, load := range selected {
			if index < len(load.Seconds) {
				total.Classes.addTally(load.Seconds[index].Classes)
			}
		}
		cells := []any{index, total.OfferedCount, total.GoodCount, total.MissCount}
		for _, class := range seriesClasses {
			cells = append(cells, total.Classes.formatLatency(class))
		}
		r.writeRow(cells...)
	}
}

// writeErrors prints the most frequent errors and every kind of wrong answer, and fails if there was one of those.
func (r *report) writeErrors() error {
	counts, examples := map[string]int64{}, map[string]string{}
	var wrongAnswerCount int64
	for _, load := range r.loads {
		wrongAnswerCount += load.WrongAnswerCount
		maps.Copy(examples, load.Examples)
		for key, count := range load.ErrorCounts {
			counts[key] += count
		}
	}
	fmt.Fprintf(r.output, "\nWrong answers: %d.\n", wrongAnswerCount)
	for index, key := range slices.SortedFunc(maps.Keys(counts), func(x, y string) int { return cmp.Compare(counts[y], counts[x]) }) {
		if index < maxExampleCount || strings.HasSuffix(key, bench.ErrWrongAnswer.Error()) {
			fmt.Fprintf(r.output, "- %d x %s, such as %q\n", counts[key], key, examples[key])
		}
	}
	return checkAnswers(wrongAnswerCount)
}
