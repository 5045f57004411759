package test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

// Each benchmark runs its scenario once, whatever b.N is. docs/reference/failures.md has the commands and the results.
var (
	peakFlag      = flag.Float64("load.peak", 0, "requests per second that BenchmarkPeak found")
	routeFlag     = flag.String("load.route", string(bench.RouteAny), "server that a read is sent to, as in haystore bench")
	nodeCoresFlag = flag.String("load.node-cores", "", "cores of the nodes, in the list format of taskset (default: those of the test)")
	durationFlag  = flag.Duration("load.duration", 0, "length of a benchmark's fault (default: that of its target)")
	settingsFlag  = flag.String("load.set", "", "space-separated KEY=VALUE settings of the cluster")
)

const (
	// normalLoad is the share of the peak at which faults are measured.
	normalLoad = 0.7
	// baselineDuration is the length of a warm-up, and of a short healthy run.
	baselineDuration = 5 * time.Second
)

// benchCluster is 2 x 8 nodes for one benchmark.
type benchCluster struct {
	*harness.Cluster
	b *testing.B
}

func startBenchCluster(b *testing.B, binary *harness.Build, settings ...string) benchCluster {
	// The preload fills a record cache of this size. In a virtual machine the first touch of its pages is very slow.
	settings = slices.Concat([]string{"store.cache_size=64MiB"}, settings, strings.Fields(*settingsFlag))
	options := harness.Options{Build: binary, NodesPerSite: 8, VolumeSize: units.GiB, Settings: settings}
	c := benchCluster{harness.StartCluster(b, options), b}
	c.pinNodes()
	b.ReportMetric(0, "ns/op")
	b.Cleanup(func() {
		for _, event := range sampleEvents(c.findLogEvents(time.Time{}, "request failed")) {
			b.Log(event.line)
		}
		loadAverage, _ := os.ReadFile("/proc/loadavg")
		b.Logf("load average: %s", strings.Fields(string(loadAverage))[:3])
	})
	return c
}

// pinNodes leaves the directories, the link and the generator on the test's cores.
func (c benchCluster) pinNodes() {
	for _, site := range c.GetDescription().Sites {
		for _, node := range site.Nodes {
			if *nodeCoresFlag != "" && c.IsRunning(node.Name) {
				output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", *nodeCoresFlag, strconv.Itoa(node.PID)).CombinedOutput()
				require.NoError(c.b, err, "%s", output)
			}
		}
	}
}

func getPeakRate(b *testing.B) float64 {
	if *peakFlag == 0 {
		b.Skip("needs -load.peak, which BenchmarkPeak measures")
	}
	return *peakFlag
}

func getFaultDuration(defaultDuration time.Duration) time.Duration {
	if *durationFlag > 0 {
		return *durationFlag
	}
	return defaultDuration
}

// loadGenerator sends open-loop traffic without retries, and verifies every answer.
type loadGenerator struct {
	*bench.Generator
	b *testing.B
}

// newMixConfig returns the production mix for all gateways but excluded.
func newMixConfig(excluded ...clusterfile.Process) bench.Config {
	config := bench.DefaultConfig()
	// The limit stays below the usual limit of file descriptors, and far above what a healthy cluster needs.
	config.Route, config.ExcludedURLs, config.MaxInFlight, config.Concurrency = bench.Route(*routeFlag), harness.ListURLs(excluded), 16000, 32
	return config
}

func (c benchCluster) newGenerator(config bench.Config) loadGenerator {
	description := c.GetDescription()
	return c.newTargetGenerator(config, bench.NewHaystoreTarget(description.Sites, description.Token))
}

func (c benchCluster) newTargetGenerator(config bench.Config, target bench.Target) loadGenerator {
	generator, err := bench.NewGenerator(c.b.Context(), config, target, bench.NewClusterMeters(c.GetDescription()))
	require.NoError(c.b, err)
	c.b.Cleanup(generator.Close)
	return loadGenerator{generator, c.b}
}

// startLoad returns a function that waits for the end of the run, and logs it under name.
func (g loadGenerator) startLoad(name string, rate float64, warmup, duration time.Duration) (wait func() bench.Summary) {
	g.SetWindow(warmup, duration)
	var result *bench.Result
	var err error
	var run sync.WaitGroup
	run.Go(func() { result, err = g.Run(g.b.Context(), rate) })
	return func() bench.Summary {
		run.Wait()
		require.NoError(g.b, err)
		require.NoError(g.b, result.CheckAnswers())
		var report strings.Builder
		result.WriteReport(&report)
		g.b.Logf("%s: %s", name, &report)
		return result.ComputeSummary()
	}
}

// runBaseline first warms the cluster up at a lower rate, since cold nodes pay for handshakes and page faults.
func (g loadGenerator) runBaseline(rate float64, duration time.Duration) bench.Summary {
	g.startLoad("warm-up", rate/2, 0, baselineDuration)()
	return g.startLoad("healthy", rate, 2*time.Second, duration)()
}

