package test

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkOverload offers three times the peak, and then measures the sixth to tenth second at normal load.
func BenchmarkOverload(b *testing.B) {
	b.Run("cpu", func(b *testing.B) { measureOverload(b, 0) })
	// The uploads at the peak fill about 70% of this link. An upload is 1 of 15 requests, and 340 KB on average.
	b.Run("link", func(b *testing.B) { measureOverload(b, link.Bandwidth(getPeakRate(b)*130_000)) })
}

// BenchmarkCutDuringOverload measures how soon uploads are refused if the link fails while the nodes are saturated.
func BenchmarkCutDuringOverload(b *testing.B) {
	rate := 3 * getPeakRate(b)
	b.Run("open", func(b *testing.B) { measureCutDuringOverload(b, rate, [2]bool{true, true}) })
	b.Run("one-way", func(b *testing.B) { measureCutDuringOverload(b, rate, [2]bool{true, false}) })
	b.Run("closed", func(b *testing.B) { measureCutDuringOverload(b, 0, [2]bool{true, true}) })
}

func measureCutDuringOverload(b *testing.B, rate float64, cutFrom [2]bool) {
	const timeBeforeCut, timeAfterCut = 10 * time.Second, 10 * time.Second
	config := newMixConfig()
	config.Concurrency, config.PreloadCount = 2000, 300
	c := startBenchCluster(b, harness.ReleaseBuild)
	generator := c.newGenerator(config)
	generator.runBaseline(normalLoad*getPeakRate(b), baselineDuration)
	overloadStart := time.Now()
	wait := generator.startLoad("overload", rate, 0, timeBeforeCut+timeAfterCut)
	time.Sleep(timeBeforeCut)
	cutAt := time.Now()
	c.SetLinkCut(cutFrom)
	c.reportRefusalLatency()
	wait()
	linkDownEvents, delayByNode := c.findLogEvents(cutAt, `link is down`), map[string]float64{}
	require.Len(b, linkDownEvents, len(c.ListNodes()), "expected one event per gateway after the cut")
	for _, event := range linkDownEvents {
		delayByNode[strings.Fields(event.line)[0]] = event.time.Sub(cutAt).Seconds()
	}
	delays := slices.Sorted(maps.Values(delayByNode))
	require.Len(b, delays, len(c.ListNodes()))
	b.ReportMetric(delays[len(delays)/2], "median-s-to-refuse")
	b.ReportMetric(delays[len(delays)-1], "max-s-to-refuse")
	b.ReportMetric(float64(len(c.findLogEvents(overloadStart, `link is down`))-len(linkDownEvents)), "false-alarms")
}

// reportRefusalLatency sends uploads to every gateway during the first seconds of a cut, and reports what clients see.
func (c benchCluster) reportRefusalLatency() {
	var uploads sync.WaitGroup
	for _, size := range []int64{150_000, 4 << 20, 17 << 20, 150_000, 150_000, 150_000, 150_000, 150_000} {
		for _, node := range c.ListNodes() {
			uploads.Go(func() { c.TryUpload(node.URL, size) })
		}
		time.Sleep(250 * time.Millisecond)
	}
	uploads.Wait()
	var latencies []float64
	for _, event := range c.GetEvents() {
		require.False(c.b, event.IsAcknowledged(), event)
		if latency := event.End.Sub(event.Start); event.Kind == history.Upload {
			if latencies = append(latencies, latency.Seconds()); latency > history.RefusalLimit {
				c.b.Log(event)
			}
		}
	}
	slices.Sort(latencies)
	timelyCount, _ := slices.BinarySearch(latencies, history.RefusalLimit.Seconds())
	c.b.ReportMetric(float64(len(latencies)-timelyCount), "late-refusals")
	c.b.ReportMetric(slices.Max(latencies), "max-s-to-response")
}

// BenchmarkContendedCPU checks that nothing is shed at normal load while every node loses 300 ms of each 2 s.
func BenchmarkContendedCPU(b *testing.B) {
	rate, duration := normalLoad*getPeakRate(b), getFaultDuration(20*time.Second)
	c := startBenchCluster(b, harness.ReleaseBuild)
	generator := c.newGenerator(newMixConfig())
	generator.runBaseline(rate, baselineDuration)
	wait := generator.startLoad("contended", rate, 0, duration)
	for start := time.Now(); time.Since(start) < duration; time.Sleep(1700 * time.Millisecond) {
		var pauses sync.WaitGroup
		for _, node := range c.ListNodes() {
			pauses.Go(func() { c.pauseProcess(node, 300*time.Millisecond) })
		}
		pauses.Wait()
	}
	b.ReportMetric(float64(wait().MissCount), "failed-requests")
}

func measureOverload(b *testing.B, bandwidth link.Bandwidth) {
	const recoveryTime = 5 * time.Second
	peak, duration := getPeakRate(b), getFaultDuration(30*time.Second)
	c := startBenchCluster(b, harness.ReleaseBuild)
	normal, excessive := c.newGenerator(newMixConfig()), c.newGenerator(newMixConfig())
	c.UpdateLink(func(conditions *link.Conditions) { conditions.Bandwidth = bandwidth })
	healthy := normal.runBaseline(normalLoad*peak, baselineDuration)

	getUploadedBytes := func() float64 { return c.sumMetric("haystore_gateway_object_bytes_total", "upload") }
	start, linkBytes, uploadedBytes := time.Now(), c.getLinkBytes(), getUploadedBytes()
	waitForOverload := excessive.startLoad("overload", 3*peak, 0, duration)
	time.Sleep(duration)
	waitForRecovery := normal.startLoad("afterwards", normalLoad*peak, recoveryTime, baselineDuration)
	overloaded, recovered := waitForOverload(), waitForRecovery()

	b.ReportMetric(100*overloaded.Goodput/peak, "goodput-%-of-peak")
	// Refusing mostly the expensive requests would raise the count of answers, but not the bytes.
	b.ReportMetric(100*overloaded.ByteRate/(healthy.ByteRate/normalLoad), "bytes-%-of-peak")
	for name, class := range map[string]bench.Class{"read": bench.ImageRead, "upload": bench.ImageUpload} {
		requests := overloaded.Classes[class]
		b.ReportMetric(300*float64(requests.Count-requests.MissCount)/float64(requests.Count), name+"s-%-of-peak")
		b.ReportMetric(float64(recovered.Classes[class].P99/healthy.Classes[class].P99), name+"-p99-ratio-afterwards")
	}
	clips := overloaded.Classes[bench.ClipUpload]
	b.ReportMetric(300*float64(clips.Count-clips.MissCount)/float64(clips.Count), "clip-uploads-%-of-peak")
	b.ReportMetric((c.getLinkBytes()-linkBytes)/(getUploadedBytes()-uploadedBytes), "link-bytes/uploaded-byte")
	b.ReportMetric(float64(recovered.MissCount), "failed-afterwards")
	b.ReportMetric(c.sumMetric("haystore_gateway_source_reads_total", "remote"), "remote-reads")
	b.ReportMetric(c.sumMetric("haystore_writer_hedges_total"), "append-hedges")
	b.ReportMetric(slices.Max(c.listPeakMemoryKiB())/1024, "max-node-MiB")
	c.reportFalseAlarms(start)
}
