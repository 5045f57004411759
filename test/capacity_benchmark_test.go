package test

import (
	"slices"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/test/harness"
)

// BenchmarkOverloadAtCapacity measures the capacity with a closed loop, offers three times as much for 15 s, and then
// returns to normal load. In the variant "retries", every client repeats a failed request at once, up to five times.
func BenchmarkOverloadAtCapacity(b *testing.B) {
	b.Run("once", func(b *testing.B) { measureOverloadAtCapacity(b, 0) })
	b.Run("retries", func(b *testing.B) { measureOverloadAtCapacity(b, 5) })
}

func measureOverloadAtCapacity(b *testing.B, retryCount int) {
	const burstDuration, recoveryTime = 15 * time.Second, 10 * time.Second
	config := newMixConfig()
	config.Concurrency, config.PreloadCount, config.RetryCount = 256, 300, retryCount
	c := startBenchCluster(b, harness.ReleaseBuild)
	normal, excessive := c.newGenerator(config), c.newGenerator(config)
	capacity := excessive.startLoad("closed loop", 0, baselineDuration, baselineDuration)()
	healthy := normal.startLoad("healthy", normalLoad*capacity.Goodput, time.Second, baselineDuration)()

	// The servers' counters leave out the retries that succeed after the burst.
	countSuccesses := func() float64 {
		return c.sumMetric("haystore_gateway_requests_total", "200", "206", "201", "204", "404")
	}
	start := time.Now()
	initialCount := countSuccesses()
	waitForBurst := excessive.startLoad("burst", 3*capacity.Goodput, 0, burstDuration)
	time.Sleep(burstDuration)
	waitForRecovery := normal.startLoad("afterwards", normalLoad*capacity.Goodput, recoveryTime, baselineDuration)
	servedRate := (countSuccesses() - initialCount) / time.Since(start).Seconds()
	burst, recovered := waitForBurst(), waitForRecovery()

	b.ReportMetric(capacity.Goodput, "capacity-requests/s")
	b.ReportMetric(100*min(burst.Goodput, servedRate)/capacity.Goodput, "goodput-%")
	// Refusing mostly the expensive requests would raise the count of answers, but lower their mean size.
	b.ReportMetric(100*burst.ByteRate/burst.Goodput/(capacity.ByteRate/capacity.Goodput), "mean-size-%")
	b.ReportMetric(float64(recovered.MissCount), "failed-afterwards")
	b.ReportMetric(float64(healthy.Classes[bench.ImageRead].P99), "read-p99-ms-before")
	b.ReportMetric(float64(recovered.Classes[bench.ImageRead].P99), "read-p99-ms-afterwards")
	b.ReportMetric(slices.Max(c.readProcessCounter("status", "VmHWM"))/1024, "max-node-MiB")
	c.reportFalseAlarms(start)
}