// reportImpact reports what the users of a cluster noticed of a fault.
func reportImpact(b *testing.B, healthy, faulty bench.Summary) {
	reads, uploads := faulty.Classes[bench.ImageRead], faulty.Classes[bench.ImageUpload]
	b.ReportMetric(float64(faulty.MissCount-faulty.Classes[bench.Delete].MissCount), "failed-reads+uploads")
	b.ReportMetric(float64(faulty.Classes[bench.Delete].MissCount), "failed-deletes")
	b.ReportMetric(100*faulty.WorstSecondRatio, "worst-second-%")
	b.ReportMetric(float64(uploads.P99/healthy.Classes[bench.ImageUpload].P99), "upload-p99-ratio")
	b.ReportMetric(float64(max(reads.Max, uploads.Max)), "image-max-ms")
}

// logEvent is a line of a process's log.
type logEvent struct {
	time time.Time
	line string
}

// findLogEvents returns the lines that processes have logged since start and that match pattern, oldest first.
func (c benchCluster) findLogEvents(start time.Time, pattern string) (events []logEvent) {
	matcher := regexp.MustCompile(`(?m)^time=(\S+) .*` + pattern + `.*$`)
	for _, process := range c.ListProcesses() {
		log, err := os.ReadFile(c.GetLogPath(process.Name))
		require.NoError(c.b, err)
		for _, match := range matcher.FindAllStringSubmatch(string(log), -1) {
			loggedAt, err := time.Parse(time.RFC3339, match[1])
			if require.NoError(c.b, err); loggedAt.After(start) {
				events = append(events, logEvent{loggedAt, process.Name + " " + match[0]})
			}
		}
	}
	slices.SortFunc(events, func(left, right logEvent) int { return left.time.Compare(right.time) })
	return events
}

// sampleEvents returns a few of events, evenly spaced.
func sampleEvents(events []logEvent) (sample []logEvent) {
	for index := 0; index < len(events); index += len(events)/5 + 1 {
		sample = append(sample, events[index])
	}
	return sample
}

// reportLogEvents reports the number of matching lines as the metric unit, and logs some.
func (c benchCluster) reportLogEvents(start time.Time, pattern, unit string) {
	events := c.findLogEvents(start, pattern)
	for _, event := range sampleEvents(events) {
		c.b.Log(event.line)
	}
	c.b.ReportMetric(float64(len(events)), unit)
}

// reportFalseAlarms reports the reactions that only a real fault should cause.
func (c benchCluster) reportFalseAlarms(start time.Time) {
	c.reportLogEvents(start, `health=suspect`, "suspicions")
	c.reportLogEvents(start, `reason=slow`, "slow-volumes")
	c.reportLogEvents(start, `reason=failed`, "failed-volumes")
	c.reportLogEvents(start, `link is down`, "link-alarms")
}

// sumMetric adds up a counter over the running nodes. With labelValues, it takes only the series that have one of them.
func (c benchCluster) sumMetric(name string, labelValues ...string) (sum float64) {
	isSelected := func(label *dto.LabelPair) bool { return slices.Contains(labelValues, label.GetValue()) }
	for _, url := range slices.Concat(c.ListLiveURLs()...) {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(string(c.FetchAsAdmin(url + "/metrics"))))
		require.NoError(c.b, err)
		for _, metric := range families[name].GetMetric() {
			if len(labelValues) == 0 || slices.ContainsFunc(metric.GetLabel(), isSelected) {
				sum += metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

// listPeakMemoryKiB returns the peak resident memory of each running node.
func (c benchCluster) listPeakMemoryKiB() (values []float64) {
	for _, site := range c.GetDescription().Sites {
		for _, node := range site.Nodes {
			if c.IsRunning(node.Name) {
				content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
				require.NoError(c.b, err)
				_, text, _ := strings.Cut(string(content), "VmHWM:")
				value, err := strconv.ParseFloat(strings.Fields(text)[0], 64)
				require.NoError(c.b, err)
				values = append(values, value)
			}
		}
	}
	return values
}

func (c benchCluster) getLinkBytes() float64 {
	status, err := c.Control.GetLinkStatus(c.b.Context())
	require.NoError(c.b, err)
	return float64(status.BytesFrom[0] + status.BytesFrom[1])
}

// BenchmarkPeak finds the highest rate of the production mix that meets the latency limits.
func BenchmarkPeak(b *testing.B) {
	startBenchCluster(b, harness.ReleaseBuild).newGenerator(newMixConfig()).reportPeakRate()
}

// reportPeakRate searches from -load.peak, if that is set.
func (g loadGenerator) reportPeakRate() {
	g.SetWindow(time.Second, 4*time.Second)
	result, err := bench.SearchRate(cmp.Or(*peakFlag, 1000), harness.LinkRoundTrip, g.b.Output(), func(rate float64) (*bench.Result, error) {
		return g.Run(g.b.Context(), rate)
	})
	require.NoError(g.b, err)
	g.b.ReportMetric(result.Rate, "requests/s")
	g.b.ReportMetric(result.ComputeSummary().RequestsPerCPUSecond, "requests/cpu-s")
}
